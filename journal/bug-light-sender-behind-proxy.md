# A light sender behind a proxy was refused with the flood

**Found by** an independent tester (a model) of [parallel ingest](parallel-ingest.md), before its release.

**Symptom.** A flood and a light service shared one HTTP/2 connection to a collector whose limit was fixed at 8 MB/s. With gzip, 14 of the light service's 93 requests got 503. Without compression none did.

**Cause.** After 32 compressed requests of one sender, a connection decompressed the prefix of only every eighth, and charged the others to that sender.
So a rarer service lost eight requests on average on each connection, and an SDK makes only two or three attempts. The cache's test had its second sender among the first 32.

**Fix.** The cache is deleted, so every request names its own sender, as in release 0.4.0. In the same experiment, all 93 light requests succeeded.

**Cost.** While a rate limit is active, each request with gzip or deflate takes a further 17 to 22 µs (a microbenchmark on a busy Xeon machine). The goodput under overload was not measured again.
Reading only 256 bytes still takes 14 µs, and would miss the service of a large resource.

**Test.** `TestRareSenderOnASharedConnectionIsNotTakenForTheFlood`.
