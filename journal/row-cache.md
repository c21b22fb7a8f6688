# Finalizing rows once, and caching them on query nodes

| Target | Result |
|---|---|
| 1,000 alert queries per second on 8 cores | Met, with 0.9 to 1.0 cores |
| Their p99 is 100 ms | Met on one machine [with 144 partitions](#many-partitions): 7 to 95 ms, except in the first 3 s after a start. At first it was 130 to 168 ms |
| The error ratio of 600 services over an hour, in half of Prometheus's time | Met: 0.26 to 0.31 |
| One service, instant and over an hour, in at most its time | **Missed:** 1.4 to 1.6 times |
| `/usage` in 1 s | Met without a large rule: 0.5 s, and then 0.02. Not measured with one |
| Status in 0.2 s | Not measured with 600 collectors. With 11 nodes it takes 3 ms |
| Alerts at [the reference size](full-size-failures.md) | 1,000 per second on 1.7 cores. **Missed:** p99 of 83 to 275 ms. The other rows are not measured there |

## Problem

[At the reference size](full-size-0.4.0.md), an alert query took 1.8 s, because it merged a page of every run of every partition. The cache was keyed by the selector and all runs of a window,
so any late span invalidated it, and an alert that runs every 15 to 60 s nearly always missed it.

## Options

| Option | Why not |
|---|---|
| Merge writes finalized rows in each commit | It delays the pipeline for rules that nobody reads |
| Each query node merges all runs | By estimate 12 MB/s to each, and a burst of many core-seconds when a window settles |
| Each query node copies all finalized rows | With a query role on every worker, each would hold everything |
| One call per rule and partition | 24 calls for nearly every query. It remains the path of a rule's first query |
| Answer from the previous snapshot until the cache is current | It removes the tail, but a reply could be older than an earlier one. It was [adopted later](#many-partitions) for a busy node |

**Chosen.** The unit is one rule window of one partition, valid for the names of its runs. After a commit, the query node reads which rules the new runs contain, if those are small, and asks the partition's worker
in batches for the changed groups of the recently read rules. Counts, sums, extrema and histograms need only the new runs. Quantiles and distinct counts read all runs for those groups.
A call names all its input, so any node can serve it. A newly settled window is loaded before alerts reach it, since they read 20 s behind.
Final rows are small: the generator's 1,400 rules had 68,000 groups and 3.6 MB per window at 100,000 spans/s, with a median of 4 groups per rule.

## Alerts

One otherwise idle 32-core machine; 300,000 spans/s; 24 partitions on 4 workers of 3 cores; a query node of 8 cores; no profile-guided optimization. Windows last 10 s, so every commit also settles one,
and 0.5% of the hosts have clocks that are wrong by up to a minute, so every commit changes the older ones. An open-loop client sends `sum(sum_over_time(RULE[50s]))` for each rule in turn. Three runs, in ms:

| Load | p50 | p99 | p99 before the last change below |
|---|---|---|---|
| 93/s, each rule's first query | 3.9, 4.8, 5.5 | 327, 336, 336 | 317, 413, 697 |
| 93/s | 1.9, 2.3, 2.5 | 114, 119, 236 | 148, 224, 326 |
| 1,000/s | 2.0, 2.1, 2.3 | 130, 132, 168 | 117, 142, 168 |

No query failed. The earlier code was not run in this setup; on a busy machine, with 6 workers, it took 47 ms at 10/s.
The tail follows each commit. Its cause was not measured on the idle machine. The suspects are the governor, which leaves an idle node one processor for up to 500 ms, and the six partitions that each worker commits at once.

Each change by itself, at 1,000/s on a machine with a load average of 35 to 45, one run each:

| Change | p99, ms | Refused |
|---|---|---|
| Cache and batched updates | 332 | 176 |
| Skip the rules that a new run lacks | 543 | 674 |
| Keep the previous part, and hold no slot while waiting for a node | 183 | 41 |
| Compare sources by pointer, and yield during updates | `BenchmarkPrefetchAfterLateSpans`: from 249 to 105 ms | |

## Charts

Beside Prometheus 3.16, which got the same 33,440 series by remote write. Windows last 4 s, so 60 steps stand for an hour; all are sealed. Medians in ms of three rounds on a busy machine, and of one round for the earlier code. All results were equal.

| Query | Before | Now | Prometheus |
|---|---|---|---|
| One service, instant | 9.2 | 1.1, 1.2, 1.3 | 0.7, 0.8, 0.8 |
| One service by route, an hour | 52 | 3.6, 3.7, 3.8 | 2.4, 2.5, 2.6 |
| Error ratio, instant | 239 | 24, 28, 29 | 105, 125, 130 |
| Error ratio, an hour | 2,203 | 137, 177, 185 | 439, 644, 674 |
| Exact p99, an hour | 39 | 24, 31, 32 | 11, 12, 13 |

The cache with the sum in the scan took the hour's ratio to 628 ms. Numbering the groups, computing the range function in the scan and [reading the clock less often](read-isolation.md) together took it to 303.
In `BenchmarkSumOfAnHour`, the sum in the scan takes 36 ms, and the engine's 232. It applies only to counts, whose sums do not depend on their order. An hour of `histogram_quantile` over native histograms is no faster than before.
Every query of these runs read etcd's revision, and the engine checks its context dozens of times per sample.

**The first narrow query after a restart is slower than before:** 195 and 492 ms, against 68 on a running cluster. Loading all groups of 65 windows took 688, so such a query now reads its pages, and the cache fills in the background, which competes with it.

## Usage

The plan was to record counts in merge. But nobody knows the groups of an unsealed window without merging it, and counts in the results would change a format that exports, backups and salvage read.
So each worker counts its own partition, in parallel, and caches the counts by the window's objects. The earlier cache was keyed by the window's end, and missed late spans. Large rules [now have counts in the catalog](coordination-cost.md#usage).

## Many partitions

At [the medium size](medium-size.md), the median alert took 37 to 68 ms, of which 1.1 were CPU time. In a goroutine dump, 94 of 95 requests waited for etcd's revision. The cache's updates were 3% of the CPU profile.
With 120 partitions, a node that had just started answered 215 of 1,000 queries per second for 50 s, because each rule's first query called each partition.

| Option | Outcome |
|---|---|
| Overlap the reads of the revision | Rejected on paper. It saves a third, and etcd gets slower with the cluster's size |
| A busy node answers from what its watch has received | **Chosen.** Its replies are still monotonic, but two nodes can differ by up to 2 s. A node without concurrent queries reads the revision as before |
| It also keeps the previous snapshot until the cache's update has ended | **Chosen.** It bounds the snapshots that it builds to 20 per second, too |
| Concurrent first queries share a call per partition | **Chosen.** Two calls run, and the others wait for the next one |

One machine with a load average of 25 to 60; 144 partitions on 4 workers of 3 cores; 1,400 rules; windows of 60 s; 1,000 queries per second from a cold start. Its one meta node answers in about a millisecond, so it does not show the gain from etcd.

| Code | Spans/s | Refused queries | p50 of the later periods of 10 s, ms | Their p99, ms |
|---|---|---|---|---|
| Before; run first, and then last | 40,000 | 12,487; 6,396 | 2.1 to 3.3 | 30 to 547 |
| Shared calls, and no wait for etcd; run last, and then first | 40,000 | 2,085; 2,985 | 1.3 to 1.4 | 15 to 45 |
| With the previous snapshot too; one run | 100,000 | 1,495 | 1.3 to 2.6 | 7 to 95 |

The second run of each pair found rows in the workers' caches. No span was late, so the effect of the last change by itself was not measured.
Alerts that are spread over 40 nodes are nearly all a rule's first query on that node, and still call every partition.

**A zone's loss.** With 120 workers and the first two changes, a query node answered 974 queries per second with a p99 of 27 ms. But while a zone was cut off, nearly all alerts on the 41 other nodes timed out for 2 minutes.
A few workers that had taken over a partition read up to 135 MB/s of remote runs. In one's profile, all 16 slots waited for such reads, and 141 calls for a slot. The page cache omits large pages and long scans, so each call read them again.
And a canceled query freed its place for another call, while the worker still computed the first. A worker now caches the bytes of remote runs, a call outlasts its queries, and a large residual no longer shares its page with the rows of other rules. None of that has run through a zone's loss at that size.

`/usage` took 1.5 s in the cluster on one machine, where each worker counts 36 partitions, and then 0.04 s.

**Status** probes every node, which took 2.4 s with 3,000 collectors. By reading, a query node has to open a TLS connection to each. From 32 nodes on the coordinator now probes them, over the connections of its polls.
Waiting for its next poll would have taken up to 1 s. The gain was not measured.

## Wrong guesses

- A call first had a timeout of 3 s, after which the query node merged the runs itself. On a starved machine that added work to slowness. Now only a failed call falls back, and an overloaded worker refuses.
- Skipping unchanged rules was expected to remove the tail, and gained nothing by itself. Goroutine dumps showed a convoy: requests queued for a slot three times, and those behind them kept theirs during calls.
  By reading, their snapshots also became older than the cache, which forced whole loads.
