# Overload, and clients that wait for each reply

> Superseded in part: a collector that lacks CPU time now [refuses requests](load-shedding.md), and the interval is [70 ms](unary-server.md).

## A backlog that arrives at once

After a 10 s pause, a collector's sockets hold 12,000 requests. It read them all, so each commit ran behind thousands of
runnable readers, the buffers reached their limit, and it refused requests that it had already read and decompressed. It
also had no stream for about a second. The refused requests reached the next collector together, which did the same. In
some seconds a collector used 1.5 cores and wrote 1 MB.

| Change, with [finalization](stream-finalization.md); 175,000 spans/s on 4 cores, one run each | p99 at healthy collectors | Refused there |
|---|---|---|
| None | 8.8 s | 16,574 |
| A random retry hint of 1 to 3 s (not kept) | 9.0 s | 43,940 |
| At most 4 MiB per batch, no batch while 512 requests await a commit, and waiting 2.5 s for a stream | 0.21 s | 0 |

The three parts of the last row were not measured separately. Reads stop on the number of requests in the sink, not on
the bytes in flight: partly read requests hold bytes, so that condition could deadlock. Serving the newest request first
was considered, and turned out not to be needed.

On 32 cores, 1,350,000 spans/s had [collapsed](scale.md#cores). With these changes that rate had a p99 of 286 ms (its check did not
run, because --check-spans was too low), and 1,500,000 passed. The machine and the flags differed too, so the cause is not proved.

The cost is that a collector which lacks CPU time now answers late instead of refusing. The limits on memory, backlog and
disk space still refuse.

## Clients that wait for each reply

[Batched reads](batched-reads.md) limited such a client to 20 requests per second. A Collector with its default 10 senders
and no batching would have been capped at 200, and then dropped spans from its queue.

Rejected on paper: detecting that the same connections return in every batch (one multiplexed connection always does), and
comparing batch sizes after a short delay (the waiting clients split into smaller groups). The pacer instead drops the delay
for one period, and keeps it off while that doubles the traffic. Failed probes back off to one in 256 periods.

Four senders took 12.5 s for 60,000 spans before, and 3.0 s, the generator's own pace, after.

## A longer interval

At 10,000 spans/s, 70 ms instead of 50 gave 22.6 against 23.5 µs per span in the steady state, no gain over the whole run
(32,141 against 33,044 spans per CPU-second), and a p99 of 82 against 64 ms, in one run each. The interval stays at 50 ms.
