# Searching the archive on its holders

| Target | Result |
|---|---|
| A moved partition loads nothing that grows with the retention | **Met**: it reads the catalog entries, and none of the 1.2 GB of filters. A holder's first search still reads them from its own disk, if its page cache lacks them |
| A worker's memory is bounded at 14 days | **Met** for the process: 297 MB against 1,934 after 50 s of traffic. The holders need the filters' 1.2 GB in their page cache, or a fast disk |
| The search keeps pace with 100% error traces, also after a move | **Met** on one machine, with 85,000 new traces per second. The archive was that of the default workload |
| A pause of 10 s after a worker is killed | **Met** on one machine: 2.0 s until loaded, with about 50M open spans. **Not measured** over a network |
| Settled within 60 s when a zone is cut off | **Not measured** |

## The problem

Each trace that enters decide's memory may have been kept hours or days ago, and its new spans must then be kept too. So decide probes one Bloom filter per past day and per object of today, about 42, for each of a partition's 3,500 new traces per second.
The result is part of the trace's logged state, so it is needed before the commit. Summaries of traces that have left memory use the same search. The folded index is not involved: only a status reads it, by page.

In [the large run](large-size.md) the filters had three costs.

- **The load.** A failover read 155 MB of log and 1.2 GB of filters, in 12 to 33 s: 68 MB/s at the median.
- **Memory.** In the heap profile of a worker with two partitions, filters and indexes were 2.5 of 5.6 GB, and identities 1.3. The three workers that were examined had two partitions when they reached 10.1 to 10.4 GiB, and about 6 after one had moved back.
- **False positives.** Each was one read of a page, in sequence, which after a move was a call to another machine. Moved partitions were the last in decide from then on.

## The design

Decide sends the new trace IDs of a commit to one holder of each object, which probes the filters in its files, and returns the rows. The keys are sorted by hash once, which is the order of their blocks in every filter,
so a search is one ascending pass per filter. The holder verifies the checksum of each 8 KiB chunk that it reads, because a cleared bit would fold a kept trace's span. It retains 8 KB per shard, instead of 9 MB. No stored format changed.

`BenchmarkSearchOf14Days` has 168 objects with 1.3 GB of filters and indexes. It ran on 3 threads of a machine with a load average of 20 to 50. The cached columns give the range of three runs. The last has one run, with the files dropped from the guest's page cache before each search.

| Traces per search | Cached: ms | Cached: CPU ms | From the disk: ms |
|---|---|---|---|
| 1 | 0.3–0.7 | 0.8–1.0 | 66 |
| 3,500 | 33–39 | 97–100 | 519 |
| 10,500 | 65–106 | 190–238 | 465 |
| 35,000 | 109–171 | 308–354 | 467 |
| 255,000 | 324–400 | 825–847 | 741 |

That disk reads about 2.5 GB/s. At 250 MB/s the first search after a failover would take 5 s on one holder, or a quarter of that on four partners.

**What it costs.** With three or four commits per flush, the table gives about 0.7 µs of CPU time per span, where the filters in memory took [0.23](bug-archive-memory-grows.md). A cut is decided about 0.17 s later (below).
A search on another worker sends 17 bytes per new trace and holder: 0.7 per span and holder in the default workload. Decide now stops as soon as both holders of an archive object are down, and not at that object's next false positive.

Three further changes follow from the cost of a search, which is mostly fixed.

- It runs once per commit, instead of once per decided cut. No verdict precedes the commit.
- Forwarding and the expiry of single spans read a summary per trace, which would take 0.8 ms each outside decide's memory. They now search for 65,536 traces of a block at once, which is 7 µs each by the table.
- A lookup of one old trace pays the 0.8 ms, and one round trip.

## With real processes

One machine had four workers, a collector and one partition at 85,000 spans/s, with the archive of `preload-archive`. The load average was 40 to 70. The filters were dropped from the page cache, and the partition's worker was killed. Each column is one run, without a check of the results.

| | Before | After | After, 10 minutes | After, error traces of one span |
|---|---|---|---|---|
| Traffic before the kill, s | 50 | 50 | 610 | 50 |
| The owner's anonymous memory then, MB | 1,934 | 297 | 1,723 | 807 |
| Load: s; MB of log | 1.3; 37 | 0.7; 41 | 1.1; 146 | 1.2; 134 |
| Cut until decided, s | 0.10–0.17 | 0.26–0.35 | 0.23–0.43 around the kill | 0.53–0.77, and 2.8 at the kill |
| Longest gap in evaluation beyond the flush interval, s | 0.6 | 0.4 | 0.4 around the kill | 1.8 |

Loopback hides the transfer that the large run waited for, and most of these pauses fell between two flushes. Only in the second column was the new owner not a holder, so that its searches were calls.

## What else a load takes

`BenchmarkLoad`, with 55M open spans on 3 cores, serves after 0.85 s and 222 MB, and is complete after 1.6 s and 659 MB. At the large run's 68 MB/s, those 222 MB take 3.3 s, so the network is now the limit.
With 2.5 s to detect the failure, that is within the target by computation. A warm standby was therefore not built.

The identities of earlier windows were read in parts of 128 MiB, each of which would hold up the next cut for 2 s at that rate. They are now 32 MiB. The gain is not measured.

## Repairs and merges

A zone that is cut off for 3 minutes causes no repair, because copies are replaced after 5. The run's logs and counters have none during the loss. Its 46 loads and 46 returns read about 150 GB, which is 35 bytes per span of those 6 minutes, and explains the rise of `read_object`.

A longer loss does cause them. So while merge is a flush interval and 25 s behind, a scope moves one copy at a time instead of four, and merges wait for up to 10 minutes. Neither stops, because an overload can last. The gain is not measured.

## Options that were not built

| Option | Why not |
|---|---|
| Load the filters in the background, and search on the holders until then | It saves the 0.5 µs per span, but has two mechanisms, keeps the memory, and sends 1.2 GB per move during the recovery |
| A bounded cache of filter blocks | Probes are uniform, so the hit ratio is the cache's share of the filters |
| Read only the 64 bytes of a block | They have no checksum of their own |
| Search once per hold, off the path of the evaluation | It would hide a cold disk, and save two thirds of the CPU time. But the log would hold unchecked traces, which replay, splits, backups and the salvage would all have to handle |
| One filter for all days, interleaved by hash | One read per trace instead of 14, but a new format that is rewritten daily. It is the next step if the page cache proves too small |

With 100% error traces for the whole retention, the filters would have 8.5 GB. A search reads at most a chunk per trace and filter, so it would read about as much as today, but from a set seven times as large. That was not run.

## Wrong guesses

- [An earlier entry](bug-archive-memory-grows.md) called a scan "too slow before each commit", from its 0.7 s on a disk. From the page cache, in parallel and without the chunks that no key needs, it takes a tenth of that.
- The memory and the reads after the zone's loss were put down to repairs.
