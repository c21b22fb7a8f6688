# Expired traces consumed a search's limit

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A search with limit 20 returned no trace and no warning, although 5 matches were stored.
- **Cause:** The scan stopped at the limit, and partly deleted traces were removed afterwards.
- **Fix:** `collectTraces` scans again without the traces that it has summarized, until it has enough or there are no more.
- **Cost:** A search that reaches the oldest blocks may scan them several times, within its usual timeout.
- **Test:** `TestExpiredTracesDoNotCountAgainstSearchLimit`.
