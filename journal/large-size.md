# The large size

**The large size ran once, with exact results. It missed nearly every target for delay.** 3,000 collectors acknowledged 12M spans/s for 20 minutes, through a zone's loss and return.
The cluster kept pace only while no machine was much slower than the others. It needed an operator three times. Times are seconds.

| Case | Target | Result |
|---|---|---|
| Checked results | | Met: no violation in 14.4 billion spans |
| Bytes per span between zones | 120 | Met without a fault: 107–119. 187 with the large rule, while copies of the preloaded archive were still made |
| 1,000 alert queries per second on 8 cores; p99 | 0.1 | Met while results were current: 0.07–0.08. **Missed** otherwise: 4 to 16% failed, mostly as stalled |
| Cut until the last merge | 6 | **7–14**, in the only 40 s without a fault or a backlog. 4.5 with a quarter of the traffic |
| Settled, without a fault | 20 | **20.3**, for that one window. Before the fix below, **up to 89** |
| Settled with 29M groups per minute, other rules | 20 | **Up to 99** |
| A worker has a third of its CPU time | 5 later | **40.** Its partition moved after 19 s, but another worker then lost half of its CPU time to its host |
| A zone is cut off for 3 minutes, and returns | 60 | **162, and 183 after the return.** It had not caught up when the traffic ended 3 minutes later |
| Acknowledgment p99: usually; during faults | 1; 2 | **2.7–3.7** throughout. The generators were short of CPU time too, which was not separated |
| CPU µs per span, relative to the brief's | 1.15 | 21.4, which is **1.3** times [an earlier run](full-size-failures.md) of the brief on other machines, and 1.03 times the medium size |
| Status; `/usage` | 0.2; 1 at the brief | **2.9; 2.1** |
| 2,862 collectors get SIGTERM at once | | **1,435 stayed registered,** because etcd refused their commits as too many |

