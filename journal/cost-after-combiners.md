# The cost per span after combiners and compressed appends

| Target | Result |
|---|---|
| Half of the CPU time of release 0.4.0 | **Missed:** 0.89 with light collectors, and 1.04 with busy ones. Until the last seal it is 1.04 and 1.14 |
| 120 bytes per span between zones | **Missed** with light collectors: 133, from 158. Met with busy ones: 109, from 130 |
| Both at the reference size, with TLS and compaction | Not measured |

Combiners, relays, compressed appends, the attribute index and parallel ingest had not been measured together on a quiet machine.

## Method

Commit bf7c6bb against 10e299f, each with its compiler profile and under its own benchmark, with the commands of [the manual](../docs/performance.md#cost). A fleet run had 4 cores and a dense run 6, including the generator.
The machine had 32 AMD EPYC cores and no other work. Its CPUs waited for the host's for under 0.1% of the time that they ran.

Each of three rounds started both shapes of 0.4.0, and a minute later both of the new version, on other cores. The versions therefore overlapped by 30 s of traffic, and the new one also ran during the old one's check.
The order and the cores were never exchanged. All 12 checks passed, and no attempt failed.

## Results

| | Fleet, 0.4.0 | Fleet, new | Dense, 0.4.0 | Dense, new |
|---|---|---|---|---|
| Steady µs per span | 14.9, 14.2, 14.6 | 13.0, 13.9, 12.9 | 10.0, 9.5, 9.3 | 9.9, 10.4, 9.5 |
| Until the last seal | 18.4, 16.8, 16.6 | 18.0, 17.5, 16.6 | 11.1, 10.3, 9.8 | 11.9, 11.8, 11.0 |
| The collectors' part of that | 13.3, 12.3, 12.3 | 12.8, 12.4, 11.8 | 8.2, 8.0, 7.6 | 9.1, 9.1, 8.4 |
| Bytes between zones | 158, 157, 158 | 133, 133, 133 | 129, 130, 130 | 109, 109, 109 |
| Bytes written to disk | 319, 317, 321 | 409, 415, 422 | 255, 259, 260 | 361, 366, 357 |
| Acknowledgment p99, ms | 117, 93, 96 | 230, 228, 226 | 91, 89, 89 | 107, 94, 102 |
| Its p99.9 | 237, 134, 140 | 284, 267, 257 | 110, 102, 104 | 230, 202, 215 |
| Peak MiB of a collector | 117, 109, 109 | 141, 135, 133 | 267, 265, 256 | 514, 529, 592 |

Only the fleet's steady state is cheaper by more than the ranges. The dense shape cost more until the last seal in every round, mostly on the collectors.
The fleet's bytes between zones, by method: `put_object` 62, `append_stream` 52, `read_object` 10, `get_digests` 5, `get_verdicts` 1.

**Worse than 0.4.0:** a busy collector's peak memory has doubled, and the nodes write 30 to 39% more bytes to disk. The fleet's slower acknowledgment is the [commit interval](commit-interval.md).

[The previous comparison](overload-comparison.md#cost-without-huge-pages) had steady ratios of 0.77 and 0.87, and 276 MiB for a busy collector. Its host was busy, and 0.4.0 took 18.9 and 12.2 µs there, so those ratios may have been too favorable.
The changes that [save bytes between zones](bytes-between-zones.md) cost 1.0 to 1.3 µs and 100 bytes of disk writes per span, which would explain much of the difference.
No profile was taken, and no change was measured by itself. The cause of the memory's growth is unknown.
