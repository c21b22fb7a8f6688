# Remembering folded traces

Decide forgot the span count of an idle trace that was not kept after 25 minutes. If the trace returned, the count started at 0, and the
only guard was a root that began recently. A simulation showed both holes: ten folded spans and, 28 minutes later, an error
without a parent, or one rejected for a clock a day ahead, were `complete` with 1 of 11 spans. The history checker reports that reply,
but no workload produced it: the simulated traffic always sent a trace's root first.

The reference user folds 70,000 traces/s: 85 billion IDs in 14 days, or 2.6 billion in each of 32 partitions.

## Representation

`make -C experiments bench`, directory `foldedindex`. One run of each, in CPU time, on a 2-core Xeon virtual machine under heavy other load.
Encoding takes batches of one minute (131,250 IDs), and includes hashing and sorting. A lookup searches one object of one hour (7.9M IDs)
for an absent ID, with the file in the page cache and opened for each read. It excludes checksums and the network.

| Representation | Disk bytes per ID | Memory per ID | Encoding | Lookup | Reads | False positives in 14 days |
|---|---|---|---|---|---|---|
| Sorted table of IDs with a Bloom filter, like the archive | 18.9 | 2.18 B, or 185 GB | 555 ns | 0.3 µs | 0.001 | None |
| Sorted table of 48-bit hashes | 6.8 | 0.06 B, or 5 GB | 556 ns | 26 µs | 1 | 9.4 per million (computed) |
| Bloom filter on disk, 22 bits in one page | 4.0 | None | 196 ns | 7 µs | 1 | Over 4,000 per million (computed) |
| **48-bit hashes in Elias-Fano pages** | 3.4 | None | 166 ns | 14 µs | 1.24 | 9.8 per million (measured) |

The tables need memory that grows with the retention. The Bloom filter looks good per object, but filters cannot be merged without
their keys: one per minute is 20,160 reads per lookup, and their false positives add up. Sorted hashes merge without loss, their
false-positive rate depends only on the total count, and they shrink as they merge: a 64 MiB shard of a 42-hour run takes 2.71 bytes
per ID, 30 ns per ID to merge, and 1.31 reads (19 µs) per lookup, or 1.06 (15 µs) in the sorted batch of one forwarded block. The
measured rate is 98 matches in 10M probes of a range as dense as a partition's 14 days. 44 bits would save 18% of the disk, for 16 times the rate.

Pages have a fixed size and hashes are uniform, so interpolation replaces a page index. Pages addressed directly by hash would need one
read, but also slack, overflow chains and a known density before writing. That was not built.

## Compaction

The first plan reused the periods of 5 minutes, an hour and a day. That leaves about 44 runs, and forwarding needs a status for every kept
trace. A rewrite costs only 3 bytes per trace, so a run is merged as soon as the newer ones of its eighth of the retention have a quarter of its size.
A model of the catalog at the reference rate gives at most 12 runs and 114 entries per partition for 14 days, and 12.6 rewrites of each ID. In all a
folded trace costs 166 + 12.6 × 30 = 540 ns, or 19 ns per span, without I/O. Forwarding adds about 13 page reads per error or rule trace.

## Expiry

The wrong guess was that the index can expire with the trace retention. The late error is stored for one retention from its own
arrival, so its trace would turn `complete` again when the fingerprint expired.

| Option | Outcome |
|---|---|
| Look up each kept trace once, and archive the answer | Rejected: over 100,000 random reads/s for a cluster, even if nobody asks for a status. |
| Intersect an expiring run with the kept traces, and carry the matches over | Rejected for now: it needs a second index of kept traces, to save 230 GB beside 14 TB of blocks. |
| Keep an object until no block from up to one retention after it remains | Chosen. Under steady traffic the index holds two retentions. A lookup reads only the one before its trace. |

## What the index cannot know

Release 0.1.0 left no record of what it forgot, and a restore has a gap. A late error of such a trace is identical to a new trace, so either every
error trace is `incomplete` for 14 days, or the answer states its scope. It states the scope, as `verified_since`. There the root's start is still the
only evidence, so a root that was rejected for its clock gives `unverified`.

`old_root` and `root_missing` remain as they were, although the index could refute some of them: they also cover spans that were never sent.

The new fault scenario found a wrong reason. A trace of span-scoped keeps that returned was called `old_root` with a new root. It is now `folded_earlier`.
Reading the commit path found that, after a failed search of the archive, decide could log a trace without its archived state. It now repeats the search first.
