# The cost of rules across spans

| Target | Result |
|---|---|
| A service graph and 50 other rules add 15% CPU time | **Missed: 33%**, and 37% before these changes |
| They add 60 bytes per span between zones | **Missed: 72**, and 87 before |
| Nothing without such rules | Not measured again. Such a cluster still has no tuples |
| Exact results | Met in the join simulations, and in a full check of 421,589 sealed rows of 152 rule versions. That run had 12 collectors, two kills, duplicates, queue hops of 40 s and a trace of 20,000 spans |
| Any of this at 2M spans/s | Not measured |

## Measurements

Each column is a set of simultaneous runs of `make bench-fleet FLEET_COLLECTORS=15 BENCH_FLAGS='--long-interval-windows 1'`: 50,000 spans/s for 2 minutes, 3 workers and 6 partitions, on 32 cores that other work kept busy.
A cell has the CPU µs and the bytes between zones per span. The first two sets have `--profile`. The large check of these runs omits the rules across spans.

| Rules | Set 1 | Set 2 | Set 3 | Set 4 | 4 minutes, overloaded machine |
|---|---|---|---|---|---|
| The fleet's | 18.7; 104 | | 18.2; 103 | | 20.8; 113 |
| With the two span metrics of `examples/tempo.yaml` | | 18.0; 123 | 20.1; 123 | 20.2; 122 | 23.4; 138 |
| `make bench-joins` before, at 3476a9da | 28.5; 211 | | | 27.7; 210 | |
| `make bench-joins` now | | 23.8; 196 | 26.8; 195 | 27.0; 194 | 32.0; 224 |
| `make bench-sampling` | | | 18.8; 107 | | 22.1; 123 |

`make bench-joins` includes those span metrics, which read no other span, so the second row is its baseline. Its last seal is a minute later, and that idle time counts.
In the last column the load average exceeded 140, and the acknowledgment p99 was 2 to 3 s.

## Changes

Times of steps are from `BenchmarkSteps`, with two builds at once on the busy machine, where equal code differs by up to 8%.

| Change | Its own gain |
|---|---|
| Tuples do not count toward the size above which a flush commits without its combiner. They had pushed most flushes over it, which the profile showed as missing combiner time | About 11 of the 16 bytes saved. That is the remainder after the next row, and had no run of its own |
| A parent ID that is in the same group is stored as an index | A tuple has 28.7 bytes instead of 30.0 from the collector, and 22.6 instead of 26.1 after merge. Both include the new sizes of the groups |
| A chunk lists its trace IDs first, and a group is decoded when it is needed. A join had decoded three windows to evaluate one | Reading takes 0.36 µs per span instead of 0.59, in the profiles of sets 2 and 1. The load differed between them |
| An open-addressing index of a trace's span IDs replaces a map | From 0.11 to about 0.03 µs per join |
| The root's values and the totals are written once per trace, and a value's cached cells are contiguous | Writing joined spans takes 27% less, or 0.13 µs per join |
| `span:parentID = nil` is evaluated twice per batch, and not per span | The collector's projection takes 19% less, or 0.08 µs |
| A row's kind is read from its class | Within the noise |

Together they save only 2.5% of the cluster's CPU time in set 4. On a quiet machine, in three alternating runs, the steps took these ns per span:

| | Project | Merge the tuples | Join one window, without neighbors |
|---|---|---|---|
| Before | 610 (591 to 641) | 401 (399 to 407) | 1,239 (1,105 to 1,310) |
| Now | 617 (569 to 636) | 432 (430 to 446) | 1,067 (973 to 1,082) |

The guess that merging would be faster if the tuples stayed encoded was wrong: finding the parents costs more than that saves.

## What did not help

| Attempt | Result |
|---|---|
| Huffman coding instead of zstd for a chunk's structure | 0.27 µs less, but 12 more bytes between zones |
| zstd instead of S2 for the join's residuals | 6.1 bytes instead of 6.9, for 0.1 µs more, in each join |
| Batches of 16,384 joined spans instead of 49,152 | No difference |
| Not replacing large provisional rows while only some partitions have their final output | 26.9 µs and 192 bytes, beside 27.0 and 194 in set 4. It may matter with more partitions. No simulation has inputs that large, so it was left out |

## What stands in the way

The target allows 2.7 µs in set 2, and the rules added 5.9. Its profile attributes these:

| Step | µs per span | Bytes between zones |
|---|---|---|
| Project and encode, on the collector | 1.1 | 27, the output's second copy |
| Merge the tuples | 0.7 | About 22, their second copy |
| Join, provisionally and finally | 2.5 | About 14, the second copies of the residuals |
| Merge the residuals, twice | 0.5 | 5 or 6 to read them, and about 4 for the rows |
| Garbage collection, objects, etcd and the idle minute | 1.1 | |

- **Even a single join would miss the CPU target**, with 3.3 µs in the first four rows. It would about meet that for bytes.
- Skipping the final join when no trace of the window has a newer tuple is now cheap to check, and would always succeed in this benchmark, which has no late spans or long traces.
  A partition of the reference cluster has 200,000 traces per window, and one late span among them defeats it. It was not built. Only residuals that can be retracted would help there.
- An estimated 16 of a tuple's 22.6 bytes are its span ID and its times in nanoseconds. Any span may be a parent, and the times choose among equal IDs.
- With the 5M spans of a reference partition, a join's residuals take 4.2 bytes per span instead of 6.9.
