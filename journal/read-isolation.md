# Keeping reads from delaying the pipeline

- **Met on one machine:** under a flood of reads, windows settled at most 1.8 s later than the slowest without it, and in the median about 1 s later. The target is 2 s.
- **Not measured:** the reference size, reads of a large rule, and the same flood against the earlier code.
- **Not built:** a worker's plain reads of objects for other nodes are bounded only by their concurrency. Trace lookups [were added later](bug-lookups-delay-settling.md). The limits on the memory of merges and of PromQL are unchanged.

## Problem

[With 1,500 collectors](full-size-0.4.0.md), eight clients' alerts cost a worker its partition. Go has no goroutine priorities.

## Options

| Option | Why not |
|---|---|
| Slots, one per core of the share | A request that holds one while it calls another node can deadlock with that node's requests. With one slot, a long query blocks all alerts |
| Threads with a lower priority | A descheduled thread still holds its processor of the runtime, and delays each collection |
| Pause reads while a pipeline task is active | Tasks are active a third of the time, mostly waiting |

None of these was built. **Chosen:** a token bucket of half the cores. Each read already checks its context, and that check now charges the elapsed time, yields the processor each millisecond, and sleeps while the bucket is in debt.
Requests below 30 ms have their own bucket, which they share with nothing long. Prometheus's engine derives its own context, so a global tracer, its only hook, puts the checkpoint back.

## Measurement

The [setup of the alerts](row-cache.md#alerts). For 25 s, each of the four workers also got 24 clients: 8 with nested subqueries that run until their timeout, 8 that export all results, and 8 that search for an absent pattern.
Seconds from each window's end until it settled, in three runs. With two or three windows per cell, this bounds the effect only roughly.

| Reads | Cores of a worker, of 3 | Settled |
|---|---|---|
| None | 0.07 to 0.17 | 13.6, 14.2; 13.0, 13.0; 13.9, 14.9 |
| Flood | 1.65 | 14.6, 15.0, 15.7; 13.9, 14.7, 14.8; 14.1, 14.0 |

Alerts at 93/s on the separate query node had a p99 of 54 to 127 ms during the flood. Three earlier runs on a contended host settled after 14 to 17 s without reads, and after 15 to 19 with the flood.

## Wrong guess

Reading the clock at every checkpoint looked free. The engine has dozens per sample, and the clock took 30% of a chart's time. Dense checkpoints now read it once in up to 64.
