# An open rule page omitted the running window of a longer interval

- **Found by** an independent tester (a model) of the clients and connectors, with `open_chart_omits_earlier_version`.
- **Symptom:** after a rule's interval was shortened, the first row of the old version's running window appeared only after a reload.
- **Cause:** the page derived the final windows from the newest version's interval, and from the partial rows that it already had.
- **Fix:** it also uses the rule's interval in each set that still has unsealed windows. For a deleted rule, no window of the last 24 hours is final.
- **Not covered** (by reading): a rule that is deleted, and added again with a shorter interval before its last window ends.
- **Cost:** one request per such set. Until the longer window is sealed, each refresh fetches the results from its start.
- **Test:** `TestPagePresentsResponses/earlier_interval`.

A page also fetches every unsealed rule set. After 100 applies to 1,400 rules, a tester (a model) measured 35.7 MB per load, instead of 0.7 MB.
