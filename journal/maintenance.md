# Maintenance by partition

| Target | Result |
|---|---|
| Nobody reads the whole catalog when a worker changes | Met. 1.1 to 1.3 catalogs in 30 s over all nodes, with 6 or 15 workers. It was 10 to 16 (simulated) |
| A lost worker's copies are repaired at half of the slower of disk and network | Met: 52%, 70% and 91% of the disk's rate in three runs, and later 58%, 67% and 73%. It was 16% in one |
| With the catalog of a full retention, no failover figure worsens by over 20% | Met for a worker's kill and return with 6 and 8 workers. Not measured for a zone's loss, or at full size |
| Decoded catalog entries leave the workers' memory | Met. A worker with one partition of 27,760 entries peaks at about 100 MiB, against 70 without them |
| The archive's filters leave memory | **Missed.** Not built; see below, and [later measurements](bug-archive-memory-grows.md). The preloaded catalog has no archive, so no failover above loads a filter |
| Old catalog entries leave etcd | **Missed** here. They were later [packed into pages](catalog-pages.md) |
| Departed nodes leave etcd | Met for collectors. A worker, meta or query node still needs `node remove` |

All real-process figures are from one 32-core virtual machine with a load average of about 50.

## The problem

Each worker read the whole catalog for each pass, kept it decoded, and began a pass whenever any worker changed state. [The review](scaling-laws-0.4.0.md) computed 3.5 GB per change for the
reference cluster, and 125 GB for 150 workers. Each 256 MiB of repairs cost another such read. After a removal, every call of status read the catalog too, as did every poll of a drain.
`TestWorkerChangeReadsCatalogAboutOnce` confirmed it before the change:

| Catalogs read within 30 s | No change | Kill | Restart | Addition |
|---|---|---|---|---|
| 6 workers: before; after | 6.0; 1.0 | 10.2; 1.2 | 12.2; 1.2 | 14.2; 1.2 |
| 15 workers: before; after | 15.0; 1.0 | 14.1; 1.1 | 16.1; 1.2 | 16.1; 1.1 |

That catalog has 3,500 entries per partition, so a periodic audit falls into each period. A partition of a full retention is read every 5 minutes.

## Options

