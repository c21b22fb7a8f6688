# A catalog that sorts by time

At 2M spans/s and 14 days, a search read 438,560 block entries, and a PromQL query the results entries of 400 days.

| Option | Outcome |
|---|---|
| A cache on query nodes | Rejected. The first query stays slow, and deletions need a watch or a log. |
| A manifest object per past day | Rejected for now. Repair and upload change old entries, so each would rewrite a manifest. It is still the way to shrink etcd. |
| The time in the object's name | Rejected. Exports relied on names that sort in commit order. |
| The time in the key only | Chosen. Files, buckets and backups keep their names, and an old key is an entry that every range includes. |

One time per key bounds a range on one side only, because an outage or a merge makes an object arbitrarily long. Three
duration classes bound the other side. That makes 7 ranges per partition, more than one etcd transaction holds, and a
PromQL selector's range is known only after the snapshot. `meta.Store.ReadAt` solves both.

Decide's summary bounds a trace's end by a cut. A lookup widens its time range until it sees a block stored after that
cut. A restored block may be newer than such a block, so the restore lowers its first window to the cluster's.

Fastest of five calls on 2 busy cores: a search takes 53 ms where reading the entries alone took 3.8 s, and PromQL 4.5 ms against 2.5 s.

## The archive

An hour of a partition's archive exceeds 32 MiB, so it was never merged again, and each new trace probed 364 filters.
These are single runs on a busy virtual machine, where a cache miss is expensive:

| Layout | Filters | Reads per trace | CPU per span |
|---|---|---|---|
| Hourly objects | 364 | 0.3 | 4.4 µs |
| Daily shards by trace ID | 42 | 0.04 | 0.62 µs |
| The same, loading all filter blocks before testing any | 42 | 0.04 | 0.16 µs |

Skipping the search for a trace with a recent root was rejected, because a reused trace ID would lose its keep. One
object per day was rejected, because objects are written from memory. Larger filters would cut the reads but not the probes.
