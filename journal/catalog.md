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

## The catalog at full retention

Each stored object has one catalog entry in etcd. This section says how many there are at full retention, and what that costs.
No cluster has run with 14 days of real data, so the measurements use synthetic catalogs.

### Number of objects

Compaction merges the objects under 32 MiB of each past 5 minutes, hour and day, up to 128 MiB. A partition therefore
has at most one trace block per 32 MiB stored, one more per day, and a few dozen recent ones. The same holds for results objects.

### What each operation reads

The [keys](../docs/formats/pipeline.md#metadata) of blocks and results sort by time. A read of a time range also gets the entries of the
following 30 minutes, or 4 or 32 hours for objects that last that long.

| Operation | Entries read |
|---|---|
| Search, tag list, rule preview | The blocks of the time range, and a lookup for each returned trace |
| Results, PromQL, windows, usage, remote write | The results objects of the time range |
| Trace lookup | One partition's blocks from the trace's first span to past its last, those that hold single spans, and its folded index |
| Compaction | One partition's expired objects, current day, and blocks with single spans. It reads all after 250 ms per entry, or each hour for the blocks at 2M spans/s |
| Trace forwarding | One partition's blocks from 30 minutes before the oldest unsent one, or from earlier if it continues an older trace. A worker's first read gets all |
| Status | None. It counts them, except after a node is removed or loses the worker role |

A request makes all its reads at one etcd revision, and the embedded etcd keeps a revision for at least 2 minutes, which is
also the largest `--promql-timeout`. An external etcd needs the same history.

### Query times

```sh
go test ./test/clients/storage -run NONE -bench Catalog -benchtime 5x
```

The largest case has 32 partitions, the 438,560 blocks of 14 days of the [default workload](../docs/internals/testing.md#benchmarks) at 2M spans/s, and
307,168 results objects: one per partition and hour for 400 days. These objects are empty, so the times exclude the scan of their
data. One recent trace and its result are real. The cluster, of commit `c642e08`, had 6 cores of an AMD EPYC virtual machine.

| Operation | Mean of five calls | Fastest |
|---|---|---|
| Lookup of the recent trace | 7.4 ms | 6.5 ms |
| Search over the last hour | 133 ms | 70 ms |
| PromQL, one rule over the last hour | 5.0 ms | 4.6 ms |
| Status | 175 ms | 147 ms |
| Reading all block entries | 4.3 s | 4.1 s |
| Reading all results entries | 2.6 s | 2.3 s |

### The archive of kept traces

A span that arrives days after its trace was kept is kept too, so decide searches the summaries of all kept traces for
each new trace. Their Bloom filters are in memory, at 2 bytes per trace. Compaction merges each past day of a partition into shards by
trace ID, so a search probes one filter per day of retention, and a few dozen for the current day. That merge needs free disk space for the
day's summaries, about 1 GB per partition and copy at 2M spans/s.

```sh
go test ./internal/pipeline/decide -run NONE -bench NewTrace
```

At 2M spans/s and 14 days, a new trace probes 42 filters at noon, and 4% of new traces read an 8 KiB page because of a false positive.
On 2 shared cores of such a machine that takes 0.16 µs of CPU per span, with the page in the local page cache. The
[headline figure](measurements-0.1.0.md#performance) comes from short runs, and excludes this cost.

### The folded index

A trace that is not kept leaves a [48-bit hash](../docs/formats/folded-index.md) on two workers, so that it is not called `complete` if it returns. Only a
status reads the index: decide does not, and no part of it stays in memory. Compaction merges each eighth of `--trace-retention`
into one run of 64 MiB shards, which needs up to 1.5 GiB of free disk space per copy. An object is deleted once no trace that began within one retention
after it is stored, so under steady traffic the index holds two retentions. It does not move to object storage.

```sh
cd experiments && GOMAXPROCS=1 go test ./foldedindex -run NONE -bench . -benchtime 1x
```

These figures are for 70,000 folded traces/s, 14 days and 32 partitions. They are extrapolated from one shard in the page cache of a 2-core Xeon
virtual machine, and from a model of the catalog.

| Quantity | Value |
|---|---|
| Disk space per copy | 2.7 bytes per trace, or 460 GB |
| Catalog entries | About 230 per partition |
| Complete traces that a collision makes `incomplete` | 10 per million |
| CPU time to write and merge, without I/O | 0.54 µs per folded trace, or 0.02 µs per span |
| Status of a trace that is otherwise complete and not sampled | About 16 reads of 8 KiB and 0.2 ms of CPU time, or 13 reads when forwarding |

### Costs that grow with the retention

- A backup and a drain read all entries.
- So does each worker's garbage collection and repair. It waits a millisecond per entry between passes, or 12 minutes for the catalog above.
- The uploader reads all entries of its partition, and waits 20 ms per entry between passes, up to 10 minutes.
- While every block holds single spans, for example during a lasting cardinality overflow, a lookup opens the index of
  each block of its partition within `--span-retention`.
- A lookup of a restored trace opens the index of every later restored block of its partition.
- While a partition has no worker, a search reads and opens all blocks of each match's partition.
