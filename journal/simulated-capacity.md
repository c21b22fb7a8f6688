# Finite CPU time and bandwidth in the simulator

| Scenario | Target | Release 0.4.0, one seed | Now |
|---|---|---|---|
| The workers get 150% of their capacity for 2 minutes, then 60% | Current within 4 minutes; no move | **Settled 345 s and rising; 8 moves** | Met: settled 20–26 s, store 54–60 s, no move (4 seeds of each variant) |
| The same, and each worker pauses for 10 s | The same | **345 s; 13 moves** | Met |
| The same, from a fifth of the earlier rate | The same | **345 s; 9 moves** | Met |
| A zone with the coordinator is cut off for 3 minutes; 60 collectors, 9 workers | Settled 45 s throughout | **93 s, then 154 s and rising** | Met: 30.5 s, and 17.5 s after the return (one seed) |
| The same with 600 collectors and 24 workers | The same | Not measured | Met: 33.5 s and 17.5 s (one seed, before the last fix below). **Needless moves** |
| One of 24 collectors has a third of its CPU time | Settled 5 s later at most | 4 s later | Met: settled 14–14.5 s (4 seeds). With 600 collectors 0.5 s later |
| One of 6 workers has a third | The same | 6.5 s later; it keeps its partition | **Missed in some seeds**: settled 16.5–21.5 s against about 15, until the move (12 seeds) |
| Three times the nodes and traffic | Three times the calls and bytes | See below | **Missed** for six counts, which are expected failures |

## The problem

Computing and sending took no simulated time, so no seed could show the failure of [the full-size run](full-size-0.4.0.md): slowness moved partitions, and their loads caused more slowness.

## Options

- **Cost hooks in the product.** They would be exact about what costs time, but must be kept current, and cannot be ported to an old release. Not built.
- **Measured CPU time of each coroutine.** A seed would no longer reproduce a run. Not built.
- **Charges at the simulator's boundaries (chosen).** A message costs 15 µs at each end, and a copied byte 2 ns. A byte of a response, or of a read from disk outside a handler, costs 30 ns more.
  One rate fits because the measured ones are close: 25–30 ns per byte of decide's log, about 50 of digests and about 45 of outputs. The clients charge 8 µs per span for ingest.

Cores and network interfaces are processor-sharing queues, and a woken goroutine first waits for the 10 ms time slices of the others. Only a process with a `Host` is charged: the fingerprints of 40 older seeds did not change.
Each byte of a stream, object, digest or verdict counts 600 to 2,500 times, so that a few hundred spans per second stand for 83,000 per worker. A scenario measures its own demand, and sets the capacities from that:
20% of a worker's 3 cores, 25% of a collector's core and 5% of the bandwidth are in use. Without fitting, a worker needs 0.16–0.45 cores, where the reference cluster's used 0.33.

Not modeled: memory, disk bandwidth, etcd's CPU time, contention for a `sync.Mutex`, and work that reads no bytes. The product's thresholds in bytes are not scaled, except for `--max-close-bytes`. The window is 10 s, and the lateness 2 minutes.

## Release 0.4.0

The simulator and the scenarios were copied into an export of commit 10e299f. Its calls keep their timeout on the whole duration. In all three variants of the overload, no window settles from about 15 s into the peak.
Three or four partitions move during it and more afterward. Five minutes after the traffic has ended, windows are still unsealed. The real processes needed pauses to fail reliably; the simulated ones do not.

## What it found in the new design

| Finding | Rate | Fix |
|---|---|---|
| Partitions catch up unevenly, so a planned move started during the recovery. The follower's load was a second overload: settled 81 s after 4 minutes | 1 of 2 runs | No lag counts for 2 minutes after an overload |
| The faster detector of slow workers also fired at the start of an overload, twice per run: settled 185–325 s | 4 of 4 | No lag counts unless the median partition is idle at 60% of the last 60 ticks, and at half of the last 10 |
| With those two fixes, one late flush of a worker that was 60% busy started a move, and its follower was found slow next | 2 of 12 | A lag must also exceed the median's busy ticks, and a following worker is exempt |
| The target of a move was found slow because it now had two partitions, and then the next target | 1 of 4 with a slow worker | The allowed lag grows with the owner's partitions; then 0 of 12 |

**Not fixed.** With 600 collectors, one healthy worker is found slow in the first minute with finite capacity, and its partition moves. During the zone's loss 11 partitions move instead of 8. Results stay on time.
The four groups give four workers twice the others' demand there, and with evenly spread groups that minute had no move. But the worker that was found slow is not one of the four, so the cause is not established.
A [CPU probe](slow-workers.md) has since replaced that detector.

The first two fixes were measured only together, as were the two of the third row. The cost: a slow worker keeps its partition while the others are busy for over 40% of the time, when they could hardly take it.

## Growth

Counts of one minute with 12 collectors and 6 workers, and with 36 and 18. Linear growth is 3, and quadratic growth 9. The test fails above 4.5, a limit chosen after seeing these figures.

| Count | 0.4.0 | Now | Cause |
|---|---|---|---|
| Calls of appends, polls, heartbeats, puts and etcd | 2.6–3.0 | 2.6–3.1 | |
| Bytes of appends and commits; those that a doubled rate adds to digests, verdicts and puts | 2.5–4.0 | 2.4–4.4 | |
| Bytes of polls | **5.4** | 3.0 | |
| Calls for digests and for verdicts | **9** | **9** | Each collector and partition |
| Reads of objects: calls; added bytes | **6.9; 8.6** | **7.0; 9.0** | Each partition reads its section of each output, and fewer reads are local |
| Bytes read from etcd | **7.7**, to 114 MB | **7.5**, to 40 MB | Each worker's maintenance pass reads all records and the catalog |
| Bytes of watches | None | **6.6**, to 15 MB | Each worker receives each collector's commits |

From 200 to 600 collectors the same counts exceed the limit. At 600, etcd sends 251 MB per minute for reads and 140 MB for watches.
The bytes that a doubled rate adds to puts vary between 3.7 and 4.4 from one commit to the next, and so are near the limit.

## Wrong guesses

- The first livelock of the new design was the model's. Object calls timed out, because the product extends their timeouts by the unscaled size. The handler's copying now counts as progress, and writes to disk are charged in the background.
- With a quantile rule and 40 groups, 64% of the demand did not depend on the rate, because the scale also multiplies each collector's residuals. The scenarios now have four groups.
- "Current" first meant settled within 20 s also for the overload. Workers with one core that is 60% busy take 17–20 s before any overload, so that scenario allows 30 s. Stored traces must be within 75 s.
- A seed gave three different runs. Garbage collection and hash seeds were suspected, but the cause was the number of digits of the real process ID in each poll's answer. Simulated nodes no longer report it.
