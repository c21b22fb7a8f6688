# An OTLP server on the framing libraries

## Problem

In the fleet shape, a kernel profile of 6cbe4fe gave 3.9 µs per span to gRPC, HTTP and the client sockets. grpc-go runs three goroutines
for a call, with contexts and timers. Both libraries read until a read fails, and a Go client's bandwidth PING cost one more write per call.

## Design

`internal/server/receiver` uses `Framer` and `hpack` of golang.org/x/net, `http.ReadRequest` and `crypto/tls`. A connection has a reader,
which submits each request to the open group without waiting, and a writer. The poller closes the group when the last reader of its
batch waits again. One read fills a shared buffer, and a short read is not repeated. Timeouts are checked twice a second, without timers.

The prototype parsed in the polling goroutine. That was not built: it needs a coroutine or a state machine per connection, and a pool of
its own for several cores and for large requests. A goroutine per connection gets both from the runtime, for two switches per request.

The last commit with grpc-go and net/http is 3a0f74a.

## Measurements

CPU µs per span of two collectors at 3,333 spans/s each, for 16 s before the first flush, with a commit every 50 ms and no TLS. Both versions
ran at the same time on a 2-core machine with a load average of 15 to 35, before the collectors shared one fdatasync. The parts are from
`perf record -e cpu-clock -g`.

| | grpc-go and net/http | This server |
|---|---|---|
| Server code | 1.82; 1.86 | 0.84; 0.83 |
| System calls on client sockets | 1.03; 0.84 | 0.53; 0.67 |
| Poller | 0.36; 0.35 | 0.26; 0.28 |
| Scheduler and monitor thread | 1.40; 1.33 | 1.27; 1.25 |
| **Together** | **4.61; 4.38** | **2.90; 3.03** |
| Stream and fdatasync | 1.59; 1.17 | 1.98; 1.71 |
| Whole process; a third run without `perf` | 11.04; 10.27; 10.44 | 10.00; 9.56; 9.79 |

The request path gained 1.4 to 1.7 µs, but the process only 0.65 to 1.0, because its streams cost more. Probably the starved old server
made fewer and larger commits. That was not confirmed.

With the shared log, the whole process gained more. These runs include what aligned batches gain. Each row is one run, side by side.

| CPU µs per span | grpc-go and net/http | This server |
|---|---|---|
| As above, with the data in memory | 10.66 | 9.03 |
| The same with TLS, under `perf` | 14.96 | 11.97 |
| 15 collectors at 50,000 spans/s on a busy 32-core machine, whole run, without PGO | 19.1 (p99 73 ms) | 16.0 (75 ms) |

Release 0.2.0 cost 18.5 in the last row.

## The commit interval

Batches begin at multiples of the interval on the wall clock, so that a node syncs its own record and its peer's together. Under load the
interval is halved or quartered, which keeps the nodes aligned. The default is 70 ms instead of the prototype's 80: a missing neighbor
costs up to 12 ms, timer slack 4, and a slow fdatasync 5.

| One run, side by side on 2 busy cores | 50 ms | 70 ms |
|---|---|---|
| CPU µs per span, on a disk | 10.26 | 9.24 |
| Acknowledgment p50, p99, ms | 28, 65 | 39, 91 |
| Requests per second of one client that waits for each reply | 99 | 100 |
| Its p50 with pauses of about 200 ms | 9 ms | 8 ms |

Such a client was alone on its collector, so the pacer dropped the delay. Among other traffic it gets one request per interval, 14 per second
instead of 20. A disk with a slow fdatasync was not measured.

## Load balancers

| Balancer | Documented idle timeout | Consequence |
|---|---|---|
| Envoy | 1 hour, also upstream | We closed idle HTTP connections after 5 minutes, which races with a request. Now after 65 |
| Google Cloud Application Load Balancer | 600 s toward backends, which must wait longer (from third parties' quotations of its manual) | The same |
| AWS Network Load Balancer | 350 s | None, because Go sends TCP keepalives after 15 s |
| Azure Load Balancer | Drops idle flows silently; the excerpt gave no value | The same |

No balancer was run, and the AWS Application Load Balancer's manual was not found.

An age limit had been [off by default](assumptions-protocols.md), because grpc-js lost 11 of 86 calls of 6 MB to a GOAWAY from a timer. Now the
GOAWAY precedes a response, when the client is not starting a call. With an age of 20 ms, grpc-js lost none of 90 such calls in series, and none of
90 from three concurrent senders. The default is 5 minutes, for HTTP too.
