# What a large rule costs the others

**The target, that other rules settle in 15 s beside one with 10M groups per minute, was not measured at full size, and this change alone is too small to meet it.**

At [full size](full-size-failures.md) such a rule raised the median settling from 15.8 to 16.4 s, and the worst from 15.8 to 19.6. The median flush took 1 s longer: 0.4 s until the last reduce, and 0.6 s in merge.

## Where the time goes

| Step | Cost of the rule | Method |
|---|---|---|
| Reduce | 0.85 µs per span, or 0.15 s when 40 collectors flush on 8 cores | `BenchmarkFlush`, with and without the rule |
| Merge, before the other rules: measure each rule, and merge the large one's tables into a shard | 0.2 to 0.3 s per flush | `BenchmarkSpill`: 600,000 rows, the share of one of 24 partitions |
| Merge: the other rules, which includes skipping the spilled rows | 0.2 s per flush | A profile of one partition at 83,000 spans/s, where the steps above took 0.45 s of CPU time |
| The background merge of the large window | 1.4 s of one core per minute | The same. No other rule waits for it |

The rest is probably the larger outputs: 84 instead of 61 bytes per span are written between zones. The worst window followed a reduce that ended 6.2 s after its cut; its cause is not known.

## The change

Workers measure the tables in parallel, and each merges one range of the spilled keys. One goroutine still writes the shard, because several shards would not fit the commit's limit on writes.

| `BenchmarkSpill`, one run on a busy machine | 1 worker | 3 workers |
|---|---|---|
| 600 tables | 291 ms | 206 ms |
| 30 tables, as with combiners | 202 ms | 161 ms |

The guess was a factor of 3. Writing and compressing the shard is over a third of the time.

## What would remove the rest

Collectors could write a large rule's rows as separate items, which merge would list as shards without reading them. That needs shards of many sorted sections, and so a new format. It was not built.
