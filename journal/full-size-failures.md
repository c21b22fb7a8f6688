# The brief's size with failures

Two runs of [the procedure](full-size-procedure.md), of 30 minutes and 3.6 billion spans each. Times are seconds. Each fault happened once per run, so it has one to three windows.

| Case | Release 0.4.0 | Target | Run 1 (0314749) | Run 2 (c9d2980) |
|---|---|---|---|---|
| Cut until the last merge, medians of periods without a fault | 8.9 | 3 | 3.8–4.5 | **2.6–3.7: missed in some** |
| Settled, without a fault | 18 | 15 | 14.9–18.5 | **14.0–15.8: missed in some** |
| Settled with 10M groups per minute | 30 | 15 for other rules | 16.8–20.2 | **15.4–19.6: missed** |
| A worker is killed: pause; settled | 53; 99 | 10; 30 | 7.7; 15.4 | 1.0; 15.3 |
| A worker's machine is destroyed: pause; settled | | 10; 30 | **10.7**; 20.3 | 1.5; 16.9 |
| A worker returns: pause | 54 | 2 | 0.8 | 0.3 |
| 20 collectors are killed: settled | | | 15.8 | 20.2 |
| A zone with the coordinator is cut off for 3 minutes, and returns: settled | Never | 45 | 27.4 | 15.2 |
| A worker has a third of its CPU time: settled | It sets the pace | 5 later | **60.9** | 16.4 |
| A collector has: settled | | 5 later | | 14.5 |
| Acknowledgment p99: usually; worst 10 s of a fault | 0.34 | 0.5; 1 | 0.34; **2.7** | 0.31–0.46; **1.8** (zone), **1.01** (20 collectors) |
| Alert queries per second on 8 cores; p99 | 1.2 | 1,000; 0.1 | **460–630; 1.4** | 1,000 from 20 s after a cold start; **0.08–0.28** |
| CPU µs per span; bytes between zones | 20.4; about 190 | 10.2; 120 | **16.6** | **15.4–16.1; 143** |

**Not measured:** how soon the large rule itself can be read, adding or draining a worker, overloaded workers and a doubled rate at this size, remote write, and a large catalog.
**Later commits** removed the huge pages of the heap (3 to 5% of CPU time), made a slow worker's move depend on the others' headroom, and added probes to the long commit interval. They have not run at this size.

A pause is the longest gap between two flushes' evaluations, less the flush interval. It hides the part of a failover that ends before the next flush: in run 2 the killed worker's partition served after 3 s, and the destroyed one's after 8.
The runs had different machines. Hosts took up to 55% of a machine's time in run 1, and less in run 2, so part of each difference is theirs. Above all, the slow worker's machine lost 45% in run 1 and 3% in run 2,
so run 2 does not show that the case of run 1 is fixed. Likewise release 0.4.0's cost is from other machines, and without alerts.

**Checks.** Run 1: no violation in the audits of all windows, 14,051 rows of 37 rule versions, 7,973 of up to 9,843,114 groups per window, and 301 error traces with the late error's. Run 2: no violation in 3,600,000,064 spans, 14,069 rows of 37 rule versions, 7,970 of up to 9,854,860 groups, and 301 error traces. Every span was acknowledged in both runs.

## The questions

Written before the runs. One 32-core machine carries a quarter of the collectors, and a tenth of a partition's open spans.

1. With heartbeats, following, one reducer assignment and the flow-control window, do 600 collectors at 2M spans/s keep settling through a killed worker, 20 killed collectors and a lost zone, with exact results?
   Eight partitions of 42M spans must load at once over a network, which only separate machines show.
2. What does a flush wait for now, and what do alert queries cost at that size?

The smallest cluster that answers them is that of [release 0.4.0](full-size-0.4.0.md), with two more generators and a query node: 51 machines with 276 cores.

## Where the time goes in run 2

