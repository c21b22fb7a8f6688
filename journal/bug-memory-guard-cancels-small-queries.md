# The memory guard canceled small PromQL queries

- **Found by** an independent tester (a model) of the fix for [concurrent queries](bug-concurrent-promql-exhausts-memory.md), which caused it. No release has it.
- **Symptom.** On a healthy node with all roles, 384 MiB and a third of 66,000 spans/s, 5 of 2,616 queries such as `sum(errors) > 5` got 503.
- **Cause.** The guard attributed the process's growth to each running request. The live heap changes once per collection,
  so a request that spanned the end of one also saw what the other roles had added before it began.
- **Fix.** The guard exempts a request while an estimate from its AST, steps, series and samples is below 5% of the memory, and all exempt requests fit in 10%.
  For other requests, the growth is at most what the process has allocated since their start.
- **Failed attempts.** The bound by allocations alone left 1 failure in about 2,600 queries on a busy machine. An estimate with a copy of every series
  per AST node, against a fixed share per slot, did not exempt the dashboard's queries, and left 1 and 3.
- **Cost.** Exempt requests may together take an estimated 10% of the memory beyond the guard's limit. A request that is larger, or that creates or copies labels,
  is still canceled if the other roles allocate 5% of the memory while it runs, and the live heap grows by as much to more than 65%.
- **Result.** In three reruns on an overloaded machine, 2 of 7,168 queries failed. Both were charts of 4,320 series at 91 steps, whose estimate is 6.5% of that node's memory.
- **Tests.** `TestUnrelatedHeapGrowthCancelsOnlyLargeRequests`, `TestMemoryGuardRequiresLargeAndGrowingHeap`.
- **Later runs** of that script had 1 to 4 failures among about 2,500 queries, in four of five runs. The README lists that.
