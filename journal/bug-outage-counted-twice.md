# Just after an outage, a rule change was late by its length

- **Found by:** an independent tester (a model) of the fix for stale times after downtime.
- **Symptom:** For about a second after an outage of 70 s, a change with a delay of 70 s was scheduled 140 s ahead.
- **Cause:** A regression of that fix. `ReadCurrentTime` added the node's estimate of the record's age to the proposed time, and both included the outage.
- **Fix:** The lower bound is the later of the two times, not their sum. The wall clock decides up to the unchanged upper bound.
- **Cost:** Before most nodes run, the result relies more on the node's wall clock: a slow one misses the time since the last tick.
- **Test:** `TestCurrentTimeCountsAnOutageOnce`.