| | No fault | 10M groups | Worker killed | Zone cut off | Slow worker |
|---|---|---|---|---|---|
| Acknowledged spans/s | 2000169 | 1999601 | 2000181 | 2000736 | 1999919 |
| Failed attempts/s | 0 | 0 | 0 | 871 | 0 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.15; 0.37; 0.46, 0.46 | 0.16; 0.46; 0.74, 0.77 | 0.14; 0.33; 0.36, 0.36 | 0.16; 0.43; 1.80, 1.82 | 0.14; 0.32; 0.34, 0.34 |
| Settled, s: median; worst | 15.8; 15.8 | 16.4; 19.6 | 15.3; 15.3 | 14.9; 15.2 | 16.4; 16.4 |
| Longest gap in evaluation beyond the flush interval, s | 0.5 | 0.7 | 1.0 | 5.5 | 0.3 |
| Cut until decide, s: half / 90% / all; worst | 0.3 / 0.4 / 0.5; 0.9 | 0.3 / 0.4 / 0.5; 1.1 | 0.2 / 0.4 / 0.5; 1.6 | 0.3 / 0.4 / 0.5; 4.8 | 0.2 / 0.4 / 0.4; 0.6 |
| Cut until reduce, s: half / 90% / all; worst | 1.4 / 1.8 / 3.0; 3.4 | 1.6 / 2.2 / 3.4; 6.2 | 1.4 / 1.8 / 2.3; 4.2 | 1.9 / 2.4 / 2.8; 10.2 | 1.3 / 1.7 / 2.2; 3.9 |
| Cut until merge, s: half / 90% / all; worst | 3.3 / 3.5 / 3.7; 4.4 | 4.4 / 4.6 / 4.7; 8.3 | 2.6 / 2.9 / 3.2; 5.4 | 3.3 / 3.5 / 3.6; 11.3 | 2.6 / 2.8 / 2.9; 6.1 |
| Cut until store, s: half / 90% / all; worst | 4.0 / 4.4 / 4.8; 5.0 | 4.5 / 4.7 / 5.5; 8.2 | 3.3 / 3.8 / 4.2; 6.7 | 3.9 / 4.3 / 4.5; 14.2 | 3.3 / 3.5 / 3.7; 7.4 |
| Last in merge: flushes, and the host's share of that machine | worker-3 5, 8%; worker-14 2, 29%; worker-19 2, 19% | worker-3 10, 14%; worker-1 4, 9%; worker-0 2, 8% | worker-3 4, 12%; worker-10 3, 4%; worker-17 1, 7% | worker-0 6, 1%; worker-11 4, 6%; worker-17 4, 1% | worker-0 5, 3%; worker-4 2, 3%; worker-9 2, 6% |
| Time of decide: active; of that | 10%; fetching 72%, copying 18%, disk 6%, etcd 3%, computing 2% | 11%; fetching 78%, copying 13%, disk 4%, etcd 3%, computing 2% | 8%; fetching 63%, copying 20%, computing 7%, disk 7%, etcd 3% | 13%; fetching 59%, copying 17%, computing 15%, disk 5%, etcd 3% | 9%; fetching 61%, copying 23%, disk 7%, computing 6%, etcd 3% |
| Time of reduce: active; of that | 14%; computing 61%, fetching 32%, copying 5%, etcd 2% | 16%; computing 67%, fetching 24%, copying 6%, etcd 2% | 14%; computing 57%, fetching 36%, copying 5%, etcd 1% | 20%; computing 61%, fetching 32%, copying 5%, etcd 2% | 12%; computing 59%, fetching 32%, copying 7%, etcd 1% |
| Time of merge: active; of that | 11%; fetching 61%, computing 29%, etcd 6%, copying 3% | 16%; computing 48%, fetching 37%, copying 9%, etcd 4%, disk 3% | 11%; fetching 58%, computing 32%, etcd 5%, copying 4%, disk 1% | 9%; fetching 43%, computing 41%, etcd 9%, copying 6%, disk 2% | 14%; fetching 60%, computing 31%, etcd 5%, copying 3% |
| Time of store: active; of that | 18%; computing 49%, fetching 40%, copying 7%, disk 3%, etcd 1% | 17%; computing 53%, fetching 35%, copying 7%, disk 3%, etcd 2% | 17%; computing 51%, fetching 38%, copying 7%, disk 3%, etcd 2% | 15%; computing 60%, fetching 26%, copying 8%, disk 3%, etcd 3% | 19%; computing 46%, fetching 44%, copying 6%, disk 3%, etcd 1% |
| Cores of collector machines | idle 58%, spanfold 21%, other 11%, steal 9% | idle 57%, spanfold 23%, other 11%, steal 9% | idle 59%, spanfold 21%, other 11%, steal 8% | idle 65%, spanfold 20%, other 9%, steal 6% | idle 63%, spanfold 19%, other 11%, steal 6% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 77.6, 0.16; 311; 20848 | 79.7, 0.19; 370; 20865 | 68.2, 0.14; 311; 21113 | 79.3, 0.20; 304; 22774 | 78.4, 0.17; 309; 21407 |
| Cores of worker machines | idle 80%, spanfold 9%, other 6%, steal 4% | idle 78%, spanfold 11%, other 7%, steal 3% | idle 81%, spanfold 10%, other 6%, steal 3% | idle 81%, spanfold 11%, other 6%, steal 2% | idle 80%, spanfold 11%, other 6%, steal 2% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 56.5, 3.17; 125; 26569 | 43.4, 2.54; 170; 26851 | 61.0, 4.89; 143; 25181 | 86.2, 6.47; 202; 27579 | 75.9, 6.17; 193; 25589 |
| Cores of meta machines | idle 86%, spanfold 6%, other 6%, steal 2% | idle 85%, spanfold 6%, other 6%, steal 3% | idle 87%, spanfold 6%, other 5%, steal 1% | idle 87%, spanfold 6%, other 5%, steal 2% | idle 85%, other 6%, spanfold 6%, steal 3% |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 0.6, 0.31; 14; 929 | 0.6, 0.32; 16; 929 | 0.6, 0.30; 15; 929 | 0.6, 0.34; 13; 623 | 0.6, 0.29; 13; 929 |
| CPU µs per span | 16.1: collector 12.5, worker 3.3, meta 0.4 | 17.9: collector 13.4, worker 4.1, meta 0.4 | 16.3: collector 12.4, worker 3.5, meta 0.4 | 16.4: collector 12.0, worker 4.1, meta 0.4 | 16.0: collector 11.6, worker 4.0, meta 0.3 |
| Bytes per span within zones; between zones | 61; 143: append_stream 66, put_object 61, read_object 11, get_digests 5 | 85; 171: put_object 84, append_stream 65, read_object 16, get_digests 5 | 64; 150: append_stream 66, put_object 64, read_object 13, get_digests 5 | 85; 154: put_object 73, append_stream 64, read_object 15 | 69; 168: put_object 76, append_stream 65, read_object 20, get_digests 5 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | worker: 93, 0.0; 13, 122, 267 | worker: 93, 0.0; 16, 200, 598 | worker: 93, 0.0; 14, 174, 190 | worker: 93, 0.0; 14, 192, 1261 | worker: 93, 0.0; 13, 125, 190 |

