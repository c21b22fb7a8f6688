# Slow exports of a large rule make other queries time out (open)

- **Found by:** an independent tester (a model) of queries. It showed in two phases of one run, and not in a shorter run with 2 rules.
- **Symptom:** on a query node of 512 MiB, 16 native requests read an unsealed large rule at 2 MB/s each. An uncached PromQL query of another rule got 503 after 30 s, and so did one export.
  Without exports it took 0.8 s. No row was wrong.
- **Cause:** a regression of the [memory bound for merges](bug-exempt-distinct-queries-kill-node.md). Each export reserves most of the pool of large merges, and retains it for `reservationTimeSlice` (2 s) while it waits for its client.
  The pool is FIFO, so 16 exports take 32 s, above `mergeWaitTimeout`. The bound stays: without it, 8 exports of all rules killed the node.
- **Candidate fix, not applied:** divide `reservationTimeSlice` by the number of waiters. It was built, and passes the unit tests of merges, the one below included. But it reopens merges more often, which allocates more and slows exports.
  The node already peaked at 486 of 512 MiB, and there was no time to measure the change on real processes.
- **Test:** `TestSlowExportsDoNotTimeOutAnotherMerge` in `internal/query`, an expected failure.