**Not measured:** a killed worker (it coincided with the operator's restarts), a drain (it began during the backlog, and had not ended), the large rule's own delay, the catalog's own effect, remote write, and rules across spans.

**Checks.** Ten machines each checked 2 of the 20 windows: all audits and span counts, 24,359 rows of 49 rule versions, 6,007 of up to 29,063,255 groups per window, and 1,501 error traces.
Clients gave up on 8,904 spans, all of the first 2 minutes, which the check treats as in doubt.

## The questions

Written before the runs.

1. What grows with 3,000 collectors and 120 workers, apart from the traffic, and where do the first 20 s of a zone's loss go? Does the zone's return now work?
   One machine holds a tenth of those processes. The smallest cluster that answers it has all the nodes, on half of the cores, with a quarter of the traffic.
2. After the fixes for that: does the large size meet its targets at 12M spans/s, with a full catalog, 1,000 alert queries per second, and a zone's loss and return?

## The runs

All had 3,000 collectors, TLS and three zones, on shared virtual machines whose network is a tunnel that uses their own cores ("other" in the tables).

| | Run 1 (3c4feb0) | Run 2 (6007df0) | Run 3 (6b6a090) |
|---|---|---|---|
| Spans/s; minutes | 3M; 9 | 3M; 5 | 12M; 20 |
| Workers, and their cores; partitions | 120 of 2; 120 | 123 of 2; 120 | 141, from minute 9 on 144, of 3; 141 |
| Collectors per machine of 8 cores | 100 | 100 | 45 |
| Machines; cores | 164; 592 | 167; 566 | 244; 1,226 |
| Preloaded | Nothing | Nothing | 3.95M catalog entries, and 1.2 GB of archive filters per partition |
| Checked | No | No | Yes |
| Settled: no fault; zone cut off; after its return | 19; 95; over 160, not recovering | 18; 64; 36 | 20; 162; 183 |
| Acknowledgment p99 in the worst 10 s of the loss, at the median generator | 11.8 | 2.3 | 4.9 |
| Alert queries per second of one query node | 215 | 1,000 | 1,000 |

Run 1 led to [the coordinator's claim](coordinator-claim.md), [the changes for a zone's loss](zone-loss-at-scale.md) and batched loads of rows. One of its collectors crashed, because a batch was committed after its predecessor had failed, and both used one compressor.
Run 2 led to relayed polls and a cache of remote runs. In it, 93 alert queries per second spread over 41 workers nearly all timed out during the loss. Run 3 sent none to workers.

**Run 3 was not clean.**

- Three workers' machines were unreachable at the start, so for 9 minutes no worker was spare, and the coordinator had a partition.
- The preload took 2 minutes instead of 41 s, and overlapped the start of the traffic. So did the copying of 170 GB of filters, which lasted until about minute 6.
- The operator started those three workers, restarted four with the fix for broken links so that one of them became the coordinator (minutes 9 to 11), and stopped a slow worker after the traffic, to end the backlog.
- In minute 19 the lateness was set from 10 minutes to 90 s, so that the last windows sealed sooner.

## Where the time goes in run 3

| | 30M groups | Exclusions | No fault | Slow worker | Zone cut off | Zone returns |
|---|---|---|---|---|---|---|
| Acknowledged spans/s | 11856614 | 12028274 | 12150464 | 12088120 | 11957252 | 12644276 |
| Failed attempts/s | 5099 | 4311 | 3753 | 3245 | 17791 | 12815 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.21; 3.73; 5.18, 75.32 | 0.20; 3.21; 5.29, 84.03 | 0.18; 2.66; 2.85, 57.00 | 0.17; 2.91; 3.84, 41.46 | 0.23; 3.18; 4.88, 15.03 | 0.21; 2.74; 4.16, 52.64 |
| Settled, s: median; worst | 50.1; 98.5 | 65.2; 89.1 | 20.3; 20.3 | 30.0; 39.7 | 110.3; 161.5 | 153.3; 183.2 |
| Longest gap in evaluation beyond the flush interval, s | 12.1 | 29.8 | 3.9 | 9.4 | 47.2 | 37.5 |
| Cut until decide, s: half / 90% / all; worst | 1.3 / 2.3 / 18.4; 31.0 | 1.2 / 2.3 / 18.1; 50.9 | 0.6 / 0.8 / 1.9; 2.0 | 0.8 / 1.4 / 12.4; 17.6 | 7.9 / 21.7 / 51.8; 119.5 | 70.0 / 76.2 / 98.0; 112.5 |
| Cut until reduce, s: half / 90% / all; worst | 21.0 / 24.5 / 58.8; 86.4 | 31.5 / 35.6 / 65.4; 101.5 | 4.1 / 4.7 / 7.8; 9.6 | 13.8 / 14.7 / 22.8; 105.7 | 88.9 / 94.4 / 141.3; 207.2 | 118.7 / 125.3 / 153.1; 174.0 |
| Cut until merge, s: half / 90% / all; worst | 63.8 / 64.1 / 67.4; 86.7 | 65.5 / 66.1 / 69.0; 103.9 | 8.1 / 8.3 / 9.1; 10.3 | 23.1 / 23.2 / 23.6; 166.1 | 150.6 / 151.1 / 156.2; 207.5 | 153.4 / 153.5 / 153.8; 174.4 |
| Cut until store, s: half / 90% / all; worst | 81.2 / 82.2 / 93.8; 158.2 | 99.7 / 100.5 / 110.6; 168.9 | 10.1 / 10.3 / 14.5; 19.4 | 34.6 / 34.7 / 41.3; 175.8 | 194.9 / 195.9 / 201.3; 263.3 | 164.2 / 164.4 / 168.2; 181.2 |
| Last in merge: flushes, and the host's share of that machine | worker-14 6, 39%; worker-84 6, 30%; worker-107 3, 56% | worker-107 16, 58%; worker-14 5, 46%; worker-46 3, 2% | worker-14 1, 39%; worker-4 1, 4%; worker-71 1, 2% | worker-107 4, 54%; worker-88 3, 9%; worker-19 2, 1% | worker-85 6, 53%; worker-44 4, 0%; worker-107 3, 18% | worker-107 5, 55%; worker-36 4, 3% |
| Time of decide: active; of that | 53%; fetching 78%, computing 11%, copying 6%, etcd 3%, disk 1% | 46%; fetching 81%, computing 10%, copying 5%, etcd 3%, disk 1% | 36%; fetching 81%, computing 10%, copying 4%, etcd 3%, disk 1% | 36%; fetching 77%, computing 11%, etcd 6%, copying 5%, disk 1% | 47%; fetching 66%, computing 28%, copying 3%, etcd 2% | 32%; fetching 54%, computing 34%, copying 9%, etcd 2%, disk 1% |
| Time of reduce: active; of that | 88%; fetching 62%, copying 24%, computing 15% | 88%; fetching 69%, copying 17%, computing 13% | 50%; copying 38%, fetching 32%, computing 30% | 84%; fetching 67%, copying 24%, computing 8% | 84%; fetching 72%, computing 15%, copying 13% | 74%; fetching 56%, copying 29%, computing 15% |
| Time of merge: active; of that | 33%; fetching 51%, computing 27%, etcd 11%, copying 9%, disk 2% | 23%; fetching 54%, computing 26%, etcd 13%, copying 5%, disk 2% | 15%; fetching 52%, etcd 29%, computing 14%, copying 4%, disk 1% | 17%; fetching 54%, etcd 24%, computing 18%, copying 3% | 21%; fetching 74%, computing 16%, etcd 6%, copying 4% | 17%; fetching 60%, computing 23%, etcd 13%, copying 3% |
| Time of store: active; of that | 35%; computing 48%, fetching 35%, copying 8%, etcd 7%, disk 2% | 31%; computing 56%, fetching 24%, copying 10%, etcd 8%, disk 2% | 19%; computing 52%, fetching 31%, etcd 9%, copying 7%, disk 2% | 25%; computing 56%, fetching 27%, etcd 7%, copying 7%, disk 2% | 23%; computing 48%, fetching 40%, copying 8%, etcd 3%, disk 2% | 18%; computing 58%, fetching 24%, copying 9%, etcd 7%, disk 3% |
| Time of combine: active; of that | 65%; fetching 61%, computing 14%, copying 13%, etcd 9%, disk 3% | 54%; fetching 61%, computing 15%, etcd 11%, copying 10%, disk 3% | 39%; fetching 58%, etcd 17%, computing 16%, copying 7%, disk 2% | 49%; fetching 71%, etcd 11%, computing 10%, copying 6%, disk 2% | 58%; fetching 68%, copying 14%, computing 11%, etcd 5%, disk 2% | 73%; copying 58%, fetching 29%, computing 10%, etcd 3%, disk 1% |
| Cores of collector machines | spanfold 38%, idle 34%, other 18%, steal 9%, iowait 1% | idle 38%, spanfold 35%, other 18%, steal 7%, iowait 1% | idle 42%, spanfold 33%, other 19%, steal 5% | idle 45%, spanfold 31%, other 19%, steal 4%, iowait 1% | idle 50%, spanfold 31%, other 14%, steal 4% | idle 43%, spanfold 32%, other 18%, steal 6%, iowait 1% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 545.7, 0.33; 1614; 118589 | 561.1, 0.32; 1504; 128619 | 514.6, 0.24; 1558; 118976 | 509.2, 0.24; 1445; 115013 | 542.5, 0.31; 1225; 96404 | 582.5, 0.30; 1352; 138854 |
| Cores of worker machines | idle 47%, spanfold 27%, other 17%, steal 9% | idle 55%, spanfold 23%, other 14%, steal 7% | idle 64%, spanfold 19%, other 13%, steal 3% | idle 63%, spanfold 20%, other 12%, steal 4% | idle 68%, spanfold 17%, other 11%, steal 4% | idle 60%, spanfold 21%, other 14%, steal 5% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 477.9, 7.55; 2507; 295174 | 588.5, 8.69; 1429; 292285 | 642.3, 8.80; 1440; 309205 | 648.8, 5.27; 1310; 298698 | 815.3, 9.83; 1478; 248679 | 857.7, 10.51; 1832; 453067 |
| Cores of meta machines | idle 61%, spanfold 16%, steal 12%, other 10% | idle 64%, spanfold 16%, other 11%, steal 7% | idle 73%, spanfold 15%, other 10%, steal 1% | idle 62%, spanfold 17%, steal 11%, other 10% | idle 77%, spanfold 12%, other 9%, steal 2% | idle 72%, spanfold 15%, other 11%, steal 1% |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 1.4, 0.79; 108; 4403 | 1.5, 0.98; 106; 4403 | 1.5, 0.80; 118; 4404 | 1.6, 0.87; 117; 4403 | 1.5, 0.87; 54; 2577 | 1.7, 1.08; 108; 4692 |
| CPU µs per span | 26.9: collector 17.0, worker 9.7 | 23.8: collector 15.2, worker 8.3, meta 0.2 | 21.4: collector 14.4, worker 6.8, meta 0.2 | 21.1: collector 13.6, worker 7.3, meta 0.2 | 20.1: collector 13.6, worker 6.3 | 21.9: collector 14.1, worker 7.6, meta 0.2 |
| Bytes per span within zones; between zones | 142; 187: put_object 70, read_object 63, append_stream 42, relay_digests 6, get_digest_chunk 3, get_verdicts 2 | 107; 119: put_object 60, append_stream 41, relay_digests 6, read_object 5, get_digest_chunk 3, get_verdicts 2 | 117; 112: put_object 58, append_stream 42, relay_digests 6, get_digest_chunk 2, get_verdicts 2, read_object 2 | 104; 107: put_object 54, append_stream 41, relay_digests 6, get_verdicts 2, get_digest_chunk 2, read_object 2 | 100; 111: append_stream 42, put_object 42, read_object 23, get_digest_chunk 2, get_verdicts 1 | 92; 141: put_object 52, append_stream 42, read_object 39, relay_digests 3, get_verdicts 2, get_digest_chunk 2, read_stream 2 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | query: 942, 58.0; 14, 79, 3119 | query: 936, 63.6; 11, 79, 3883 | query: 1000, 0.0; 9, 70, 81 | query: 996, 3.6; 10, 79, 767 | query: 959, 41.3; 15, 110, 1421 | query: 730, 142.0; 57, 1379, 4881 |

"Exclusions" is minutes 6 to 10, and "No fault" the 40 s from minute 11. A flush counts in the period in which it was cut, so the worst values of the slow worker's period are the zone's.

**The limit** for the last merge is [about 1.3 s](full-size-0.4.0.md#phases-of-one-flush), so the best flushes took 5.5 times that.

- Machines mostly waited. In every period the collectors' were at least a third idle, and the workers' about half, also with a backlog of minutes.
- It is the tail. With the large rule, 90% of the partitions had decided a cut after 2.3 s, and the last after 18. Reduce needs the verdicts of all 141, so every collector waits for that one.
- The last ones were slower machines. Hosts took 4 to 9% of the CPU time on average, but 30 to 58% from a few workers, which are most of the row "Last in merge". One collector machine lost 56%.
  With 144 workers, one of them nearly always is that slow. The tail of decide had [another cause](slow-hosts.md#what-the-large-run-showed).
- In the zone's loss, the 46 moved partitions loaded in 12 to 33 s (median 20), which includes reading their filters. Then workers with two partitions and a slow host were last. Workers reached 10.5 of their 12 GiB, and none ran out.

## What run 3 showed

| Finding | Change |
|---|---|
| In minutes 4 to 9, four workers lost their partitions for a broken link, without a follower. Each move stopped all evaluation for 13 to 27 s, and gave a worker two partitions | A link counts only once it has been broken for 10 ms per node. Within a minute of that, the backlog was gone, and no such move recurred. The spare workers had arrived 2 minutes earlier, so their part is not separated |
| The slowest worker was the target of a planned move after the zone's return, and then stalled decide. Slow workers, having no partition, were also the preferred coordinators | See [slow workers](slow-workers.md) |
| Half of the stopped collectors stayed registered | They retry with backoff |
| The check of 14.4 billion spans would take over 10 minutes on one machine | `spanfold-bench check --since --until` |

Only the first change has run at this size. Which links had failed, and for how long, was not recorded. The starved machines are the likely cause. A lasting broken link now delays results for 30 s more at this size.

## What limits the next step

1. **Every flush waits for the slowest of all partitions, and a slow one is replaced too late and too expensively.** A move reads 1.2 GB of filters, and in this run none started while the cluster was behind, which is when it is needed.
   Filters that a worker need not load before it serves, or a warm standby, would make it cheap. Neither is built.
2. A large rule shares each flush with all others, so they wait for it on a slow machine.
3. Each worker follows all streams' records, which is a tenth of its CPU time, and etcd sends 110 MB/s.

## Wrong guesses

- The slow first cut after a zone's loss at the medium size was put down to reads of node records and a commit per stream. At this size the largest cause was one quadratic loop in the coordinator's tick.
- Run 2 was taken to show that a quarter of the traffic finds what grows with the nodes. It had no slow machine that mattered, because none was busy.

## Where the time goes in runs 1 and 2

Run 1:

| | No fault | Zone cut off | Zone returns |
|---|---|---|---|
| Acknowledged spans/s | 2998186 | 2997171 | 3201911 |
| Failed attempts/s | 2 | 5822 | 4990 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.15; 0.45; 0.88, 0.95 | 0.20; 1.67; 11.83, 12.07 | 0.25; 3.88; 9.14, 10.40 |
| Settled, s: median; worst | 18.3; 19.3 | 50.1; 94.7 | 90.1; 160.2 |
| Longest gap in evaluation beyond the flush interval, s | 3.2 | 56.2 | 46.6 |
| Cut until decide, s: half / 90% / all; worst | 0.3 / 0.4 / 1.0; 1.8 | 1.1 / 1.3 / 2.4; 55.0 | 23.2 / 32.0 / 40.2; 79.7 |
| Cut until reduce, s: half / 90% / all; worst | 2.6 / 2.8 / 4.1; 7.7 | 5.2 / 5.2 / 13.0; 74.4 | 59.9 / 69.8 / 112.4; 136.2 |
| Cut until merge, s: half / 90% / all; worst | 4.3 / 4.4 / 4.9; 8.4 | 13.3 / 13.5 / 14.9; 76.2 | 112.5 / 112.5 / 113.4; 138.1 |
| Cores of collector machines | idle 54%, spanfold 25%, other 10%, steal 10%, iowait 1% | idle 52%, spanfold 29%, other 11%, steal 7% | spanfold 37%, idle 32%, other 19%, steal 11%, iowait 1% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 202.9, 0.13; 438; 43661 | 270.3, 0.23; 450; 53743 | 326.1, 0.28; 844; 129439 |
| Cores of worker machines | idle 67%, spanfold 16%, other 10%, steal 6% | idle 65%, spanfold 18%, other 12%, steal 5% | idle 35%, spanfold 30%, other 24%, steal 11% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 44.0, 0.72; 368; 168454 | 84.5, 1.67; 366; 448050 | 162.7, 2.47; 1019; 920501 |
| CPU µs per span | 33.7: collector 20.1, worker 13.0, meta 0.6 | 37.3: collector 21.6, worker 14.8, meta 0.9 | 53.4: collector 27.9, worker 24.0, meta 1.5 |
| Bytes per span within zones; between zones | 119; 128: put_object 59, append_stream 55, relay_digests 6, finalize_rows 3, get_verdicts 2 | 116; 121: append_stream 52, put_object 41, poll 18, read_object 4, get_digest_chunk 3 | 199; 267: put_object 114, poll 63, append_stream 54, read_object 23, relay_digests 4, get_digest_chunk 3 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | query: 169, 120.1; 45, 1734, 8189. worker: 93, 0.0; 235, 2291, 3883 | worker: 90, 2.4; 45, 2457, 8437 | worker: 68, 31.4; 289, 6136, 9795 |

Run 2:

| | No fault | Zone cut off | Zone returns |
|---|---|---|---|
| Acknowledged spans/s | 2999152 | 2986570 | 3026516 |
| Failed attempts/s | 1 | 3031 | 1031 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.15; 0.43; 0.66, 0.68 | 0.19; 0.77; 2.34, 4.69 | 0.15; 0.47; 0.69, 1.39 |
| Settled, s: median; worst | 17.9; 17.9 | 30.4; 64.5 | 30.0; 36.5 |
| Longest gap in evaluation beyond the flush interval, s | 1.1 | 23.3 | 4.5 |
| Cut until decide, s: half / 90% / all; worst | 0.3 / 0.4 / 0.6; 1.1 | 0.8 / 1.1 / 5.0; 12.3 | 0.7 / 1.1 / 2.7; 4.8 |
| Cut until reduce, s: half / 90% / all; worst | 2.5 / 2.8 / 4.1; 5.1 | 6.5 / 7.4 / 13.5; 33.1 | 4.5 / 5.7 / 8.6; 15.2 |
| Cut until merge, s: half / 90% / all; worst | 4.3 / 4.4 / 4.5; 5.8 | 13.8 / 14.3 / 18.1; 35.4 | 8.7 / 8.8 / 16.1; 19.9 |
| Cores of collector machines | idle 53%, spanfold 28%, other 13%, steal 5%, iowait 2% | idle 59%, spanfold 27%, other 11%, steal 3%, iowait 1% | idle 55%, spanfold 27%, other 13%, steal 3%, iowait 1% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 207.8, 0.09; 435; 44596 | 267.9, 0.15; 418; 46160 | 273.5, 0.15; 445; 54559 |
| Cores of worker machines | idle 74%, spanfold 13%, other 10%, steal 2% | idle 69%, spanfold 16%, other 12%, steal 3% | idle 64%, spanfold 19%, other 15%, steal 3% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 38.9, 0.70; 370; 167465 | 67.4, 2.68; 587; 146110 | 69.3, 2.65; 834; 195297 |
| CPU µs per span | 33.1: collector 21.9, worker 10.6, meta 0.6 | 35.2: collector 21.6, worker 13.0, meta 0.6 | 37.1: collector 21.1, worker 15.1, meta 0.8 |
| Bytes per span within zones; between zones | 128; 119: put_object 60, append_stream 48, relay_digests 5, get_verdicts 2, finalize_rows 1 | 161; 151: put_object 61, append_stream 47, read_object 37, finalize_rows 3, get_verdicts 2 | 167; 226: read_object 102, put_object 60, append_stream 47, finalize_rows 7, relay_digests 4, get_verdicts 2 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | query: 974, 25.5; 4, 27, 2033. worker: 93, 0.0; 55, 1065, 3446 | worker: 27, 63.3; 6015, 9789, 9987 | worker: 37, 55.6; 6514, 9795, 9965 |
