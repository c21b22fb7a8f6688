# The cost per span after long dictionaries

| Target | Result |
|---|---|
| Half of the CPU time of release 0.4.0 | **Missed:** 0.80 with light collectors and 0.96 with busy ones, in the round in which both versions had a quiet host. The other rounds gave 0.90 and 0.75, and 1.03 and 0.84 |
| 120 bytes per span between zones | Met: 105 and 99, from 158 and 130 |
| Twice the speed of the best peer | Met: the tuned Collector took 74 to 81 µs with all rules, against 10.3 to 10.7 until the last seal |
| Both with compaction; a collector's own memory | Not measured |

## Method

Commit 100d5d4 against 10e299f, each with its compiler profile and under its own benchmark, with the commands of [the manual](../docs/performance.md#cost). The versions alternated three times on 32 AMD EPYC cores.
Both shapes ran at once, on 4 and 6 cores of their own with their generators. The Collector v0.165.0 ran beside the new version only, in two configurations on 4 cores each, at the rates of [its first measurement](measurements-0.1.0.md).
All 12 checks passed, and no attempt failed.

| Round | 1 | 2 | 3 |
|---|---|---|---|
| Seconds that the CPUs waited for the host: 0.4.0; new | 196; 318 | 6; 8 | 31; 1 |
| Fleet, steady µs per span: 0.4.0; new | 21.8; 19.6 | 15.5; 12.3 | 17.1; 12.8 |
| The same until the last seal | 24.2; 24.2 | 18.2; 15.0 | 20.2; 16.2 |
| Dense, steady | 14.0; 14.5 | 10.3; 9.9 | 11.5; 9.7 |
| The same until the last seal | 14.3; 15.5 | 11.3; 10.3 | 12.4; 10.7 |
| MiB of all nodes, fleet; dense: 0.4.0 | 1,860; 1,644 | 1,738; 1,526 | 1,745; 1,515 |
| The same, new | 2,468; 2,117 | 2,305; 1,872 | 2,287; 1,856 |
| The Collector, all rules at 15,400 spans/s, µs | 128 | 74 | 81 |
| The Collector, one rule at 43,400 spans/s | Not sustained | 22.7 | 25.1 |

The host changes a figure by more than the versions differ, so their ranges overlap. The ratios of the medians, 0.75 and 0.86, favor the new version, which had the quieter host in round 3.

## What stands in the way

No part is near its limit, and none is most of the total. Each entry has its profile and failed attempts. Their figures are from a busy machine, so they do not add up to these.

| Part | µs per span | Limit | Why |
|---|---|---|---|
| [Parsing, records and decoding](long-dictionaries.md) | 4.7 | 0.8 | Mostly cache misses, which prefetching did not reduce |
| [Requests](requests-and-rules.md), with TLS | 2.1 | 0.25 | The kernel takes 0.4, and gunzip 0.7 |
| [Kept spans](kept-spans.md), with compaction | 1.6 to 2.2 | 0.25 | They are still encoded more than once, and blocks are decoded to be merged |

At the prices of the targets, a billion spans of the fleet shape cost $0.41 of CPU time and $2.11 of traffic, against $0.52 and $3.16.
