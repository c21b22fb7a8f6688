# Recovery from a mass restart with a backlog

In `TestMassRestartWithBacklogDuringMetadataOutage`, 34 of 36 collectors restart near the end of a 100 s outage of the metadata. All figures are simulated.

| Target | Before | Now |
|---|---|---|
| Current within 6 minutes, with no partition move | **1 of 6 seeds** | Met: 12 of 12 |
| Catching up costs no more per span than keeping up | Missed | **Still missed**: see [what remains](#what-remains) |

Real processes were not measured.

## The problem

CI runs one seed, which passed or failed from one commit to the next. A timeline of the cursors and each host's demand, every 15 s, showed four causes.

1. **The client model was wrong.** Each attempt was a CPU job of its own, which also outlived its timeout. Hundreds of retries then shared one core equally with the appends, so streams failed, and caused more retries.
   In the worst seeds decide stood still while the collectors' demand rose to 7 times their capacity. The real receiver has no goroutine per request, and leaves the excess in the sockets.
   A simulated collector now parses one request at a time. A refusal still has the full cost, but an attempt that times out in the queue has none. The traffic, retries and limits are unchanged.
2. **One seal took 83 s**, while the flow-control window kept all other steps idle. During a catch-up each commit of merge writes a section for each of about 13 windows.
   The seal read 207 sections of 24 objects in sequence, with one read each. It now reads each object once, and four at a time.
3. **Both restarted replicas saved each stream**, which saturated the workers' network for about 90 s. Records after the last cut must be saved, and during the outage that is all of them.
   A restarted peer now closes its other streams first. That needs no timeout. While the owner stays down, a restarted peer cannot close the stream, as before, because its disk may be old.
4. **About 17 open streams moved to other reducers**, because they waited for their owner's ended streams. Until they returned 5 minutes later, windows settled after 18 to 21 s instead of 15.5.
   That lag no longer counts, so only the ended stream moves. A stall of a minute still moves an open one.

## What each change gains

| Changes | Seeds that pass | Time until current (8 seeds, in steps of 15 s) |
|---|---|---|
| None | 1 of 6 | |
| 1 | 3 of 6 | |
| 2, 3 and 4, with the former model | 4 of 6 | |
| 1 and 2 | Not run | 195 to 315 s, mean 274 |
| 1, 2 and 3 | 10 of 12 | 195 to 285 s, mean 239 |
| All | 12 of 12 | Not measured |

## What remains

Workers derive the digests of closed streams, and reducers read the parts over the network. That takes about 2 minutes, with the workers 25 to 90% busy.
Reading from the restarted replicas' disks would avoid both, but must first verify that those disks are not old. It was not tried.

In one later timeline, results were current 225 s after an outage of 101 s. Closing the streams took the first 60 s, in which about twice the bytes of two copies of the backlog were written. Reduce took the rest. The reads of streams and objects had about four times its bytes.
Some finalized streams also became overdue meanwhile, and were copied. Removing the surplus writes could gain about 30 s, so it was not tried.

**Wrong guess:** that the workers were the bottleneck. In the slowest seeds they were idle.
