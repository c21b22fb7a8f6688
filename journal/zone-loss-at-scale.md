# The loss of a zone with 3,000 collectors

| Target | Result |
|---|---|
| Settled within 60 s during the loss | **Missed** in the second run on real machines: 64 s, from 95. The changes under "What the second run showed" came after it, and are not measured at its load |
| Acknowledgment p99 under 2 s | Met over the whole loss: 0.77 s, from 1.67. **Missed** in its worst 10 s: 2.3 s, from 11.8 |
| Cut until the last merge in 6 s | Met without a fault: 4.5 s. **Missed** during the loss: 18 s |
| No collector reads all node or stream records | Met, except at a stop without a combiner that answers, and for a data directory with files that lacks its record |
| A loss takes a few transactions | About 860 in its first 30 s with 3,000 simulated collectors, flushes included, for 9,000 closes and registrations. Disk epochs add 3,000 |
| etcd's bytes do not grow with collectors times workers | **Missed.** Every worker still follows every stream's record. Only the constant is smaller |
| 45 s with simulated workers that are a fifth busy | **Missed:** 47, 48, 56.5 and 73 s in four seeds |
| The first two with 12M spans/s | **Missed:** 70.5 s, and 5.5 s in the worst 10 s. The p99 over the whole loss was 1.6 s. See [the third run](#the-third-run-12m-spanss) |

The first two real runs had 3,000 collectors, 120 to 123 workers with 2 cores, and 3M spans/s. There was one of each: before these changes, and after nearly all of the first table and [the coordinator's claim](coordinator-claim.md).
So they do not separate the changes. The figures for single changes are from benchmarks and the simulator.

## Where the first 55 s went

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| One tick chose a reducer for each lost stream among all nodes, and searched the unreachable ones for each | 15 s of the coordinator's profile. The other workers then replaced it | The replicas are tried first, and the candidates are listed once | 30 s to 59 ms in `BenchmarkLargeTick` |
| Each collector read all nodes to find a peer, and the coordinator's record for each close and registration | Thousands of timeouts of etcd | Polls offer peers, and carry the record to close. The floor has a small key | 62 to 9 kB of added reads per collector, with only 72 of them |
| One commit for each close and new standby, and one output per flush of each finalized stream | | A combiner joins those transactions, and combines those flushes | 6.5 added commits per collector to none |
| The coordinator's record had 0.6 to 0.9 MB while streams were behind, of the 1.5 MB that etcd accepts | The benchmark's worst case | Its maps by stream are packed | 858 to 195 kB, and 35 to 9 ms to decode |
| The first standby could be in the lost zone too | Acknowledgments took 12 s | A hedge prefers another zone | Not separated |
| Each change of the layout was over 40 kB of JSON for every node | Polls were 18 to 63 bytes per span | It is compressed | Not measured |
| A failed call moved to the next member of etcd, also to the lost one | Dial timeouts for the whole loss | A member without a connection is avoided for a minute | Not measured |
| A relay's timeout made every collector or partition call directly | 2,500 connections per worker | The relay is asked again | Not measured |

Each partition also read all live records to load, and each new collector the whole catalog to check its empty directory. Neither does now.

**Peers.** The former ring gave a node any number of active replicas. Consistent hashing with a bound on the load gives at most 4 of 3,000, takes 17 ms per tick, and changes few offers when a node fails.
Keeping each collector's present peers was rejected: the first nodes of a starting cluster would keep all replicas.

**Batches.** A joined transaction that conflicts is halved. Its callers cannot tell a conflict from a repeated request that was applied, so they never delete their objects after one.

**Stopping.** A collector may delete its record only while another remains. Each compared a random one, which was usually stopping too. All now compare the first by ID, and a worker lists their streams.
That it caused the 12 of 1,440 that stayed registered is not established. With 66 simulated and 69 real collectors that stop at once, none stays, but the former code also passed that simulation.

## What the second run showed

| Finding | Change |
|---|---|
| The coordinator's machine was saturated by 3,100 polls and 6,200 heartbeats per second, and a first tick's handshakes | From 768 nodes on, workers relay both. It makes two calls per worker and tick. A collector whose relay is lost with it is found dead about 1 s later |
| etcd was unavailable for 9 s from the removal of the lost voter on | That removal waits 30 s for a silent host. etcd holds its transport's lock while it waits for a write to the removed member, which blocks for up to 5 s once the socket is full. **This is read from its source, and was not reproduced** |
| Hedges leave records on all of a collector's streams, and reduce fetched their verdicts in turn | It fetches them at once |
| One worker was last in every flush. It had taken over the partition of a large quantile, and spent half of its CPU time reading that for queries | None here |

A first relay replaced itself after 5 silent ticks, so a collector that needs 4.5 s per answer lost half of them. Only failing heartbeats now change the relay.
Sending heartbeats only while a poll is overdue was not built: it leaves the polls and their handshakes on the coordinator.

## The third run: 12M spans/s

This was one run of commit e7704636, with 144 workers, and 3,000 collectors on 66 machines with 8 cores. The second of three zones, with the coordinator, was cut off for 180 s.
**Nothing was changed after it, and it was not repeated.** A further run at this size was not available, so no option below is measured.

Times are seconds after the cut-off, to within 1 s. The window that settled last had ended 1 s before it, and needed the next flush's cut, at 13 s.

| Phase | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| A new coordinator has moved the 48 partitions | 5 | 5 | 6 | Four workers were found dead 1.5 s later |
| They have loaded | 8 | 9 | 12 | One of those four moves, to a worker with a slow CPU |
| Decide has finished the cut | 28 | 29 | 34 | All waited from 12 to 27 s for one overloaded collector machine. The last was that same worker: it had two partitions, a probe of 1.5 times the median's, and 0.4 of 3 cores idle |
| Reduce has evaluated it | 39 | 45 | 68 | A slower, saturated machine, whose collector also had a lost owner's stream |
| Merge has committed it | | | 69 | It waited for that stream |

So the failover took 12 s, decide's wait 16 s, its last worker 6 s, the backlog of 90% of the streams 11 s, and the last stream 23 s.

**Decide's wait.** Of 149 warnings that no node serves a stream, 147 were timeouts of calls to one live machine, and 121 to one of its collectors. The streams' other replicas were in the lost zone, so there was no backup call.
Before the loss, that machine's host took 2 to 3 of its 8 cores. From 9 to 19 s it had 0.4 idle. At least two of its collectors were silent for long enough that their peers closed their streams.

**The retries overloaded one zone.** The generator times out after 10 s, and retries at the next collector, which for every lost collector is in the third zone.
From 9 to 19 s that zone's machines appended 2.0 times their usual bytes and had 1.3 idle cores. The first zone's appended 1.55 times, and had 2.5.

**The last stream.** Its reducer's machine needed 2.7 cores before the loss, where the median needed 2.1 for the same bytes. From 29 to 99 s it had 0.3 to 0.6 idle cores.
From 49 to 99 s, its 45 collectors' reducers computed for 30 to 46 s per second, which includes their wait for a core, and fetched for 1 to 4 s. Eight of the 44 remaining machines had under one idle core, and the median had 2.2.
In 17 of the loss's 18 flushes, the last reducer was on one of four of those. A slow reducer loses a stream 8 s after most other streams are current, so not before about 47 s. Such moves are not logged, so it is unknown whether this stream moved.

**Acknowledgments.** The loss itself cost little: 1,060 appends were hedged within 2 s, and the median generator's p99 was 0.6 s until 9 s. It was 4.2 and 5.5 s in the next two intervals of 10 s, and 1.0 to 1.7 s in the following minute.
Those two intervals had the retries. Of 1,032 hedges from 11 to 19 s, 715 were for a peer in the third zone.
The generators may have added to it. Their sockets rose from 8,900 to 23,400 each, and the last error of 28 of the 30 was "too many open files".

| Option | What it could gain | Why it was not built |
|---|---|---|
| Count a reducer's lag while most streams are behind, and move its streams sooner | Part of the 23 s | The candidates are ranked by their streams, not by their machines' idle cores. A wrong move repeats a flush while CPU time is scarce, and [the present limits](reducer-assignment.md) would need a new run |
| Let an overloaded collector serve digests before it admits requests | Part of the 16 s | That collector has no profile, so it is unknown what used its time. The direct calls of 144 partitions, with a new TLS handshake after each timeout, may have added to it |
| Start no merge of blocks on a worker that loads a partition | 8 to 9 s of CPU time on 3 of the 6 such workers with a profile | Those merges were already running in the loads' first second, and the three had loaded by 9 s |
| Spread the generator's retries over all zones | A smaller burst | It changes the test, and real clients may also retry in one zone |

**Wrong guess:** that the warnings were timeouts of calls to dead nodes. Those failed at once. Three workers and two collectors did time out on the lost member of etcd, but the workers only until 5 s.

## Waiting calls

The worker of [the overload](bug-closed-streams-overload.md) had 3 GB in byte slices, and 4,000 calls that waited for a lock. Request buffers came from one pool, so a call of 40 bytes could hold that of an object. They now have size classes.
A call for digests leaves the queue when its caller times out, and returns a prefix after half of that time. Other handlers wait under timeouts of their own. The transport has no limit on their number, and does not cancel them.

In the simulation of that incident, 90 s of backlog take about 4.7 minutes to become current, with no move. The former code was as slow in the first 2.5.
Both restarted replicas copy each stream, so 9 times the usual bytes are written. The peer [now waits for the owner](mass-restart.md).

## What remains

- Following the metadata took 14% of a worker's CPU time with 1,500 collectors, and about 30% with 3,000. Three scans and a sort per snapshot are gone or rarer, and disk epochs are no longer watched. The rest needs one record per group of streams.
- With busy workers, the three that take a second partition stay saturated for a minute, and remain combiners while others idle. [An error of the cost model](slow-workers.md#the-zones-loss-takes-45-s) is part of that, and is not corrected.
- After a zone's return, the other collectors get a peer in it only at their next review, within 10 minutes.

**Wrong guess:** that etcd's load made up the first 20 s. The largest part was a loop in the coordinator, which the simulator hides because it charges no time for computing.
