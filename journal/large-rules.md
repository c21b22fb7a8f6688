# Large rules

All rules of a partition shared one run per window end. Merge rewrote the runs of a long interval every 16 flushes, in memory, in the commit
that every rule's settling waits for. 1.25 GiB of keys took 6 GiB, and a run above 1 GiB could not be stored. 10M groups per minute
at `interval: 24h` are 14 billion rows, and `count_distinct_over_time(trace:id)` is one row with as many members.

## Options

All but the last were rejected on paper.

| Option | Result |
|---|---|
| A second consumer of the outputs, with its own cursor | An output stays until its slowest consumer has read it, so a slow rule fills etcd or causes backpressure for all. |
| A watermark per large rule, as first designed | Every reader needs it: coverage, PromQL's shift and checkpoints, exports and the checker. A rule can also be large in one partition or window only. |
| Bounded shards that are merged only at the seal | No rewrites, but a scan takes up to 0.5 MiB per open shard: 5 GiB for 10,000 shards. |
| Hash a large row's members into sub-rows | The number of sub-rows must be known in advance, and a quantile needs its values in order. |
| Merge copies large windows to shards, a background task merges those in levels, and readers merge on demand | Chosen. |

The watermark turned out to be unnecessary. Once a partition has sealed a window, its shards are complete, so merging them on demand gives the sealed
value. Writing the results is then a compaction. Only backups and the cleanup of the rule schedule wait for it.

A set or multiset becomes one row per member, of the count kind, so the existing merge handles it unchanged, and an object can end at any member.
A merge's position is the last key of its output, because a group key can exceed etcd's limit for a value.

Abandoned windows have no rows: keeping partial ones would keep the cost that the operator wants to end. Only windows that are not closed can be
abandoned, so no partition can have sealed one. The mark is part of the rule set's activation, which already reaches collectors, history and backups.

## Cost

`BenchmarkLargeWindow`: 16 runs of 50,000 random trace IDs. CPU time in ns per ID, mean of 3 passes on a busy 2-core machine, without I/O.

| Pass | Other rules wait for it | One group per ID | One row of all IDs |
|---|---|---|---|
| Shared run (before): each flush, and the whole state every 16 flushes | Yes | 380 | 497 |
| Spill: once | Yes | 292 | 128 |
| One level: 3 in a day of 10 s flushes | No | 248 | 259 |
| Finalization | No | 298 | 131 |

Other rules pay one sum over each input's page index. If a window's inputs exceed the threshold together, they are also scanned once more, to measure each rule.

## What failed

A run whose rows had all been spilled became an empty section, at the same offset as the next one. Queries cache tables by offset, so settled
rows of the next window lacked a run. The simulation found it with its first seed. Sealed values were not affected.

## What remains

- In [remote write](export.md), large rules delay each other, and all rules once they are 50 minutes behind.
- One window of one partition is merged by one goroutine. By the table, a single row falls behind at about 1M members per second. Its shards then
  accumulate, the budget reports it, and [its queries slow down](bug-merge-backlog.md).
- One group is finalized in one commit, so a failure restarts it: about 2 minutes per billion members.
- A partition has at most 32 large windows with one end, because one transaction must seal them. Further ones stay in the shared runs, as do any number of rules below the threshold.
