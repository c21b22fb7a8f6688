# The speed of scans

| Target | Result |
|---|---|
| Ad hoc metrics scan 10M stored spans per core-second | **Met** for errors by service: 10.3 to 10.7M. **Missed** by a rate (7.4 to 8.7M), by quantiles by service (2 to 4.1M) and by `compare` (1.6 to 2.1M) |
| A structural search takes at most twice as long as its filters alone | Still **missed** without results: 35 times their searches, which stop at 20 traces, and 1.0 to 2.1 times their full scans |
| A regular expression on long text in a third of the time of release 0.4.0 | **Met** if its longest literal is frequent and another is rare: 0.25. **Missed** with one rare literal: 0.40 to 0.42 |

Not measured: 24 workers, object storage, and cold disks.

## Method

- **Generated fleet:** `BenchmarkQueries` with `-hours=1`, which has 4.2M sampled spans in 6 blocks. Three alternating runs on an idle AMD EPYC, without the compiler profile. The changes were made with profiles of this generator's spans in memory.
- **Second workload:** a separate generator sent 8M spans through three workers, which stored 4.04M in 16 or 17 blocks. It has 600 services and 200,000 customers with Zipf distributions, 3,000 routes, and a unique SQL text of about 110 bytes on half of the spans.
  The builds took turns on one data directory, with the compiler profile, on a host with a load of 25 to 40 on 32 cores. A profile of another seed of this generator also guided the changes, so it is not independent of them.

Cells are the CPU time of all workers per request, in ms. The earlier figure of 4 to 5M spans per core-second was from small unmerged blocks on a busier host, so most of the difference from it is no gain.

## Metrics

| Query | Fleet, before | After | Second, before | After, in two runs |
|---|---|---|---|---|
| `{} \| rate()` | 538 (510 to 618) | 483 (438 to 503) | 686 | 546; 483 |
| Errors by service | 468 (465 to 505) | 393 (373 to 398) | 541 | 391; 395 |
| Rate by service | | | 945 | 954; 788 |
| Histogram | 580 (553 to 600) | 533 (515 to 553) | | |
| Quantiles | 645 (595 to 658) | 620 (543 to 620) | | |
| A quantile of server spans by service | 1,212 (1,172 to 1,348) | 1,018 (970 to 1,022) | 2,681 | 1,930; 2,036 |
| `compare` of root spans | 1,972 (1,845 to 2,138) | 2,005 (1,950 to 2,150) | 2,729 | 2,425; 2,502 |

| Change | Gain by itself |
|---|---|
| The table of a quantile's values keeps hashes in its slots, has its own encoding instead of gob, and is sorted per cell | By service, from memory: 317 to 205 ns per span, of which the next row is about 5 |
| Fast paths for one-byte integers, times, repeated keeps, the step and the weight | Rate, from memory: 79 to 74 ns |
| A local read reuses its buffer | Not measured alone. The remainder of the rate's gain is 8 ns per span, and reading fell from 18% to 13% of the profile |

**Wrong guess:** that decoding had a hot spot. Its fast paths gained 6%, which a busy host did not even show.

**What stands in the way.** A rate takes 74 ns per span from memory, and about 115 in a cluster. The difference is mostly reading and verifying whole row groups, of which it needs a small part. A format with the offsets of frames would save part of that.
In the profile of unmerged blocks, decoding has 23%, probing the Bloom filters for the variance 17%, updating the cell 16%, the calls between those steps about 25%, and reading 13%.
Evaluating a row group at a time would remove most of the 25%, which would just reach the target for a rate. It was not built, because masking for teams would need a second path.
Grouped queries also pay per result: each value of a quantile is hashed in the block, the job and the query node. `compare` decodes every column of every row, and evaluates each resource and name again in each block.

## Structural searches

| Search without a result | Before | After | One filter, scanned whole | One filter's search |
|---|---|---|---|---|
| Fleet: server `>` server, with a count | 1,890 | 1,732 | 405 | |
| Second: server `>` server | 2,408 | 1,956; 2,142 | 458; 516 | 29 |
| Second: error `>>` error | 823 | 677; 628 | 309; 310 | |

A search for a frequent filter ends after a few row groups. One without results must evaluate every trace, so no constant factor can meet the target: it needs an index of the relations between spans.
Before these changes, reading each trace's spans again took 41% of its profile, the relation 14%, and the Bloom filters 9%.

## Regular expressions

Only the longest literal of an expression excluded row groups. In `.*token = .abcde.*` that is in every value, so the expression ran on each. Now up to four literals are tested, the last absent one first.

| Second workload | Release 0.4.0 | Before | After |
|---|---|---|---|
| `.*token = .abcde.*` | 2,031 to 2,306 | 1,912 | 547; 531 |
| `.*abcdef1.*` | 1,333 to 1,457 | 653 | 562; 554 |

With one rare literal, zstd takes 45% of the profile, and searching its output 19%. Both are the least work on that column without an index of its texts, which [does not fit the budget](attribute-index.md#what-stands-in-the-way).

## Not built

- `traces_spanmetrics_size_total` needs each span's encoded size in the batches of the collectors, or a second encoding on the workers.
- The pipeline page cannot show a paused collector, because only workers run the probe that measures pauses. It wakes a process 50 times per second, and placement takes every report with a sample for a worker's.
