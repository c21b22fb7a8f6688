# The final measurements of reads

All figures are of commit a9bc71c8. Where a target has parts, each has a row.

| Request | Target | Measured | Result |
|---|---|---|---|
| Alerts at the reference size | 1,000 per second; p99 100 ms | | **Not measured** here. They belong to [the final runs](final-runs.md) |
| PromQL, one service: instant; an hour | At most Prometheus's time | 1.4; 2.2 ms, which is 2.0; 1.7 times that of Prometheus 3.16 | **Missed** |
| PromQL, the error ratio of 600 services over an hour | Half its time | 109 ms, which is 0.55 to 0.63 of 3.16, and 0.36 of 2.42 | **Missed** |
| Search of 15M spans: a request ID; an absent value | 50 times the speed of release 0.4.0 | 12; 11 ms, which is 61; 69 times | **Met** |
| The same: a rare customer; a duration; a small service's errors | The same | 14; 15; 20 ms, which is 43; 36; 19 times | **Missed** |
| A regular expression with a frequent and a rare literal | A third of the time of 0.4.0 | 0.25 to 0.28 | **Met** |
| The same with one literal | The same | 0.41 to 0.47 | **Missed** |
| One customer's traces at the reference size: 24 hours; 14 days in object storage | 2 s; 10 s | For an absent value, with a synthetic catalog and 3 workers: 0.2 to 0.4; 1.6 to 1.8 s with 3 partitions, and 1.5 to 1.6; 10.3 to 12.4 s with all 24 | **Not measured** with 24 workers or with results. Three workers with all partitions **met** the first and **missed** the second |
| The indexes' bytes | 10% more | 3 to 8% per block. With block indexes, 7 to 10% on one workload | **Met** |
| Their CPU time | 1 µs per stored span | Default workload: 1.2 µs in the median of 13 pairs, and 0.8 between the fastest runs. OpenTelemetry Demo: 0.4 | **Missed** on a busy host |
| `/usage` and status at the reference size | 1 s; 0.2 s | | **Not measured** here |
| Any read load | Settled 2 s later at most | | **Not measured** here |

