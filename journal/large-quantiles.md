# Exact quantiles of very many values

| Target | Result |
|---|---|
| A rule with large windows delays no other rule's queries | Met in tests with virtual time, and on one machine at 150,000 spans/s. Not measured at 5M spans/s |
| Well under 1 s per 100M values | Met for residuals of 500,000 values: 0.62 s. **Missed** for those of 10,000: 1.4 s. Before [trimming](#trimming) they took 0.4 and 0.85 s |
| The same after a late span, and at the seal | Met after a late span: 0.02 to 0.03 s for a new shard of 4M values. The seal costs as much as the first query |
| Any number of values | **Missed:** above about 4 billion in one partition and window (computed; 200M before trimming), values are merged as before. Distinct counts always are |

## Problem

At 5M spans/s with 60 partitions, a query node of 8 cores answered 270 of 1,000 alert queries per second. Two or three of 1,400 rules were quantiles with about 100M values per window in a few groups.
Each of their queries merged five large windows value by value on the query node. That took over 10 s, so the client gave up and nothing was cached, and meanwhile those queries held all 8 slots.
On a worker that served 93 alerts per second, the merge was 73% of the CPU profile.

## One computation per content

| Option | Why not |
|---|---|
| Cache large windows as parts of the [row cache](row-cache.md) | Its prefetch is one call for all rules of a partition, so they would wait for the large one |
| Identify the content by its span count | It needs a read of every object, and a special case for unfinished merges of shards |
| Share the merge on each query node | Each would still read every shard over the network |

**Chosen.** A separate call asks the partition's worker for the rows. The merge belongs to no request, and each window has one at a time. Two keys identify its content without a read:
the names of the objects, which a commit for other windows leaves unchanged, and the revision of merge's cursor, which a merge of shards leaves unchanged. A hit for one key is stored for the other.
Both change only if both events occur between two queries, or if a late span of any rule adds a run to the window's end.
A call returns after 2 s and is repeated, so a canceled request starts no later merge. Rows above 128 KiB are streamed as before, and that verdict is cached.

The row cache used to skip a window in all partitions if it was large in one. Now it skips only that partition.

## Selection by rank

| Option | Why not |
|---|---|
| Shards of whole arrays at higher levels | A new format, whose resume keys would fall inside an array. It is the way to remove the remaining limit |
| Histograms of the keys' leading bits | Constant memory, but by estimate three decodings of every value |
| Samples of each residual, then a second read | With 9,000 residuals, millions of candidates remain |

**Chosen.** One pass sums the varints of each residual 8 bytes at a time, validates them, and keeps a checkpoint every 256 bytes. A binary search over the keys then finds each rank.
The residuals are replaced by one with a value per quantile, so the existing code finalizes it. Groups with small residuals or wide integers are merged as before. The shared runs use the same selection.
It needs residuals, so the merges of shards are deferred for a quantile with few groups, within a memory limit. No format changed.

`BenchmarkLargeQuantile`: one group of 100M log-normal durations in 25 shards in memory, two quantiles, one core of a machine with a load average of about 60. Three runs, in seconds. The rows were equal.

| Values per residual | Merge | Selection |
|---|---|---|
| 10,000 | 77, 93, 95 | 0.83, 0.84, 0.87 |
| 500,000 | 28, 30, 30 | 0.34, 0.37, 0.41 |

Over both cases, 57% of the time is the indexing pass, 22% the search, and 18% copying.

## Both together

Two clusters at once on the same busy machine: 150,000 spans/s, 40 rules, `--large-rule-bytes=65536`, a lateness of 2 minutes with late spans in every commit, and 200 alerts per second to one of three workers for 60 s. One run.
The two changes were not measured separately here.

| | Before | After |
|---|---|---|
| Refused queries | 28 | 0 |
| p99 of each 10 s, ms | 26 to 1,435 | 52 to 100 |
| CPU seconds of the queried worker | 53 | 19 |
| CPU seconds of the other two | 9 | 13 |

The best p99 is worse than before. Its cause was not measured. Each query of a large window still reads the catalog of its shards from etcd.

## Trimming

At 12M spans/s such a group has about 250M values per window, which exceeded the memory for a selection, and each late span would have repeated it for every window that alerts read.
The rejected second read was built after all: millions of candidates are only a few megabytes.

1. One pass divides each residual into 256 blocks, and retains their first and last values. Those bound each rank from both sides, whatever the distribution, which gives a band with about 0.6% of the values.
2. A second pass retains the values in the bands, and one entry with the count of each gap. The existing selection finalizes the result.

Both read one shard at a time, so the number of shards no longer affects the memory. The worker caches the trimmed shards. A later query trims only the new ones, and samples again only if the exact counts put a rank outside its band.
A first draft had one bound per block, and a slack of the largest block. A value that makes up most of a residual would then have widened the band to everything.

The same benchmark, as the mean of three iterations at a load average of 5, in seconds:

| Values per residual | First selection | With one new shard of 25 |
|---|---|---|
| 10,000 | 1.45 | 0.033 |
| 500,000 | 0.62 | 0.018 |

One run on one machine had 150,000 spans/s, late spans, `--large-rule-bytes=524288`, 500 alerts per second and a killed worker. Its workers trimmed at least 9 times, twice with cached bands.
No query failed, and the check of 109 rule versions found no violation. No window of 250M values has been run.

## Wrong guess

The merge was assumed to take about 130 ns per value. It takes 280 to 950, because its loser tree has a leaf for every residual, and not for every shard.
