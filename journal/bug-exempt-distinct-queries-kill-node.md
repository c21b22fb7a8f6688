# Small queries of a distinct count killed a node

- **Found by** an independent tester (a model) of [the memory guard's exemption](bug-memory-guard-cancels-small-queries.md), with `exempt_distinct_queries_kill_node`.
- **Symptom:** at 60,000 spans/s, eight concurrent queries of `count_distinct_over_time(trace:id)` killed a query node of up to 512 MiB, or got 503 on every retry.
  The native API has no guard: 16 requests killed a node of 256 MiB (`native_merges_kill_node`).
- **Cause:** each request merged the same unsealed window, about 60 MiB, and nothing counted that memory. A canceled merge filled no cache, and native requests had none.
- **First fix:** no request that reads a distinct count or a quantile is exempt. The guard acts only after a garbage collection, which was too late at 256 MiB.
- **Fix:** a merge computes its memory from its inputs' page indexes, and [reserves it](../docs/reference/limits.md#queries) before it reads a page. Small merges never wait for large ones.
  A large merge decodes one value of each run at a time, and a large window's reader buffers its shards within a fifth of the node's memory.
  A request that has waited checks the cache again, which native queries of one rule now share. So one request merges for all, and the next takes over if it is canceled.
  A merge whose client reads slowly yields its memory to a waiting one after at most 2 s, and later resumes at its next group.
- **Result:** in both scripts, every request to a node of 256 MiB got 200.
- **Cost:** large merges run one after another, and get 503 after waiting for 30 s. One above half of the node's memory is refused. Native rows leave in batches of 1 MiB.
  Other roles' growth near the memory limit can still cancel these PromQL requests.
- **Tests:** `TestConcurrentMergesShareMemoryPool`, `TestWaitingRequestsShareOneMergeAfterCanceledOne`, `TestMergeOfSlowClientIsPreemptedAndResumed`, `TestSlowMergeDelaysOnlyLargeMergesUntilTimeout`,
  `TestOversizedMergeIsRefusedBeforeItRuns`, `TestRunMemoryIsWithinEstimate`, `TestLimitMemoryBuffersShardsAboveLimit`, `TestRulesThatMergeValuesAreNotExempt`.
