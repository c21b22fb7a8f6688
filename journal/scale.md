# Scale

> Partly superseded: [finalization](stream-finalization.md) and [throttled reads](overload.md) handle failures under load, and the catalog [sorts by time](catalog.md).

## Questions that one machine cannot answer

On one 32-core machine the generator takes as much CPU time as the cluster, and all nodes share one disk with about
24 GB free. So it cannot show:

1. Whether throughput grows with machines up to 2M spans/s, and stays there for 15 minutes with the default lateness.
   That needs about 55 cores with the generators, and 200 GB of disk.
2. Whether 10M groups per minute keep up for 15 minutes with the default lateness (about 26 GB of disk).
3. Whether acknowledged spans survive the power loss or destruction of one machine while the rest go on.
4. Whether a cluster recovers after every collector's network has been saturated. Loopback has no such limit.

## Three attempts at 2M spans/s

**First: 20 collectors, collapsed within a minute.** One append was 200 ms late in the first second. As designed, the
hedge closed its stream. Once streams held a full backlog, a close copied about 500 MB to two workers, the peer did the
same after three unanswered polls, and each of the 16 workers read all of it again for its digests. Workers received
174 MB/s each, against 25 to 30 normally. That made more appends late. Waiting HTTP clients then opened connections
until the collectors could not open a segment. Changes:

- A hedge leaves the slow stream open, as a spare.
- All partitions fetch a closed stream's digests from one worker.
- A reachable owner gets 8 polls to close a stream by itself.
- Each client port gets at most a quarter of the file descriptors.

**Second: 20 collectors, steady for 4 minutes at 29 cores, then degraded and stayed so.** It began when machines of
another test left the network. The collectors' tunnels were near their capacity, every peer was slow, and so every
collector hedged at its rate limit (751 hedges in 4 minutes). One decide partition lagged, and each retry of reduce
asked for the newest releasing cut, which that partition never reached. The coordinator took the failing reduces for a
partition and closed the streams. A close that lost the race to its peer also printed advice to accept data loss. Changes:

- An append is slow relative to the collector's average (8 times, from 200 ms to 2.5 s).
- A retried reduce keeps its target, and an answer from a lagging worker is no reason to move streams.
- Loss is reported only after a compare-and-swap confirms that the stream is unchanged.

**Third: 32 collectors, 15 minutes, six faults, two hedges in all.** [The measurements](measurements-0.1.0.md#scale-and-sizing) have the figures. Two things changed
at once, the code and the number of collectors, so this does not show that the changes alone end the second failure.
Recovery from a saturated network with 20 collectors is untested. The run also showed that compaction repeated a
merge from a stale snapshot after its commits; it now waits for a fresh one.

The lateness was 5 minutes instead of 10, to shorten the run. The machines for all attempts, with the fault and
simulation runs beside them, took about 240 core-hours.

## The check of 10M groups per minute

The first check ended when the export of the large rule aborted after 6.96M rows. The query had outlived the 20 s for
which a replaced object is kept, which a simulated slow export confirmed. A running query now renews a pin of its
snapshot's revision on every worker. A longer delay would only have moved the limit, and pins by object name would have
grown with retention. A second check found the window list out of order: compaction skips objects of 32 MiB or more, so it
had merged the empty windows on both sides of them into one object. The list is now sorted, and the run was repeated.

## A saturated network

Four collectors at 120,000 spans/s had their links limited to 100 Mbit/s, about half of their traffic, for 60 s.
225,338 attempts failed. The lag rose from 40 to 78 cuts, and was back at 41 two minutes after the limit ended.
That answers the fourth question at this size only.

## A paused collector at high load

One of three collectors was paused for 10 s at 190,000 spans/s, with all nodes on 4 cores. The figures are of first attempts
at the two healthy collectors in the 15 s from the pause's start, one run each.

| Case | p99 | Refused | Timed out or reset |
|---|---|---|---|
| A pause of 20 s, so only the pause is measured | 0.32 s | 587, later | 516, later |
| Before batched reads | 10.1 s | 25,514 | 3,939 |
| With them | 9.5 s | 560 | 3,664 |
| The same on 8 cores | 5.5 s | 0 | 2,882 |
| On 4 cores, with connections closed near the limit | 6.3 s | 25,256 | 0 |
| Also adding processors when goroutines queue; beside the fault tests | 9.5 s | 27,964 | 3,667 |
| The same on a quiet machine, with 10 cores for the generator | 5.9 s | 30,184 | 0 |
| That on 8 cores | 2.7 s | 19,496 | 0 |

The pause is harmless, and its end is not. The resumed collector reads 12,000 requests at once, the same requests time
out and move to the next collector, 1 GB of streams is copied to the workers, and two flushes are overdue. Once replies were
slow, HTTP clients opened connections up to the limit and then kept them idle, so new ones waited until they timed out.
That is the probable cause of most timeouts, but one run still had them after the change. Adding processors gained
nothing, and was removed again.

**The target is missed here.** In the 8 s after the pause all 4 cores were busy, about half of the time in the kernel, mostly
on the first touch of new buffers and cache pages. A request is also refused only after it has been read. Not tried:
refusing by queueing delay before reading, and closing a stream without copying it. Both were tried later, and
together meet the target: [overload](overload.md), [finalization](stream-finalization.md).

## Cores

| Cores | Spans/s | Outcome |
|---|---|---|
| 4 | 290,000 | Sustained |
| 8 | 540,000; 680,000 | Sustained in 5.1 cores; 8,222 failed attempts in 6.9 |
| 16, data in memory | 940,000; 1,000,000 | Sustained in 9.6 cores; on another machine no failure, but a p99 of 3.0 s in 12.2 |
| 32, shared with the generator, data in memory | 1,200,000 | Sustained in 13.1 cores, beside 11.4 of the generator. The machine was 80% busy, with up to 64 runnable threads, and the host took up to 9% |
| The same, on another machine | 1,350,000 | Collapsed with 19 cores in use in all: p50 18 s, and 4.5M spans rejected after the shortened lateness. The results were right. The cause was not found |

A run with 600 collectors at 453,000 spans/s followed on that last machine, and failed too: its disk stopped answering
within the timeouts, the backlog grew until disk and memory were nearly full, and a worker's process ended, probably killed
for lack of memory. On a new machine at 401,000 spans/s it passed, with 86 MiB at the busiest collector and 708 ms after a
kill. Lowering the garbage allowance from 24 to 14 MiB gave the run in [the measurements](measurements-0.1.0.md#scale-and-sizing). The late error was kept whole in the
first of these two runs; in the second it fell outside the shortened lateness, and was rejected.

## Wrong guesses

- Merge was expected to be the bottleneck at 10M groups per minute. The three workers used 0.7 cores in all: groups are
  spread over every partition, and each row is handled twice.
- Closing a stream after a hedge looked cheap, because every earlier test had backlogs of a few megabytes.

## Left open

- The object catalog grows with retention ([catalog](catalog.md)). The design's manifests are not built.
- All collectors reduce at the same moment. With 600 on one machine, that is the likely cause of an acknowledgment p99 of 439 ms.
- A collector reduces on one core, and does not shed connections when it is hot.
- A partial query reads one page of every run of every open window. With the default lateness and three machines, a
  small rule took 1.1 to 1.3 s, and 0.4 s once those reads overlapped.
