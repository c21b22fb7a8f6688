# An attribute index in trace blocks

| Target | Result |
|---|---|
| 15M spans: a rare value, an absent one, a small service's errors or a duration in 7 to 25 ms | **Met**: 10 to 21 ms. The first request after a restart took up to 46 ms, and a busier host up to 42 |
| A regular expression in a third of the time | **Missed**: 0.29 to 0.45 for long unique texts, and about 0.5 for routes |
| One customer at 2M spans/s: 24 hours in 2 s; 14 days in object storage in 10 s | **Extrapolated**: under 1.6 s; 5 to 10 s. Measured only with a synthetic catalog, an absent value and 3 workers |
| At most 10% more stored bytes | Block by block, **met**: 3 to 8.5%. Block indexes added 3.5% of one data set, so the sum can reach 12% |
| At most 1 µs per stored span | **Met**: 0.8 µs for store and one merge together, and 0.45 for the OpenTelemetry demo. A block index adds about 0.07 |

Not measured: cold disks, real object storage, 24 workers, and the time of searches in merged blocks.

## Problem

A search decoded every row group in its range, at about 200 ns per span, with one call per block. At 2M spans/s its limit of 16 GiB covered 9 minutes.
Blocks are in trace ID order, so a scan that stopped early also returned arbitrary matches instead of the newest.

## Method

Six processes on four cores stored 15M spans, unmerged, in 108 blocks. The generator was written for this test, and is not the repository's: 600 services and 200,000 customers with
Zipf distributions, a unique `request.id` on half of the spans, and a unique SQL text of 110 bytes on the others. Commit 10e299f got the same spans. The host was shared, with
a load of 23 to 66 on 32 cores, and the versions took turns per query. Cells are medians of 5 requests with `limit=20`: latency / CPU time of all nodes, in ms.

| Request | 10e299f | With the index | Its first request after a restart |
|---|---|---|---|
| Rare customer, without a scope | 764 / 2,974 | 13 / 18 | 14 |
| Request ID | 1,113 / 4,068 | 15 / 16 | 16 |
| Absent value | 693 / 2,536 | 16 / 16 | 19 |
| Errors of a small service (15 traces) | 484 / 1,798 | 21 / 32 | 46 |
| Duration | 783 / 2,804 | 13 / 14 | 20 |
| Host name | 119 / 358 | 26 / 34 | 42 |
| Event attribute | 572 / 1,964 | 18 / 20 | 20 |
| Errors of a large service | 70 / 144 | 40 / 74 | 40 |
| Frequent customer | 60 / 172 | 38 / 66 | 38 |
| Regular expression on the SQL text | 1,335 / 5,058 | 520 / 1,848 | 637 |
| Regular expression on the route | 677 / 2,470 | 332 / 1,186 | 441 |
| Status code of at least 500 (no match) | 592 / 2,174 | 290 / 956 | 347 |
| Service names; tag names; routes | 117; 341; 836 | 29; 12; 409 | 23; 18; 459 |

The selective searches and the tag lists were equal. The frequent ones differ, because only the new ones are the newest.
During ingest of 90,000 spans/s, at a load of 70, the request ID, the absent value, the errors and the duration took 11 to 78 ms against 650 to 1,350. On the 64,000 spans of the OpenTelemetry demo, in 132 small blocks,
twelve requests took 9 to 25 ms against 16 to 35, with equal answers. The build cost is from `BenchmarkBlocks`, three alternating runs on an idle machine.

## Design, and what each part gains

- **Terms to row groups.** A term is a 32-bit hash, and lists are Rice codes. Numbers, booleans and decimal strings that compare equal have one hash.
  The index only excludes: the filter still runs on every span that remains.
- **Resources are targets too.** A row group has hundreds of resources, so their attributes by row group would have cost an estimated 3 bytes per span. They map to resources instead, and
  a resource to its row groups. Only the service name maps to row groups directly.
- **A term for a service's errors.** Most stored row groups have an error, so intersecting the two lists selects all of a service's row groups.
- **A budget.** A random integer costs more in the index than in its column. The writer omits whole keys above 1/11 of the block, and an omission term keeps the answers right.
- **Distinct values first.** Any comparison with a constant is tested on a row group's distinct values before its rows are decoded. That alone is the gain of the three scans above, and also serves old blocks.
- **Newest first.** Row groups are read in the order of their latest end, until it is older than the last result.
- **Rounds.** Each worker gets one call, and starts no block after a time slice. Then the query node passes on how old a match may be. An indexed search of a few hours needs one round.
- **One catalog read.** Decoding the catalog for the range, the adjacent blocks and each result was 15% of a selective search.

## Object storage

A separate collection for hourly and daily indexes would have needed its own upload, audit, salvage, repair and expiry. A block index is instead stored in the newest block that it covers,
which outlives the others. It covers 2 GiB, which is half an hour of a partition at 2M spans/s, and up to a day of a small cluster. There is no second level.

`BenchmarkSearchOfBucket` lists a block per 2 minutes and partition, serves them from a template of 84 MB at 30 ms per read, and searches for an absent value. It has 3 workers, on the same busy host.

| Partitions | Block indexes | 24 hours | 14 days |
|---|---|---|---|
| 3: each worker has its share of the brief | Excluding nothing | 1.5 s, 4,866 reads | 17 s, 60,300 reads; then over 25 s |
| 3 | Five reads each | 0.4 to 0.9 s | 3.6 to 6.4 s, 9,000 reads |
| 3 | Two reads each | 0.2 to 0.6 s, 192 to 384 reads | 2.2 to 2.9 s, 3,600 reads |
| 24: the brief's catalog, and 8 times a worker's share | Two reads each | 1.4 to 1.6 s | 11.6 to 19.5 s, 29,000 reads |

The last row's reads take at least 6.1 s at 48 per worker. With 24 workers they would take about the time of the row above, so the catalog's 241,000 entries become the limit: at most 5.5 s in the best run.
The template has no false positives. Real blocks should have about 120 in 14 days, at a few reads each, and each result adds its lookup.

## Wrong guesses

- **Newest first is always the right order.** For a past range, the first blocks were stored after it, and each of their spans became a candidate for an overlapping trace: `{}` took 625 ms.
  Those blocks now come last, and the earliest start excludes them: 29 to 41 ms.
- **The scan is the whole search.** One match just outside a long range made the query node open every block of its partition. The trace's summary now selects them.
- **A minimum budget of 4 KiB is harmless.** Blocks of 30 kB grew by 12%.

## What stands in the way

A regular expression still reads every row group that has the attribute. In a profile, zstd took 34%, reading and copying 18%, the columns' entries 13% and the search for the required text 12%.
Trigrams of unique texts would not fit into the budget. Reading only a column's frames needs their offsets outside the row group.