**The limit** for the last merge is [about 1.3 s](full-size-0.4.0.md#phases-of-one-flush). The run took 2 to 3 times that, and release 0.4.0 took 7 times.

- Up to 90% of the collectors, a flush mostly computes: 40 collectors reduce at once on 8 cores, for about 1.1 s.
- The tail from 90% to the last collector is 0.4 to 1.2 s, and merge ends 0.6 to 0.7 s after that. It still spends 60% of its active time fetching 600 outputs. Combiners would shorten both.
- The last merges were mostly those of workers that also answered alerts (3, 0), had two partitions, or lost over 15% to their host.
- The first period without a fault follows the large rule, whose windows were still unsealed. It is the slowest one.
- Settling adds about 11 s to the flush: a window waits for its clients' export delay, and then for the next cut.

## What run 1 showed, and what changed

| Finding | Change |
|---|---|
| Each flush waited 1.3 s for a hold to end | [A cut whose hold ends before the flush](flush-delay.md) |
| A failover read 740 MB of log, in 5 to 12 s | [Serving before the older windows are read](decide-load.md): 140 to 200 MB, in 2 to 4 s |
| A slow worker was found after 38 s, and delayed everyone as a holder of objects | [Detection after one flush](planned-moves.md), and [hedged calls](slow-holders.md) |
| The query node used 1 of 8 cores, because requests held their slots while they waited | [No slot during a wait](row-cache.md) |
| Status listed 211 problems for one zone | A shared problem is listed once |

## Open

- Run 2 moved the partitions of two workers that were not slowed on purpose, at minutes 12 and 19. Both answered alerts. The moves caused no pause, but each left a worker with two partitions for 10 minutes.
- When the zone was cut off, acknowledgments at the remaining collectors took up to 1.8 s for one period of 10 s. Their peers in that zone fail at the same moment as the clients move and reconnect. Which of the two matters was not measured.
- A cold query node refused three quarters of 1,000 queries per second for its first 10 s.
- Generators fell behind by up to 17 s: one in run 1, on a machine that lost half of its time, and two in the first minute of run 2.

## Wrong guesses

- Stopping a worker for two thirds of the time was expected to leave it a core. On a contended host it used 0.2 while saturated. The same setting on one machine did not reproduce the problem.
- The zone's loss was expected to be the hard case. It met its target in the first run, and one slow worker did not.
