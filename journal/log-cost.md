# The cost of the log

> Superseded in part: [one log for all replicas of a node](shared-log.md).

> Partly superseded: [batched reads](batched-reads.md) replace the commit interval, and [dictionary codes](span-codes.md) the compressed requests.

At the baseline, writing and syncing records was 16 to 20% of the collectors' CPU time, before the wakeups that each
fsync causes. A group commit started as soon as the previous one ended, so at low rates every request had two fsyncs.

The figures are CPU µs per span of the whole default cluster at 10,000 spans/s, over seconds 42 to 62 of one run each.
The variants ran side by side on one 32-core virtual machine, which has costly wakeups and page faults.

| Change, by itself | µs per span | Acknowledgment p50, p99 |
|---|---|---|
| None | 95.6 | 7, 29 ms |
| Reuse segment files (and buffer gRPC's gzip input) | 92.9 | 7, 32 ms |
| That, and at least 40 ms between two commits unless 1 MiB waits | 71.2 | 28, 57 ms |

The commit interval spends latency that the target (p99 of 100 ms) leaves. A request to an idle stream is still
committed at once. Reuse hardly shows here, because the first segments are freed only after 45 s. In a later profile
from second 75 on, at 200,000 spans/s, page allocation had left the collectors' profile, of which it had been 14%.

Not built: one fsync for a node's own and replicated streams. It would couple two commit cycles to save at most half of
the fsync time, which is now 11% of the collectors' time at 10,000 spans/s and under 3% at 200,000.

## The codec

`experiments/recordcodec`, one request at a time, compression plus decompression, three runs on a 2-core AMD EPYC virtual machine:

| Codec | ns per span | Bytes per span |
|---|---|---|
| S2 (kept) | 1,124 to 1,153 | 143 |
| Snappy | 1,159 to 1,191 | 144 |
| MinLZ, fastest | 1,121 to 1,172 | 140 |
| MinLZ, superfast | 987 to 1,078 | 166 |
| LZ4 | 1,253 to 1,418 | 151 |

The one faster codec saves 0.14 µs and adds 23 bytes that are written twice, sent once and read twice.

## Hedging must be cheap

The design closed a stream after a hedge. That passed every small test, and collapsed at 2M spans/s; see [scale](scale.md).
