# What a large rule costs the others

| Target | Result |
|---|---|
| Beside 10M groups per minute at 2M spans/s, other rules settle in 15 s; beside 30M at 12M spans/s, in 20 s | **Not measured after these changes.** Before them 14.3 to 19.0 s, and up to 99 s |
| That rule settles in 30 s and 45 s | It settles with the others. The time of its queries is not measured |
| Cut until the last merge: 3 s with 600 collectors, 6 s with 3,000 | Not measured there. With 63 collectors on one machine, **no gain outside the noise** |
| Alerts that are spread over many query nodes | Half the CPU time and a quarter of the bytes, with 9 nodes. Not measured with 41, or during a fault |

The large rule still shares each flush and commit with the others.

## Where the time goes

The rule counts every span by customer, service and name. Seconds per flush, from the steps' own timers in runs before the changes:

| | 2M spans/s: without; with | [12M spans/s](large-size.md): without; with |
|---|---|---|
| Decide, until the last partition | 0.5; 0.5 | 18 in both. 1.9 without a backlog |
| Reduce waits for verdicts | 0.4; 0.4 | 1.6 without a backlog |
| Reduce computes, mean | 0.6; 0.9 | 1.1; 1.3 |
| The combiner computes | 0.3; 0.5 | 0.8; 0.9 |
| Merge computes | 0.1; 0.3 | 0.6; 0.9 |
| Until the last reduce; the last merge | 2.5, 2.9; 3.4, 4.1 | 65, 69; 59, 67 |

- **The rule adds 0.6 to 0.8 s to the mean path.** It did not cause the 99 s: the next period had no such rule, and settled in up to 89 s, behind decide.
  The reads between zones rose for 90 s, while the preloaded archive was being copied, and were low for the rest of the rule's time.
- At 2M spans/s, the 18.5 and 19.0 s were one machine's. Its collectors computed for 2.6 s per flush, three times as long as most, and were last in 16 of 18 flushes. Its host took only 8%, so the cause is unknown. The rule's third window settled in 14.3 s.
- Reduce takes 0.9 µs more per span (`BenchmarkFlush`), and its runs 31 instead of 15 bytes per span.
- With one partition at 84,000 spans/s and 780,000 groups per minute, merge takes 0.45 s of CPU time per flush, the seal 0.3 s per minute, and the background finalization 0.6 s. The worker peaked at 0.6 GiB.
  That run was checked without a violation, after all changes but the early batch, and so was one of 6M spans with it. Compaction was not measured.

## The changes

All were measured on a busy machine, old and new at the same time.

| Change | Its own gain |
|---|---|
| The loser tree compares offset-value codes instead of keys. Every merge of sorted tables uses it | `BenchmarkMerge`, ns per row: 600 tables from 223–258 to 130–140; 8 tables from 89–118 to 77–90 |
| A spill combines equal keys, unless the rule has members, and the other rules' merge also uses several cores | One partition: 0.4 instead of 0.6 s from the last reduce to the merge, and 0.3 instead of 0.5 without the rule. That is one pair of consecutive runs, with the first and third change. The CPU time is the same |
| `Workers.Run` wakes the governor, which raises GOMAXPROCS at once. The combiner now uses it | Three computations of 0.2 s in an idle process end after 203–247 ms instead of 306–516 |
| While reduce waits for verdicts, it decodes its first batch and matches it against the rules | Not timed by itself. That is 54% of its CPU time in a profile with the large rule, so it can gain the shorter of that and the wait |

The early matches are used only if the verdicts leave the same rows, and the window has the same program. A duplicate wastes them, so the flush after one only decodes early. A flush with several workers does neither.

Together, on an otherwise idle machine: 63 collectors on 11 cores, 3 workers of 3 cores, 6 partitions, 252,000 spans/s and the large rule, for 38 s, so with hardly any release. The mean time until the last merge in three alternate runs was
1.50, 1.73 and 1.82 s before, and 1.54, 1.66 and 2.04 s after. It followed the time that the host took; the two runs without any had 1.73 and 1.54.
Decide ended after 0.15 s there, so the early batch had little wait to use. A large cluster waits 0.4 to 1.6 s.

## Alerts on many query nodes

Behind a load balancer, each of 41 nodes gets a rule's alert every 10 minutes, so nearly every query misses its [row cache](row-cache.md). It then called all 120 partitions, and so did the prefetches of the next 150 s.
But the median rule has 4 groups, and so rows in at most 4 partitions.

A node now asks a partition's worker once for the rule versions of each run, and skips the partitions that lack the rule. Before, it read only small runs for that, and only for updates. The first query of a window does not wait for the list.

| 9 workers, 72 partitions, 23 alerts per second; one simultaneous pair | Before | After |
|---|---|---|
| Cores that the alerts add | 0.50 | 0.26 |
| MB/s that they add between nodes | 3.9 | 1.0 |
| p50; p99, ms | 13; 171 | 6; 151 |

A rule with many groups still calls every partition on a miss, and a sealed window is still read from all of them. The worker that spent half of its CPU time on a large quantile was not investigated: no profile of the second run at the large size has over 1.6 s of such work in 30 s.

## Options that were not built

| Option | Why not |
|---|---|
| Merge lists the large rule's runs as shards without reading them, or the rule gets its own settled boundary | It gains at most merge's 0.2 to 0.3 s, and needs a new shard format or a boundary in every reader. Most of the delay is in reduce |
| The combiner concatenates | It gains 0.2 to 0.3 s, and each partition would open and merge 3,000 tables instead of 141 |
| Reduce evaluates the large rule in a later commit | It would help a slow machine most. But a span counts as evaluated for all rules or none, which the audit and the budgets rely on |
| Match the first batch on a timer, 2 s before the cut | By estimate it gains 0.4 s more on a slow machine, and loses 0.3 s where verdicts take long, because the last quarter of the spans is then not matched early |
| Route each alert to a node by its rule | It removes the misses, but forwards requests between query nodes. Dedicated query nodes have the same effect |

## Wrong guesses

- The large rule was taken for the cause of the 99 s, and merge for its main cost.
- Workers were expected to make a spill 3 times faster. It was 1.3 to 1.4 times, because one goroutine writes the shard, and each worker decodes the first page of its range in every table.
- A loser tree without branches was no faster than one with them.
