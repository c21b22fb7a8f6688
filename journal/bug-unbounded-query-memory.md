# A sum and a load of the row cache held memory that no limit counted

- **Found by** an independent tester (a model), by reviewing why a test of the memory guard had changed from `sum` to `max`. Both were reproduced in unit tests, and neither as a crash of a process.
- **Symptom.** A pushed-down sum stayed exempt from the memory guard with up to 100,000 group keys and 5,000,000 sums. And if the newest 8 windows of a rule were empty, as after a burst of groups, the row cache
  loaded the next 256 at once: 25 MB in one call for a cache of 8 MiB, and by arithmetic up to 24 GiB with 24 partitions.
- **Cause.** The estimate of a request counted series and samples, and the scan of a sum creates neither until it ends. The size of a batch was predicted from the previous rows, without their group keys, and nothing enforced it.
- **Fix.** The scan adds its groups and sums to the estimate. All running loads of a node share half of the cache's size. A read that exceeds it retries with a quarter of the windows, and from 8 on streams the rest from the objects.
- **Not counted:** up to 4 KiB per window and partition, and the responses of workers before they are decoded.
- **Tests.** `TestUnrelatedHeapGrowthCancelsOnlyLargeRequests`, `TestSumOfManyWindowsIsNotExemptDuringItsScan`, `TestLoadAfterEmptyWindowsStaysWithinTheCacheLimit` and `TestRefusedLoadLeavesItsWindowsUncached`.
