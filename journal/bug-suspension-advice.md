# Status advised `rules apply` for a suspended rule

- **Found by:** an independent tester (a model) of the clients. Release 0.3.0 has it too.
- **Symptom:** after the advised apply, the rule was still suspended, with the same advice.
- **Cause:** the worker gave all problems of rules the remedy for an exceeded budget.
- **Fix:** a suspension has its own remedy, which names `spanfold rules resume`.
- **Cost:** none.
- **Test:** `TestResultsWarnAboutIncompleteInput`.
