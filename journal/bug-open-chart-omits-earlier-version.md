# An open rule page omitted the running window of a longer interval

- **Found by** an independent tester (a model) of the clients and connectors, with `open_chart_omits_earlier_version`.
- **Symptom:** after a rule's interval was shortened, the first row of the old version's running window appeared only after a reload.
- **Cause:** the page derived the final windows from the newest version's interval, and from the partial rows that it already had.
- **First fix:** it also used the rule's interval in each set that still had unsealed windows. That missed a rule that is deleted, and added again with a shorter interval, because its last window outlasts its set.
  It also fetched all those sets: after 100 applies to 1,400 rules, a tester (a model) measured 35.7 MB per load, instead of 0.7 MB.
- **Fix:** the server, which has the periods of all versions, returns the start of the rule's oldest unsealed window with the list of sets. The page fetches only the newest set.
- **Cost:** until the longer window is sealed, each refresh fetches the results from its start.
- **Tests:** `TestPagePresentsResponses/earlier_interval`, `TestWindowStartIncludesDeletedVersion`.
