# Quiet counters kept old bounds, and vanished at midnight

- **Found by** an independent tester (a model) of queries, with `bucket_counter_keeps_old_bounds`, and an earlier review (by a model).
- **Symptom.** After a change of bounds, `sum by (le)` gave 100, 10, 110, 110. `absent(NAME_total)` fired after 00:00 UTC for a group with a span a minute earlier. A value in the day's first window changed when that window settled.
- **Cause.** A counter restarted only at its next row, and its existence ended with its day.
- **Fix.** Restarts are times of the rule: midnights and changes of layout. Existence is separate, and lasts 24 hours from each row. The zero that shows a restart is 1 ms before the window's end.
- **Cost.** A counter query without a checkpoint reads 24 hours, instead of the time since midnight. The groups of those 24 hours count toward the series limit.
- **Tests.** `TestQuietBucketsRestartWhenTheBoundsChange`, `TestQuietCounterExistsForOneDay` and `TestSettlingChangesNoEarlierCounterValue`.
