# A collector on all its cores, and under overload

| Target | Before (378c6ed) | After (e9b7101) |
|---|---|---|
| 1M spans/s on 8 cores | 370,000 to 450,000 at best | **Missed narrowly:** 901,000, 947,000 and 998,000, on 6.4 to 6.6 cores and 3.8 GiB |
| A light collector costs no more, and stays under 200 MiB | | Met: 0.97 to 1.01 of the CPU time, and 128 MiB |
| 85% of the goodput at three times the capacity | 49,000 to 82,000 spans/s | **Missed:** 110,000 to 111,000, which is 71 to 82%, at 2.4 to 2.8 times the capacity |
| The same with 4,000 connections per transport | 18,000 to 28,000 | **Missed:** 60,000 to 66,000, which is 39 to 49% |
| No refusal while cores are idle | | Met in the model, and with one busy connection. **Not shown on 8 cores at 1M spans/s**, where up to 7% of the attempts failed, for reasons that were not separated |
| Request handling in 0.25 µs per span | | **Missed**, and unchanged |

**Not measured:** TLS, a real disk, more than a minute of traffic, 60 collectors on separate machines, and the gain of most changes by themselves.

## Method

`experiments/collector-throughput.sh` runs four clusters at once on a quiet 32-core AMD EPYC virtual machine. Each has one pinned collector, three workers, 1,400 rules, windows of 10 s,
data in memory, and one attempt per request. The versions alternated three times. A figure is the rate from second 30 to 60, when both passes of reduce run.
One run of the new version was sealed and checked: no violation in any case, with 55.8M spans on 8 cores. The new version also has the parallel reduce and the compressed streams.

The capacity of one core is extrapolated from 100,000 spans/s, which took 0.64 to 0.74 cores, so it is 135,000 to 156,000. The old version took 0.57 to 0.64. The overload is 380,000 spans/s.
On 8 cores the old version had 329,000, 34,000 and 50,000 in these runs. Probably its generator fell behind by more than the lateness, so the table has an earlier series with 10,000 requests in flight instead of 3,000.

## What limited a collector

The first cause was measured [earlier](limits-0.4.0.md). The others come from reading the code.

| Cause | Change |
|---|---|
| Requests were parsed under one mutex | A request that finds a parser running is queued. A further parser, with its own record, starts for each MiB in the queue |
| A connection's reader decompressed all its requests below 512 KiB | Beyond 512 KiB per 10 ms, they get goroutines |
| At most 512 requests awaited their commit, which at 83,000 spans/s allows a commit of 0.3 s. A batch read at most 4 MiB | Both are bytes per core |
| The governor raised GOMAXPROCS at 80% of CPU time per processor, which a process never reaches if its host takes half | It also counts the ready goroutines |
| A late reduce caused refusals, although it used one core | It does only while 80% of the cores are busy. Status says `behind` in either case |
| Each short wait of reduce excused four times as much delay, so 1,000 global rules were never shed | Only a wait of 1.5 s does |
| The open streams together held at most 2 GiB. At 1M spans/s the backlog is 2.2 GiB | The limit is per stream, and the active one changes when it leads by 512 MiB |
| A stream compresses small records within its commit | Above 150,000 spans/s each record is compressed by its own goroutine |

**One busy connection**, with gzip and 512 spans per request, was offered 350,000 spans/s on a busy machine, once each. Without the goroutines it admitted 287,000 and refused the rest. With them it admitted all.

**Why not a group for each core?** A record has its own dictionary. `BenchmarkRecord` gives these costs per span, so a commit is divided only when the queue shows that one core is too slow.

| Spans per record | 100 | 700 | 2,500 | 7,500 |
|---|---|---|---|---|
| Parse, encode and decode, ns | 2,320 | 1,810 | 1,640 | 1,520 |
| Bytes | 71 | 56 | 51 | 46 |

**Why not end a full stream?** That needs two metadata commits, and leaves a finalized stream whose backlog is copied after 90 s. The two standby streams exist already. They allow about 2M spans/s.
A collector never rotates to a peer that shares more failure domains with it, and so has only 2 GiB if it has one peer in another zone.

## Overload

The [rate limits](load-shedding.md) were caps, so the processor idled between two flushes. Now they are guarantees: a request beyond its sender's share is admitted if it has waited for under 60 ms and reduce does not need the cores.
In the model that alone raised the admitted share from 84–92% to 91–95%. The model's limit is 95%, because a refusal costs 5% of a request there.

A real refusal costs more. The decision now needs only the first 2 KiB, and the responses are encoded once. But the client has usually sent the body, which the kernel must still copy.
Shares of an overloaded core, on a machine whose host took a third of the time:

| Reading and framing | Writing responses | Finding the sender in gzip data | Accepting connections | Parsing, commits and reduce |
|---|---|---|---|---|
| About 18% | 8% | 5% | 5% | About 33% |

**What stands in the way** is one read, one write and one wakeup for each refusal, and clients that open a connection for each request that waits. For 85%, a refusal may cost 7% of a request.
Withholding HTTP/2's window until admission would save the copy, but costs each admitted request a round trip. It was not built.

| Tried | Result |
|---|---|
| Sending HTTP/2's refusals up to 0.5 s later, together with other output (76e370a) | Removed. Writing stayed at 8 to 9%, and a client with one call per connection needs more connections |
| Caching the sender of a connection that had only one | [Removed](bug-light-sender-behind-proxy.md), after the measurements above. It refused light senders behind a proxy |
| The queue's limit without a lower bound | It fell to 2 MiB/s, because each flush lengthens the queue. The light senders lost their guarantee. It is now at least 60% of the admitted rate |

## The limit of connections

At a quarter of the descriptors, a port left new connections in the kernel's queue. Now it asks the least recently used sixteenth to reconnect, and status reports that.
The first version also evicted connections in use, four times a second. With a client that wanted more than the limit of 5,000, goodput fell from 42,000–55,000 to 17,000–35,000 spans/s.
So those are evicted only after the new connection has waited for a second. The generators reached that limit in the final runs on 8 cores and with many connections.

## Light collectors and request handling

Simultaneous checked pairs of 2ccc1c4 and fec3a91, of 60 s, on a busy Xeon machine. CPU µs per span of the collectors, until the last seal:

| Workload | Before | After | Of that, receiving and gunzip |
|---|---|---|---|
| Fleet, three pairs | 16.9, 13.6, 14.2 | 16.8, 13.6, 13.8 | 1.7 |
| Capture | 12.2 | 13.1 | 1.1 |
| Tiny requests | 40.4 | 40.8 | 13.0 |
| Text | 303 | 307 | 24 |

The capture's 7% is one pair, and is unexplained. Its whole cluster's steady state was 2% cheaper.
The profile of tiny requests is flat: writing responses 10%, gunzip 9%, reading sockets 5%, HTTP/2's headers 5%, and `http.ReadRequest` 4%. Nothing in it was changed.

## Wrong guesses

- Refusing before the body was expected to make refusals cheap. Their cost is per request, not per byte.
- The first run on 8 cores admitted 60,000 spans/s. In `first, list = list[0], slices.Delete(list, 0, 1)`, Go calls the function before it reads the element, so open groups were lost. The existing unit test found it.
