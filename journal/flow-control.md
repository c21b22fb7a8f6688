# One flow-control window

**Met, in the simulator:** a stall of decide, store or merge for 7 minutes holds the flushed cut within 2 minutes of its start, with at most 26 cut records, and the cluster is current 90 s after it ends.
**Met, at a slightly lower load than the target's:** after 2 minutes at about 1.4 times their capacity, and then 53%, the workers [were current](#the-overload-run) in 140 s. The target is 240 s, with 1.5 and 60%.
**Not measured:** separate machines, the throttle on real processes, and each change by itself.

## The problem

Three thresholds reacted to slow workers: 16 outputs per node, a minute of store's delay together with full memory, and 4 GiB of finalized streams per worker. None held decide back, so its memory
grew throughout a stall, and clients noticed nothing until `--max-backlog-bytes`, which is 89 minutes of the brief's traffic ([scaling laws](scaling-laws-0.4.0.md)).

## The decision

The flushed cut leads what store and merge have consumed by at most the hold plus 60 s. Decide stops at the cut that releases the flushed one. Each collector throttles by the age of its own backlog.

| Question | Choice | Rejected |
|---|---|---|
| What is consumed? | When a cut is evaluated, the coordinator notes the revision. The cut is consumed once no earlier output is left | The cursors' progress. Merge has none while no rule set exists, which would have stopped storing for an hour, and store commits none without outputs |
| The first cut after an outage of etcd | Always within the window | Nothing: it is a deadlock |
| The releasing cut | The earliest recorded cut that covers the hold, so each cut records what it covers | The latest, which makes decide read the whole backlog |
| Which waiting cuts stay? | Eight, evenly spaced | The first ten, as before, which left one huge step |
| The releases after a missing stream | They lead by twice the window | One window: 90 s after the stream's 5 minutes they were still 66 and 93 s old in two of nine runs. No limit: one burst of 5 minutes of raw spans |
| The backlog's age | That of the first cut that the stream has not evaluated. It rises by at most 3 s per poll | The unreleased bytes, which a missing stream would make every collector refuse. The plain age, which refuses right after an outage of etcd |
| The throttle | The admitted share falls linearly from 2 to 3.5 minutes, with the senders' fair shares | The limiter's floor of 2 MiB/s, which exceeds a collector's traffic in the brief |

A hazard that only reading found: decide fetches a skipped stream only with a further cut. If that stream returned while the window was closed, nothing would have advanced. Decide may then take one more cut.

## What it costs

- A stall of the workers, while a coordinator runs, used to cost no span until the disks filled. Now clients that give up lose spans from the third minute on.
- While a stream is missing, no trace is stored for 5 minutes instead of 40 s. In exchange, a pair that restarts no longer quadruples store's work.

The detector of a collector's own slow reduce stays, because it reacts within 10 s.

## The overload run

The test of [the recovery experiments](recovery-experiments-0.4.0.md): three workers share part of a core, the load peaks for 120 s, and each worker is paused for 10 s.
Release 0.4.0 ended it with a store lag of 323 and 341 s, and windows settled with as little as 60% of their spans. These builds also have heartbeats, the fast load and the new store. Each row is one run on a busy machine.

| The workers' CPU time | Base; peak admitted, spans/s | Highest store lag sampled | Normal again after | Slowest settling | Final store lag |
|---|---|---|---|---|---|
| 0.25 core | 60,000; 152,000 | 146 s | 60 s | 58 s | 37 s |
| 0.25 core | 60,000; 153,000 | 76 s | 50 s | 35 s | 37 s |
| 0.15 core | 50,000; 132,000 | 128 s | 140 s | 49 s | 39 s |

Every window had all its spans when it settled. The first two runs offered 240,000 spans/s, but the collectors shared their cores with other jobs, and admitted only about the workers' capacity.
The third therefore slows the workers instead. They used 0.08 core at the base rate, which puts their capacity at about 94,000 spans/s. Most of its samples of the lag timed out while they were busy.
No backlog became old enough for the throttle.
