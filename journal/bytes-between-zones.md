# Fewer bytes between zones

**The compression of appends against each other was replaced** by [longer dictionaries](long-dictionaries.md).

| Target | Result |
|---|---|
| 120 bytes per span at the reference size, from 143 | **Not measured at that size.** These changes save 18 bytes in the fleet shape and 26 with the capture, which would leave about 125 before the combiners' gain |
| The stream's copy at 44 bytes, from 66 | **Missed:** 51. The capture has 45 |
| Blocks written in their final size | **Not built** |
| The CPU cost, reported apart | **1.0 to 1.3 µs more per span** in the steady state of the fleet shape, and 2.2 with the capture. At 0.6 µs per byte, the bytes are worth 11 and 16 |

## Where the bytes went

12 collectors, 3 workers, three zones, 40,000 spans/s, windows of 10 or 20 s, and no compaction. A temporary counter divided the objects by collection.

| Bytes per span between zones | Before | After | Why |
|---|---|---|---|
| Stream's copy | 68 | 51 | Below |
| Outputs: copy; reads | 27; 9 | | A third of the partitions has no copy in its zone |
| Blocks | 13 | | Compaction copies about as much again |
| Decide's log | 12.3 | About 10.3 | 8 are the span's hash. Three varints became one, at no cost |
| Runs; results | 6.0; 1.6 | | |
| Digests; verdicts | 4.7; 1.4 | | A third of the partitions has no replica in its zone |

The folded index did not appear in a run of this length; it has two 48-bit fingerprints per trace. Every object had exactly one copy in its writer's zone, and every read preferred the caller's zone, so no placement was changed.

## The stream's copy

One collector's records of the generator (299 spans each) and of the capture (193), compressed offline with warm caches and a window of 2 MiB. Bytes per span, and the encoder's time for the generator's.

| Variant | Generator | Capture | µs |
|---|---|---|---|
| Before: identities 24.0, codes 12.9, values with S2 30.4 | 67.5 | 74.8 | 0.16 |
| Each record by itself with zstd | 60.3 | 62.3 | 0.54 |
| The former records in one zstd stream, level 2 | 56.2 | 53.2 | 1.08 |
| Uncompressed records in one zstd stream, level 1 | 54.4 | 49.4 | 0.74 |
| **The same without the identities, and with a block each for codes and values** | **49.9** | **45.0** | **0.57** |
| The same at level 2 | 47.9 | 43.8 | 0.81 |

Most of the gain is history: consecutive records repeat their resources, names and statements. A dictionary that outlasts a record would have it too, but changes recovery.
Here only the two ends of the append hold the history, in memory. The peer restores the owner's bytes and verifies their checksums. After any failure the owner sends the append uncompressed, and starts a new history. No stored format has changed.

A record above 256 KiB gains little from history, and would occupy the stream's one sequence of commits, so it is compressed by itself with zstd.

### In clusters

Simultaneous pairs of checked runs of 70 s, on a machine with a load average of 45 to 60 on 32 cores, without profile-guided optimization. Each cell is before, then after.

| Workload | Stream's copy | All bytes between zones | Steady µs per span | Bytes written to disk | A collector's peak MiB |
|---|---|---|---|---|---|
| Fleet, 6 collectors | 67.5; 51.2 | 154; 135 | 16.0; 17.3 | 305; 400 | 114; 124 |
| The same again | 66.9; 51.5 | 153; 135 | 15.4; 16.4 | 300; 403 | 116; 126 |
| Capture | 70.4; 45.4 | 145; 119 | 17.0; 19.2 | 298; 488 | 113; 120 |
| Tiny requests | 79.5; 55.5 | 173; 145 | 55.8; 58.3 | 490; 605 | 85; 83 |
| 12 kB of unique text | 6,348; 4,252 | 8,680; 6,507 | 459; 577 | 18,035; 19,042 | 157; 153 |

With 3 collectors and 90,000 spans/s, three alternating runs of 30 s on an idle machine gave 62.6 and 50.5 bytes for the copy, and 128 and 115 in all. The whole runs cost 12.8 µs per span (12.1 to 13.2) and 13.3 (13.2 to 13.7).
A pair of that shape on the busy machine ran out of CPU time in both versions, and is omitted.

The collectors' own time over the whole run rose by 1.3 to 2.0 µs in the fleet shape. With unique text it rose by 46%, which lowers such a collector's capacity by as much.
**The other cost is disk:** a light collector stores 119 bytes per span instead of 67, and a stream that is read from another node or closed sends as many.
A window of 256 KiB instead of 1 MiB took 1.0 byte more and 0.3 µs less, so by price it lost.

## Not built

| Option | Gain in bytes | Obstacle |
|---|---|---|
| The second holder of a merged block builds it from its own copies | About 11, for 0.7 µs (estimated) | A merge depends on decide's summaries and on a previous index, so the two results need not be equal |
| No compaction of blocks above 8 MB | The same | 12 times the catalog entries and files per search |
| One output object per zone of its consumers | A third of the outputs | An output is one object with one guard |
| Entropy coding of the identities | About 1 (estimated) | They are random IDs and nanoseconds |
| A shorter hash in decide's log | 1 per byte | Two spans of a large trace could collide, and one would not count |

## Wrong guesses

- The offline times suggested 0.5 µs more in all. In a cluster the encoder took 2.0 µs instead of 0.57, and the decoder 0.5: a collector wakes with cold caches, and two thirds of the time is the search for matches.
- Stronger compression of each record was expected to suffice. It has under half of the gain.
