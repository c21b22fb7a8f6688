# During an overlap, an apply suspends a keep rule whose suspension has ended

- **Found by:** an independent tester (a model) of the clients. Two fixes after release 0.3.0 caused it.
- **Symptom:** a suspended keep rule was deleted by an apply with `--overlap=1h`. Added again, it was suspended, and so it was after each change in that hour. 0 of 20 matching traces were stored.
- **Cause:** `setRuleEnds` lists no keep rule, so `FindRuleEnd` gave it the set's most frequent end, which was the overlap's.
- **Fix:** the [fix for a resumed rule's overlap](bug-resumed-rule-lacks-overlap.md) ends every suspension when the next set starts, which restored the traces.
  `rules suspend` and `rules resume` still took the deleted keep rule for a running one, and now use `findRuleEnd`.
- **Cost:** none.
- **Test:** `TestOverlapExtendsNoKeepRule`.
