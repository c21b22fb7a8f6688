# Deterministic simulation

## How to make the protocols deterministic

- **Explicit state machines** that return messages and writes. The tasks are sequences such as read, fetch, write twice,
  commit, and would have become a dozen states each. Not built.
- **`testing/synctest`.** It gives virtual time, but not a reproducible order of goroutines. Not built.
- **Blocking code on an injected scheduler (chosen).** The product blocks only through `platform.Scheduler`, the disk,
  the network and the metadata store. The simulator runs each goroutine as a coroutine, one at a time, in seeded order.
  A run of 5 to 9 nodes over about 5 simulated minutes takes 0.4 CPU-seconds.

It interleaves at blocking calls only, so it cannot find data races, and it models etcd instead of running it. The
fault tests on real processes cover the embedded etcd.

## What it found

| Finding | Rate | Fix |
|---|---|---|
| Windows that closed before the first rule set sealed with no results, against the design | Most runs that applied rules late | Nothing seals until the first set exists, for up to an hour |
| A worker with a stalled disk kept its partitions and waited for that disk forever | 2 in 100 single-fault seeds | Local object I/O has the timeout of a remote call |
| A collector with a stalled disk answered polls but never confirmed a floor | 45 in 1,920 | A stalled stream is frozen, and so closed |
| After a quorum loss the floor paused for the lateness, although ingest had continued | 2 in 100 | Window boundaries crossed between two ticks are back-dated |
| A worker cut off from some nodes, but not from the coordinator, kept partitions that it could not serve | 2 in 1,920 | Nodes report broken links, and the worker with the most gets no partitions |
| The coordinator alone could reach neither replica of a stream | 1 in 1,920 | It resigns |
| A window was labeled settled while one span was missing from it | 1 in 1,920 overlapping-fault seeds | See below |

The last was first blamed on deferred spans waiting in store. That was a real hole too, and store now holds its
watermark back for them, but the seed still failed. The cause was in decide: one batch covered several cuts in any
order, so a retry in a later flush could count as the first copy, and the acknowledged copy as its duplicate. Sealed
results were right. Decide now stops at each cut that reduce will stop at.

Later runs found four more:

| Finding | Rate | Fix |
|---|---|---|
| A collector cut off from most workers kept opening streams that nobody could reduce | 3 in 10,016 | Collectors are excluded too |
| The coordinator was cut off from two workers, but not from all | 2 in about 9,700 | It resigns |
| A root with a fast clock made a partly forgotten trace look complete | 1 in 2,400 | Decide remembers traces for the clock skew as well |
| Failed calls 12 s apart never counted as a broken link | From reading a failing seed's log | The monitor remembers failures for 20 s |

## Result

Seeds 1000 to 11015 of both scenarios (overlapping faults; one lasting fault with limits on the pauses of ingest and
sealing) pass: 20,032 runs, in about three core-hours. `make simulate` repeats that.
