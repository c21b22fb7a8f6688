# Slow exports of a large rule make other queries time out

- **Found by:** an independent tester (a model) of queries. It showed in two phases of one run, and not in a shorter run with 2 rules.
- **Symptom:** on a query node of 512 MiB, 16 native requests read an unsealed large rule at 2 MB/s each. An uncached PromQL query of another rule got 503 after 30 s, and so did one export.
  Without exports it took 0.8 s. No row was wrong.
- **Cause:** a regression of the [memory bound for merges](bug-exempt-distinct-queries-kill-node.md). Each export reserves most of the pool of large merges, and retains it for `reservationTimeSlice` (2 s) while it waits for its client.
  The pool is FIFO, so 16 exports take 32 s, above `mergeWaitTimeout`. The bound stays: without it, 8 exports of all rules killed the node.
- **Fix:** the time slice is divided by the number of waiters. In one run of the tester's case, the query then took 5.1 s, and the node survived.
- **Cost:** concurrent exports reopen their merges more often.
- **Test:** `TestSlowExportsDoNotTimeOutAnotherMerge`.
