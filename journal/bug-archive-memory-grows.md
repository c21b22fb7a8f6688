# Decide's memory grows with the trace retention

- **Found by** a review of the protocol (a model). Its estimate for 14 days at 2M spans/s is 27 GB over all workers, and a pause of 10 to 25 s when a partition loads.
- **Cause:** `refreshArchive` keeps the Bloom filter and page index of every archive object in memory, about 2 bytes per kept trace. Placement does not count them.
- **Failed attempt:** Lookups without the filters, which cost one read per object, as filters on disk would. In one run of `BenchmarkNewTraceAt14Days` on a loaded machine, a new trace took
  42 reads instead of 0.04, and a span 31.6 µs of CPU time instead of 0.23. At 2M spans/s that is 63 cores and 3.5M reads/s, with every page cached.
  Omitting old filters would fold late spans of a kept trace.
- **Fix:** The holders [search the filters in their files](archive-search.md), which is the last option below.
- **Test:** `TestOutlineNeitherRetainsNorReadsTheWholeFilter`.

## Measured at full size

`spanfold-bench preload-archive` gives a partition of 83,333 spans/s the filters and indexes of 14 days: 140 objects with 1.19 GB. One run, on a virtual machine with a load average of about 40:
its worker's anonymous memory rose to 1.97 GB, a third of which is the garbage collector's allowance. After a kill, another worker loaded the partition in 0.97 s, over loopback and from the page cache.

Each of the partition's 3,500 new traces per second needs one random probe of all past days, so a cache has the hit ratio of its size. A bound on memory therefore costs reads. These were measured outside the product, three times each:

| Option | Cost | Why it was not built |
|---|---|---|
| One read of 4 KiB per trace, from a local file with the blocks of all days for a range of hashes | 1.1 to 1.6 µs from the page cache. From the disk, 28 µs, of which 11 are CPU time | The shards of different days have different ranges, so the file needs a filter per day, which is a new format, or each filter twice. Each failover would write it. A probe grows with the retention |
| The same as an object | By computation 340 bytes per span, once the partition has moved away from its copies | That is three times all other traffic between zones |
| 6, 4 or 2 of a filter block's 8 words in memory | 0.07, 0.37 or 2.2 reads per trace, against 0.012 (one run) | Halving the memory needs 1,300 reads per second, mostly remote after a failover |
| The holders scan the filters for each batch of traces | 0.7 s per scan, of which 0.13 are CPU time | Too slow before each commit. Once per hold it needs no memory, network or load at a failover, but the log and the release would have to track unchecked traces |

At assumed prices of $3.50 per GB and $0.005 per IOPS, each for a month, the memory costs $7 and the 3,500 reads per second $17.50. So the filters stayed in memory at first. That comparison omitted what a move costs.
