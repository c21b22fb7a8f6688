# The full-disk test counted one span too many

**Found by** a run of `make test-operations`. `TestLongFullClusterResumes/one_worker` counted 682 spans and expected 681, so a double count was suspected.

**Cause.** The test was wrong. It failed again in 2 of 8 runs at release 0.3.0. In one of them it recorded every attempt and looked up the unacknowledged traces.
Exactly one was stored and `complete`. Its first attempt had failed with "no stream with a live peer", which leaves it in doubt. Its second was refused for full disks,
and the test then discarded the request as never appended. A span in doubt may count once.

**Fix.** The test repeats a request until it is acknowledged once any attempt was in doubt. It also sends three new requests while the disks are full,
so that the final count still shows that such a refusal appends nothing.

**Wrong turns.** Three runs failed because the machine's own disk was full, and four because several test processes built one executable at once.
`make test-operations` had that race too, and now builds first.
