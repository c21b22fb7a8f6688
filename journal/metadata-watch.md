# One watch per node instead of reading the metadata

| Target | Result |
|---|---|
| etcd's output no longer grows with workers times collectors times ticks | Met: the meta machines of the brief's cluster send 11 MB/s, raft included, against etcd's 43 |
| The snapshot at a revision equals a read at that revision | Met in 20 seeds with cut links, lost messages, compactions and restores |
| A watch leaves a member that is cut off within about 2 s | Met by its timeouts of 0.5 and 1.5 s. Tested against a stub that never answers, not by cutting off a real member |
| 1,000 consistent queries per second | Not measured here. Concurrent queries share one read of one key |
| 3,000 collectors | Not measured. Each reduce commit is one message per worker, so that size needs fewer commits |

## Problem

Each worker read all live records every second, and each query listed their keys. With 1,500 collectors etcd sent 414 MB/s, and a worker spent 47% of its time reading
([runs](full-size-0.4.0.md)). Every step also started only at the next read, on average half a second late.

## How to know that the cache is current

| Option | Verdict |
|---|---|
| A time limit on the cache's age | Rejected. A tick that misses a new stream releases a cut without that stream's errors |
| etcd's progress notification alone | Rejected. It gives the member's own revision, also if the member is cut off |
| `require leader` on the stream | Rejected. etcd cancels such a stream only after three election timeouts, and a silent link never delivers that |
| Watch every key, so that each revision has an event | Rejected. An external etcd may hold other programs' keys |
| **A linearizable read of one key on the watch's member, then wait for its revision** | Chosen. A progress request covers a revision without a watched key |

That read is also the probe of the member, the check of the cluster's ID, and the check for a restore. Callers join the *next* read, never one in flight, which may have begun before a commit that they know of.

etcd drops a progress request while it sends old events to a new watch, so the wait repeats it every 100 ms. The header of a response with events can be ahead of them, because old events come in batches.

## What a snapshot costs

Records are grouped by kind, and a snapshot shares the groups without a change. Events are only queued, and decoded when a snapshot is requested.
`BenchmarkSnapshotsOfFlush` applies 600 reduce commits to 1,800 streams. The best of three runs, on a busy machine:

| Snapshots | CPU time |
|---|---|
| One per commit | 334 ms |
| One per 25 ms, as a worker's tasks get them | 26 ms |
| One in all, which is nearly only decoding | 15 ms |

At the brief's size, building snapshots takes 3.8% of a worker's CPU time, or 0.012 cores. A persistent tree would save part of the difference between the last two rows, and every user of the sorted slices would change.

Only decide, store, merge and a worker's reduce are woken between ticks. The other tasks assume one run per second. A task that has failed waits for the next tick, so a burst causes no retries.

## Found on the way

A consumer commits once outputs have waited for a flush interval, and restarted that wait only when it saw no output. With a wake-up per commit, steady outputs would have caused a commit for each.
The wait now restarts at each commit (`TestSteadyOutputsCauseOneCommitPerFlushInterval`).

The recent results are bounded by a new listing every one to two hours, instead of by trimming. The bound then needs no cluster time, and a wrong clock only costs reads.

## What remains

Object maintenance still reads the whole catalog and the live records in each pass, and exports read their own ranges at each tick.
