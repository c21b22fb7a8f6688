# One slow holder

| Target | Result |
|---|---|
| With one worker or collector at a third of its CPU time, windows settle at most 5 s later | Met on one lightly loaded machine, within 1 s, but also without this change. Met at [the brief's size](full-size-failures.md): 16.4 s instead of 14. Before this change it took 61 s, but on a machine that lost far more time to its host |
| No reaction to slowness adds work under general overload | Nearly met: 2.0 to 2.8% more calls in simulation |

## Problem

At the brief's size one worker was stopped for 100 of each 150 ms, on a machine that also lost 45% of its time to its host. It still delayed everyone after its partition had moved, because it held objects.
The last reduce took 10 to 27 s instead of 3, half of the merges 10 to 28 s instead of 4, and the follower that loaded its log 13 s instead of 6. No call failed, because calls time out only without progress, so no caller avoided it.

Each of 600 outputs has two of 24 holders, so every flush has about 50 writes to the slow worker, and each merge in its zone reads from it.

## Options

| Option | Assessment |
|---|---|
| Only avoid the workers that the coordinator finds slow | It finds one by a late partition, so after a late flush, and never a worker without a partition or a collector. Kept as an addition |
| Shorter timeouts | Under overload every call fails and is repeated |
| Always ask both holders, or write three copies and take two | Twice the read bytes, or 1.5 times the written ones, which are already half of all bytes between nodes |
| **Hedge late calls within a budget, and remember the slow node** | One more goroutine per call, and 2 to 3% more calls under overload. Chosen |

The first three were compared on paper.

- The delay is 4 times the median of the last 15 calls of the same size class, scaled by size. A collector makes two writes per flush, so a high quantile would need too long a history.
- A canceled call counts with its duration so far. Otherwise the median would ignore an overload.
- A write is hedged only after the other copy is durable, since two late copies indicate an overload or a slow caller. The canceled write may leave a copy, which garbage collection deletes like that of a timeout.
- Digests of a closed stream are not hedged. Their second source is the caller itself, so each partition would read the whole stream.
- A write to the local disk cannot be canceled, and would keep using its caller's buffer. A worker with a slow disk loses its partition instead.

## Measurements

In simulation, each goroutine of the slow node waits 500 ms whenever it becomes runnable. Delays are sampled every 100 ms.

| Seconds from a flush's start | Before | After |
|---|---|---|
| Until merge, with a slow worker that has no partition; 12 flushes | 1.5–5.0, median 3.5 | 0–0.4 |
| Until decide, with a slow collector; 6 flushes | 0.5 each | 0.2, then 0 |

The coordinator's list of slow workers has no part in either. Hedged reads, hedged writes and the memory of slow nodes were not timed apart.

With real processes on one busy machine: 16 collectors, 8 workers and partitions, 60,000 spans/s, windows of 10 s, and no check of the results. One node was stopped and continued for 60 s.
Both versions ran at the same time, and neither had the detection of a slow worker after one late flush. Without a fault, merge ends after 0.3 to 1.1 s, and windows settle after 12 to 13.

| Slow node | Seconds, for each run | Before | After |
|---|---|---|---|
| Worker, stopped for 100 of 150 ms | Worst settling | 12.8 | 13.0 |
| Collector, likewise | Worst settling | 12.3 | 12.7 |
| Worker, stopped for 950 of 1,000 ms | Until half of the merges, median flush | 3.2, 2.1, 2.5 | 1.1, 1.9, 1.7 |
| | Worst settling | 18.2, 15.7, 18.5 | 17.2, 15.8, 16.5 |
| Collector, likewise | Until the last decide, worst flush | 2.2 | 0.1 |
| | Worst settling | 27.1 | 22.3 |

The first two rows do not reproduce the problem, because a third of the time suffices for that load. In the others, the slow node's own work remains: the worker's partition, and the collector's reduce.
With the faster detection, one run each: the worker delayed two windows to 16.8 s, and later ones settled after 12.2 to 12.9. The collector delayed windows to at most 23.3 s, and the last late one came after 38 s.

## Wrong guesses

- The first budget refunded every backup call that was fast. With all nodes overloaded and latencies from 0.5 to 16 s, many backup calls are fast by chance, and it added 3.8 to 5.0% of calls.
  Refunding only while no other node is slow gives 2.1 to 2.8%.
- A simulation of a finalized stream failed after this change, which had only shifted its random choices. It also failed 1 of 150 seeds before.
  It restarted the survivor while another of its streams was still open on the dead collector, which is the loss of both replicas' processes. It now waits for that stream's end.