The search target stood for half the time of VictoriaTraces, which was not run again. Beside [its earlier times](read-path-0.4.0.md#traces), of other data, only the small service's errors miss that: 20 ms against 6.5.
A structural search should take at most twice as long as its filters. That is **met** with results, at 0.8 to 1.7 times their sum, and **missed** without, at 17 and 96 times.

No answer was wrong. Not measured either: cold disks, real object storage, searches during ingest or in merged blocks, and PromQL on unsealed windows beside Prometheus.

## Method

The host had 32 shared Xeon cores. Its load average was 4 to 6 for the comparisons with Prometheus and 0.4.0, and 8 to 25 for the Go benchmarks. The comparisons used builds with the compiler profile, and the Go benchmarks builds without.
The comparisons have one sequential client with a persistent connection, and the systems take turns per request.

Their spans are new ones from the [second workload's](scan-speed.md#method) generator: 600 services and 200,000 customers with Zipf distributions, 3,000 routes, and a unique request ID or SQL text on each span. The clusters had two rules.

## PromQL

Six processes got 5.4M spans at 20,000 per second. Windows last 4 s, so 60 steps stand for an hour; all are sealed. Remote write sent the 11,566 series to Prometheus 2.42, and 3.16 opened a copy of its data.
The counts use `sum_over_time` over 5 windows. Cells are medians in ms, of 200 requests for one service and 11 otherwise, in three rounds.

| Query | Spanfold | Prometheus 3.16 | 2.42 |
|---|---|---|---|
| One service, instant | 1.46, 1.37, 1.44 | 0.72, 0.67, 0.73 | 0.80, 0.79, 0.82 |
| One service by route, an hour | 2.09, 2.17, 2.23 | 1.21, 1.24, 1.27 | 1.45, 1.48, 1.51 |
| Error ratio, instant | 16, 16, 17 | 37, 38, 48 | 74, 86, 105 |
| Error ratio, an hour | 92, 109, 114 | 169, 182, 180 | 251, 315, 314 |
| Exact p99 of 600 services, an hour | 26, 36, 35 | 11, 14, 15 | 15, 16, 18 |

Every point of every response was equal in all three, apart from the label `spanfold_cluster` of remote write. Prometheus 2.42 includes the start of a range, so it got a range that is 1 s shorter.
Three earlier rounds, whose comparison ignored neither difference, gave 0.50 to 0.56 for the hour's ratio. The first two queries took 36 and 99 ms with an empty cache, against 2 in Prometheus.

[The earlier ratio of 0.26 to 0.31](row-cache.md#charts) was measured with three times the series. The two were not run on the same data, so this neither shows nor excludes a regression.

## Searches

Both releases stored the same 15,016,700 spans, in 126 and 132 unmerged blocks. Each had six processes, on the same four cores. Cells are medians in ms of 5 requests with `limit=20`, per round.

| Search | Matching traces | Release 0.4.0 | Now | CPU ms of the last round: 0.4.0; now |
|---|---|---|---|---|
| Rare customer, without a scope | 3 | 811, 560, 596 | 17, 13, 14 | 2,265; 21 |
| Request ID | 1 | 920, 666, 732 | 13, 10, 12 | 2,827; 17 |
| Absent value | 0 | 734, 666, 802 | 10, 11, 11 | 3,055; 16 |
| Errors of a small service | 12 | 359, 391, 384 | 22, 18, 20 | 1,441; 34 |
| Duration | 15 | 528, 552, 499 | 15, 13, 15 | 1,882; 19 |
| Frequent customer | 196,553 | 56, 58 | 21, 21 | 162; 35 |
| Errors of the largest service | 1,653 | 64, 58 | 18, 16 | 187; 26 |
| `.*abcdef1.*` on the SQL text | 0 | 1,223, 1,288 | 572, 524 | 4,870; 1,783 |
| `.*token = .abcde.*` | 7 | 2,160, 2,024 | 548, 569 | 7,757; 1,985 |

The generator recorded the matching trace IDs, and each response had exactly those, or 20 of them. For the two frequent searches, those were the newest 20. Release 0.4.0 returned 13 and 18 of the newest.

| Structural search | Its filters alone, ms | Search, ms | Traces |
|---|---|---|---|
| Largest service `>>` errors | 15 and 14 | 49 | 20 |
| Rare service `>>` server spans | 13 and 13 | 28 | 20 |
| Server spans `>>` rare service | 12 and 13 | 22 | 20 |
| Client spans `>` server spans | 12 and 13 | 22 | 20 |
| Errors `!<` errors | 14 and 13 | 21 | 20 |
| Errors `>>` errors | 14 and 13 | 455 | 0 |
| Server spans `>` server spans | 13 and 13 | 2,477 | 0 |

These are medians of 9 requests, or 3 without a result. A separate script checked the relation in each returned trace, but not that they were the newest. The generator produces no match for the last two.

## The index

A temporary switch omitted the index. `BenchmarkBlocks` ran with and without it, simultaneously or alternately. CPU time is that of store and one merge together.

| Workload | Added bytes: stored; merged | Added CPU µs per span |
|---|---|---|
| Default | 8.0%; 7.0% | Median 1.19, from 0.72 to 2.30 in 13 pairs. Between the fastest runs 0.83 |
| OpenTelemetry Demo | 3.1%; 2.9% | Median 0.42, from 0.18 to 0.98 in 8 pairs |
| The 15M spans | 6.6%; 5.7% | The merge alone: median 0.26 of 6 |

A block index of 16 merged blocks of 108 MB had 24 MB, and took 0.04 µs per span. Only six of those blocks were distinct, so it adds between 1.5 and 3.9% to their bytes without any index.
It was not measured for the default workload, where the same share would put the sum above 10%.

`BenchmarkSearchOfBucket` served those blocks at 30 ms per read, to 3 workers. Each request is listed, and each returned no trace, as expected.

| Partitions | 24 hours, s | 14 days, s | Reads for 14 days |
|---|---|---|---|
| 3: each worker has its share of 2M spans/s | 0.45, 0.24, 0.19, 0.21, 0.34 | 1.8, 1.8, 1.7, 1.7, 1.6 | 3,700 |
| 24: the whole catalog, and 8 times a worker's share | 1.6, 1.5, 1.5 | 10.8, 12.4, 12.3; in another run 10.9, 10.7, 10.3 | 29,500 |

## Other benchmarks

`BenchmarkQueries` had 8 cores. In three runs, trace lookups in 25M spans had a p50 of 5.1, 4.5 and 3.8 ms, and a p99 of 17, 15 and 12.
Its scans of 4.2M spans took these CPU ms: errors by service 340 to 482, a rate 406 to 554, a histogram 406 to 572, quantiles 500 to 646, a quantile by service 796 to 1,196, `compare` 1,712 to 2,182, and the structural search 1,360 to 1,946.
`BenchmarkRuleOverAnHour` ran once. [The manual](../docs/performance.md#queries) has its figures, and the medians of the others.

## What stands in the way

Percentages are shares of CPU profiles that were taken while one request was repeated: of the query node for PromQL, and otherwise of all workers.

- **One service, instant.** The engine and the rows take only 13%, and the whole handler 35%. Most of the rest is outside the request: etcd's gRPC server has 12%, and one of its Raft streams 8%.
  A node without concurrent queries [reads etcd's revision for each](row-cache.md#many-partitions), so that its reply is current. Prometheus has no such round trip.
- **One service, an hour.** The same, and 24% for visiting the cached rows of 60 windows in 6 partitions, of which 9 are binary searches for the groups. The cache is by window, while Prometheus has a series' samples together.
- **The error ratio.** One goroutine runs the query. The engine's evaluation takes 47%, and reading the cached rows 36%.
  Within them, **`pacedContext.Err` takes 18%**, half of it in one atomic addition: the engine checks its context per sample, and [read isolation](read-isolation.md) counts each check. Without that, the ratio would be about 0.5.
- **Selective searches.** An absent value already takes 11 ms, because each of the 132 blocks has its own index. For the small service's errors, reading those takes 38%, of which 30 are the decoding of Rice codes from the start of a page. The summaries of the 12 traces take 10%.
  Release 0.4.0 was also faster on this data than when the target was set: 384 ms for those errors against 621.
- **A regular expression with one literal.** Decompressing the column takes 53%, searching it for the literal 20%, and reading 12%. An index of the texts [does not fit the budget](attribute-index.md#what-stands-in-the-way).
- **A structural search without results** evaluates every trace, while its filters stop at 20. Reading each trace's spans again takes 43%, the operators 11% and the Bloom filters 10%. It [needs an index of relations](scan-speed.md#structural-searches).
- **14 days on 3 workers.** At 48 concurrent reads per worker, the reads alone take 6.1 s. Opening the blocks that have block indexes takes 42% of the CPU time, searching those indexes 16%, and decoding and serving the catalog about 12%.
  More workers divide the first three, but not the catalog.
- **The index's CPU time** has no hot spot. Of a profile of store and merge, collecting terms takes 10%, sorting and writing them 8%, and the resources' attributes 2%. The same code took 2.0 to 4.0 µs per span in store, depending on the host's load.