| Option | Outcome |
|---|---|
| Each worker reads only the partitions of which it has files | Rejected on paper. Partitions move, so after 400 days that is all of them. An emptied disk does not know what it lacks |
| Each worker follows its own entries through the watch | Rejected on paper. A start still needs the whole catalog |
| The auditor mirrors its range from the watch | Rejected on paper. It saves 100 entries per second and partition, and one missed event would delete a listed object |
| The auditor reads its range, and tells the holders | Chosen. [The architecture](../docs/internals/architecture.md#maintenance) describes it |

The proofs of garbage are unchanged. What is new is that they are made on another node, and arrive late:

- An unlisted object whose guard has moved stays garbage, unless the metadata loses writes. A holder therefore reads the current revision before it deletes, and discards results from before a loss.
  Two recoveries from one log repeat revisions, so it also discards those from before a salvage.
- A copy that is listed elsewhere can become listed here, but only by this holder's own commit. It locks the name until it knows that commit's outcome, and ignores audits whose inventory is older.

An auditor that called every worker would make partitions times workers calls. Two changes keep them linear: four fixed partners per worker, and holders that request an audit for files that no entry explains.
With three times the workers the calls grow by 3.4. The effect of each change alone was not measured. Pairs are fixed per worker, not per partition, because the first copy is local.
Choosing a partition's partners by hash was rejected on paper: with two per partition, some disks would get twice the mean.

## Repair

```sh
go test ./test/clients/storage -run NONE -bench Repair -benchtime 1x
```

Six workers share one disk, and a removed one has 2 GiB of one partition. The time includes the wait for the audit.

| | Repair, MB/s | One writer with fsync, MB/s |
|---|---|---|
| Before | 128 | 787 |
| After | 897, 465, 608 | 984, 896, 869 |

In the simulator, where only the network limits it, a repair runs at 2.3 times one worker's network rate (1.9 before, with 60 MiB, which is below the old limit per pass).
Nothing throttles a repair below four copies per scope and 256 MiB per receiver. Its effect on a loaded pipeline was not measured.

## Failover with a full catalog

`spanfold-bench preload` adds the entries. They are empty uploads, so no worker holds or verifies them.

| Longest settling delay | Without the catalog | With 27,760 entries per partition |
|---|---|---|
| Simulated, 6 workers, seeds 0 to 2: a kill | 25.5, 23.5, 23 s | 24.5, 24.5, 25 s |
| The same: that worker's return | 20.5, 20, 18 s | 18, 19.5, 17.5 s |
| 8 worker processes, 20,000 spans/s, 10 s windows: a kill | 12.1, 11.5 s | 11.8, 11.8, 12.0, 12.3 s |

The simulation is `go test ./test/simulation -run TestCatalogOfFullRetention -full-retention`. It is off by default, because it takes minutes, and the delay varies by several seconds between commits.
Those three runs were stopped before their final checks. At other commits, seed 0 had 19.5 against 23.5 s, which is just over 20%, and 25.5 against 20.5 s, with the checks. The real runs have too little load to delay a flush, and were not checked. A separate run with a preload was, without violations.

## etcd at 2.4M keys

Five workers, three of them meta nodes, with 144 partitions and no traffic. The preload of 689 MB took 148 s.

| Quantity | Value |
|---|---|
| Database file | 964 MB, of a quota of 8 GiB |
| A restarted meta node that is also a worker: anonymous; mapped memory | 1.2 GB; 1.0 GB |
| CPU time of a meta node | 0.14 to 0.31 cores |
| A killed member: until it votes; until the cluster is redundant | About 20 s; 53 s |
| Counting the keys | 0.3 s. Status did that, and now uses the audits' totals |

That fits the quota eight times, so manifests of old entries were not built. They would have to be rewritten by each repair and upload. A backup, a discard of lost data, and the first and last call of a drain or removal still read the whole catalog, on one node.

## The archive's filters

They need about 1.1 GB per partition of the reference cluster at 14 days. [Lookups without them](bug-archive-memory-grows.md) took 42 reads per new trace, and 31.6 µs per span. These are computed from that:

| Option | Why it was not built |
|---|---|
| One index on disk for all past days | One read per new trace is still 3,500 reads/s per partition, and 0.75 µs per span even from the page cache. Each page would be read every 40 s, so the kernel would keep it in memory anyway |
| Mapping the filters from a file | The same memory under another name. Once it is evicted, each new trace causes up to 14 page faults, and decide stalls |
| Halving old filters in memory | It still grows with the retention, and about 0.4 reads per new trace follow |
| No search for a trace with a recent root | A reused trace ID would lose its keep |

A failover reads those 1.1 GB beside the log: about 1 s at 10 Gbit/s, and 9 s at 1 Gbit/s (computed). The second would miss the target. Serving duplicates before the filters have arrived would remove that, but the log would have to record unchecked traces.

## Departed collectors

A crashed collector's record stayed until an operator removed it. The coordinator now deletes it after an hour. The first draft stopped there, but a removed process accepts no spans until it is restarted,
so a zone that was cut off for an hour would have stayed out. Such a collector now restarts itself. The records of removals with `--disk-lost` stay, at one small key per command.

## What went wrong

- The first version left a holder's garbage in place for as long as its link to the auditor was broken. The coordinator now audits for such a holder. `TestStrayFilesAreDeletedAlsoBehindBrokenLinks` fails without that.
- After the preload, each worker's heap had 0.8 GB. The watch kept every results entry that was written since its last listing, whatever its time. A restore would have done the same.
- A preload in no simulated time stopped the cluster for minutes, apparently because all watches received it at once and timed out. The test now makes them list again.
- The large check queried each rule without a start, which reads 400 days of entries: 1 s per 77,000. It now starts two days before the traffic.
- One seeded fault run had once ended with an expired object in the catalog. Expiry was not changed, and that was not reproduced.
