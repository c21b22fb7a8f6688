# Reading requests in batches

> Superseded in part: [our own server](unary-server.md) has replaced those of grpc-go and net/http.

> Partly superseded: [overload](overload.md) throttles the reads, and drops the delay for clients that wait for each response.

## Problem

A profile with kernel stacks at 55,000 spans/s gave 4.9 of 14.3 µs per span to receiving: gRPC 2.1, net/http 1.0, the
scheduler 0.8, Go's monitor thread 0.6, and the wait for the commit and garbage collection 0.4. A gRPC request cost
110 µs in user space alone. Each request woke a thread, and then waited up to 40 ms for its group commit.

The guess was that cold caches explained most of that, and that running 30 requests back to back would save 3.2 µs.
**It saved about a fifth of that.** The libraries' cost is mostly per-connection state and allocation, which are cold in a
batch too.

## Design

`internal/node/batchpoll` takes the OTLP sockets out of Go's poller, and polls its own epoll instance once per interval.
The request waits in the socket buffer instead of in the commit queue, so latency stays about the same. The gRPC and HTTP
libraries run unchanged above it. Ingest then writes the batch as one record, with one fsync.

## Measurements

CPU µs per span of the whole cluster in the steady state, one run of 75 or 80 s each. The rows of one column ran side by
side on one 32-core virtual machine. Columns are from different runs or machines, so compare only within a column.

| Each row adds to the previous one | 180,000 spans/s | 10,000 | 180,000 | 10,000 | 6,000 requests of 1 span |
|---|---|---|---|---|---|
| Commit interval of 40 ms (5c96680) | 16.98 | 47.5 | 11.59 | 23.4 | 134.8 |
| Reads every 36 ms instead | 16.34 | 44.7 | | | |
| One record per batch, compressed as one block | 16.44 | 43.6 | | | |
| S2 for new trace blocks; prefetched identity slots; 128 gRPC workers | 15.47 | 40.5 | | | |
| Records in chunks of 96 KiB; no timer at the end of a batch; fewer samples by the governor | | | 11.25 | | |
| Profile-guided optimization | | | 10.69 | 21.1 | 107.4 |

In the third column the headline went from 74,615 to 80,447 and 83,107 spans per CPU-second. The kernel profile separates
the fourth row: store fell from 1.18 to 0.57 µs, and decide from 0.66 to 0.49. The fifth row's parts were not separated.

- **One block per batch was a loss.** S2 was no faster on 2 MB than on 29 KB, because its time follows the number of
  matches. The second scan rose from 0.80 to 1.16 µs, because the block no longer fit the cache. Chunks keep what
  grouping gains for small requests.
- **S2 for new blocks** had been [rejected](runtime-cost.md) as moving work past the end of a benchmark. That was wrong:
  compaction recompresses these blocks in either case, so one zstd pass is saved. Recent blocks are about a quarter larger.
- **Sampling less often** made the governor late to add a processor, and p99 at 10,000 spans/s rose from 71 to 92 ms.
  Reduce now yields after each chunk while there is one processor.
- The interval is now 50 ms, and shrinks to a third as a batch reaches 768 KiB. Counting connections instead of bytes
  missed a client that multiplexes all its requests.

## Tried and not kept

| Change | Result |
|---|---|
| Transparent huge pages for the heap | 15.16 against 15.72 µs. It is a setting of the host, and Go has no interface for it |
| [Other codecs](log-cost.md#the-codec) | None is better |

## What is left

Kernel profile at 180,000 spans/s, at the fourth row above. That machine was about 45% slower than the other.

| Step | Roofline, µs | Measured | Why it stays |
|---|---|---|---|
| Receive | 0.8 | 3.6 | 1.1 is the kernel's TCP, 0.7 gunzip, and 1.8 the two libraries. An own gRPC server might save 1, and is excluded by the rule to use well-kept libraries |
| Validate and keep rules | 0.4 | 0.8 | |
| Log | 0.9 | 2.3 | S2 is 1.0 |
| Decide, with digests | 0.2 | 0.6 | |
| Read and scan again | 1.1 | 1.4 | Before chunks |
| Rules | 0.7 | 2.2 | [A flat profile](rule-index.md) |
| Residuals and merge | 0.3 | 1.4 | Seven rows per span, each a cache miss |
| Store, with object writes | 0.6 | 2.0 | 0.7 is the kernel allocating cache pages |
| Scheduler, garbage collector, etcd, calls | 0 | 1.6 | |

Not tried: direct I/O for objects (at most 0.7 µs, but store would then read its input from the disk), and reducing the
records of a flush in order of service, for locality (perhaps 0.8 µs, but it needs random access to compressed chunks).
