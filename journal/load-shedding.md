# Refusing the heaviest senders under overload

## Problem

At 1.5 times its capacity, a cluster refused nothing. Acknowledgments took 22 s, 17,191 attempts timed out, and windows settled after 133 s.
Ingest starved reduce, and the only limit was 2 GiB of backlog.

## Signs of overload

A fault must cause no refusals while its backlog is processed: they would [move the load](overload.md) to the next collector.

| Option | Result |
|---|---|
| The age of the backlog | Not built. It also grows while a worker is paused or the metadata store is down |
| Reduce has computed for longer than a flush interval, plus four times as long as it was blocked | Chosen. Then the age grows for lack of CPU time. Four times covers a catch-up at 80% load |
| Batches that reach 4 MiB | Not built. A starved process queues its work in the scheduler, so no batch fills |
| The time for which a connection has been due to be read, for most requests | Chosen. After a stall of the process, it is ignored for four times as long |

No limit is below 2 MiB/s, so a busy machine with little traffic refuses nothing. Workers that are too slow for the load look like a fault
to a collector, and still end only at `--max-backlog-bytes`.

## The limit

These figures are from the model in `internal/pipeline/overload`, not from a cluster: one processor at twice its maximum for five minutes, with
ingest at 30, 50 or 75% of the work, and without retries. Each is the worst of six variants. The constants were tuned on this model.

| Controller | Admitted, of the maximum | Queue p99 | Flush later by | Other services refused in a flood | Refusals after a fault at 70% load |
|---|---|---|---|---|---|
| The limit halves each second while the queue is long | 82% | 710 ms | 18.7 s | 3.4% | Up to 57,142 |
| It keeps its value, but only 45% applies until the queue is short; a pause also excuses reduce | 84% | 730 ms | 16.7 s | 0.5% | 0 |
| Also: it starts at 80% of the rate, after 1 s instead of 1.5 | 84% | 350 ms | 14.7 s | 0.7% | 0 |

A wrong guess was that reduce is blocked only after a whole flush interval without progress. A delay of 3 s already joins two flushes.

One real collector, held to 6% of a core on a machine with a load average of 50, was offered 50,000 spans/s by one service and 1,000 by another.
It refused 3,932 requests of the first and 17 of the second's 844, those while its clients caught up, and status named the first. The median
reply took 8 s at first, and under 0.3 s from second 20. The p99 per 5 s then ranged from 0.2 to 3.8 s.

Another, at 9% of a core, was offered 16,000 spans/s for two minutes without retries, with 30 rules matching a span. Its capacity was not
measured. **It missed the targets.** The time allowed for a catch-up hid that reduce was late, so that allowance now ends once there is a limit.

| One run each, on different versions of reduce | Admitted | Ack p50, p99 | Reduce behind by | Limit |
|---|---|---|---|---|
| Before | 63% | 286 ms, 3.2 s | Up to 64 cuts | Varied between 2.1 and 9.8 MB/s |
| After | 50% | 298 ms, 2.6 s | Up to 62 cuts, and 36 shortly before the end | At its minimum from second 81 |

The cause of that p99 was not found. One guess is that reduce holds the only processor for 10 ms at a time, which lasts 110 ms there.

## Senders

A sender is the service of a request's first resource, read from the first KiB of gzip or deflate data. A connection would be cheaper to
identify, but a proxy shares one among services. With zstd or snappy, or from a Collector, which writes its resources last, the service
of a compressed request is not in reach, and the sender is the client's address. A request with several services counts toward the first.
