# From a cut to its results

| Target | Result |
|---|---|
| At most 3 s from a cut's commit to the last merge commit | Met with 300 collectors on one machine: 1.7 s, worst flush 2.2. Missed at the brief's size while flushes still waited for the hold: 4.0 to 4.5 s. Not measured there since |
| A window settles within 15 s of its end | Met on one machine: 13.1 to 13.8 s. Missed at the brief's size before that change: 15.9 to 18.5 s |
| The same for the other rules, beside one with 10M groups per minute | Missed before that change: 20 s. Merge ends 1.9 s after the last reduce, and copies the large rule's rows in the same commit |
| No wait for a dead or cut-off holder | Partly. The first calls to a cut-off holder wait until its heartbeats fail, or for 3 s. Later ones go elsewhere |

## Problem

At the brief's size the last merge took 8.9 s, against a limit of 1.3 ([runs](full-size-0.4.0.md)). Seven eighths were waits: for the next snapshot, the next poll, an earlier cut's hold, and 600 small reads, 8 at a time.

## Measurements

One 32-core machine, 300 collectors, 24 workers and partitions, 500,000 spans/s for 66 s, no TLS, and no check of the results. `spanfold-bench observe` timed the flushes that also release.
Three runs of each version, alternately. The new one also has the faster decide, verdict calls and polls.

| Seconds from the cut until the last commit; range of all flushes | Before | After |
|---|---|---|
| Decide | 1.0–1.1 | 0.1–0.4 |
| Reduce | 2.2–6.2 | 1.3–1.8 |
| Merge | 3.6–7.7 | 1.6–2.2 |
| Store | 3.8–7.9 | 1.4–2.2 |
| Merge, mean of each run | 4.5, 4.7, 5.9 | 1.7, 1.7, 1.9 |
| From a window's end until it has settled | 15.0–16.3 | 13.1–13.8 |

| Change | Its own gain | Evidence |
|---|---|---|
| The [watch](metadata-watch.md) wakes decide and merge; outputs are prefetched | From the last reduce to the last merge: 1.2–1.6 s before, 0.2–0.5 after. At the brief's size 3.4 before, 0.8 after | The two were not timed apart |
| Polls follow the commit of a flush | One tick | By construction |
| No flush waits for a hold | 1.0 s with 48 collectors, and 1.3 at the brief's size | The mean wait before the change |
| Both copies of an object are written at once | One write's time in each of three steps | Not timed apart |

Reduce now takes most of the time: all collectors evaluate at once, on shared cores.

## The wait for a hold

One commit both evaluates the new cut and releases the one of 30 s earlier. That hold ends 0.1 s after the new cut, and must be covered by a further poll, so every flush waited one or two ticks.

| Option | Cost |
|---|---|
| Release at the next flush | Traces are stored 9 s later, and the streams hold 30% more |
| Release in a commit of its own | Twice the outputs, verdict calls and reduce transactions |
| **Record one more cut, 3 s before each flush, and release that** | One more record, and one more commit of each decide partition per interval. Chosen |

These were compared on paper. The first version also recorded those cuts while the flow-control window was closed, and exceeded the bound on cut records in a stall.

## Fetching

A consumer fetches what has been committed at most every 200 ms, with one call per holder. Fetching at each wake-up would need nearly as many calls as there are outputs.
A call fails as a whole. Its ranges then go to their other holders, and last one by one, so one damaged copy blocks nothing.

Hedged reads and writes were rejected. They add work when every holder is slow, and a dead worker stops evaluation anyway until its partition has moved, which takes at least as long as the heartbeats that end those calls.
That overlooked a holder that is slow but alive: see [slow holders](slow-holders.md).

## Wrong guesses

- Merging looked worth a second core, or an incremental merge during the burst. 600 runs of one partition, 10.6 MB, merge in 0.2 s (0.35 s on the full-size cluster's machines), so either would gain at most a quarter of a second, for more CPU time.
- The watch was expected to give most of the gain. With it alone and prefetching, merge still ended after 2.6 s on a small cluster, of which 2 s were the hold and the next poll.
- A simulation of a zone's loss failed after the hold-only cut, which had only shifted its random choices. It also failed 2 of 24 seeds without it. Its traffic could leave too few backlogs, so each collector now gets a span first.
  One seed of 24 still failed: peers close a paused zone's streams after 8 polls, before the coordinator counts them as too many to copy.
