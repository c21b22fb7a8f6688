# Concurrent lookups repeated their reads of the bucket

**Found by** `TestSearchLimitsBucketReads`, which failed under load with 31 and 32 reads, against its limit of 30.

**Cause.** A search summarizes 8 traces at a time. All 8 missed the caches together, so each read the block's index and its three extents: up to 32 requests for 4 ranges.
A slower bucket caused more of them.

**Fix.** Concurrent misses of one key share one read (`TestConcurrentCallersShareOneLoad`). The test's two searches now make 5 and 4 reads, instead of 20 to 32.

**Wrong guess:** that the test counted background work. A log of each request's range showed none.
