# A salvage omitted the rows of a sealed large window

- **Found by** an independent tester (a model) of the operator's tools, who read the code. The simulation confirmed it.
- **Symptom.** After `node recover` or an etcd restore, a large window that was sealed in the log, but finalized only later, had no rows.
- **Cause.** Its shards were gone, and the salvage read only compact's outputs, for the windows of lost results objects.
- **Fix.** The salvage first discards such a window, so that nothing reads or merges its shards. It then lists the rows from the results of the forgotten final merge, or from their compaction (`compact/salvage_large.go`).
- **Limit.** The window becomes partial, because nothing shows that the merge had finished. Rows that had reached no results object are lost.
- **Test.** `TestSalvageKeepsRowsOfLargeWindowsThatWereFinalizedSince`.
