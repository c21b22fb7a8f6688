# The medium size

Two runs at 5M spans/s with 60 workers and partitions, TLS, three zones, and a preloaded catalog of 14 days of traces and 400 of results (1.7M entries). Times are seconds.
The medium size has no targets of its own, so the table gives those of the brief and of the large size. Each fault happened once per run.

| Case | Release 0.4.0 | Brief; large | Run 1 (24243c1) | Run 2 (9634d94) |
|---|---|---|---|---|
| Cut until the last merge, 1,500 collectors | 32 | 3; 6 | 5.2 | 5.3 |
| The same with 60 collectors | | | 4.9 | |
| Settled, without a fault | 55 | 15; 20 | 16–17; 17–20 with 60 collectors | 16.5–18.5 |
| Settled with 14M groups per minute | | 15; 20 | | **20–24** |
| A worker is killed: pause; settled | | 10; 30 | 1.5; 19 | 2.7; 18 |
| A worker has a third of its CPU time: settled | | 5 later | | 18.5 |
| A zone is cut off: settled | | 45; 60 | 43, with the coordinator, for 2 minutes | **67**, for 3 minutes |
| The zone returns | | | 17 | **The metadata lost its quorum** |
| Acknowledgment p99: usually; worst 10 s of the zone's loss | 0.97; | 0.5, 1; 1, 2 | 0.60; **4.9** | 0.59; **5.8** |
| The usual p99 with 60 collectors; their failed attempts per second | 6.5 | | 0.27; 4 | |
| Alert queries per second on 8 cores; p99 | | 1,000; 0.1 | **269; 4.0** | 998 from 20 s after a cold start; **0.15** |
| Status | | 0.2 | **0.39** | **0.93** |
| CPU µs per span: 1,500 collectors; 60 | 26.1; 15.6 | Half | **19.7; 13.6** | **20.8** |
| Bytes per span between zones | About 190 | 120 | **123** | 114 |
| The workers' sockets; MB/s sent by etcd | 173,000; 414 | | 57,000; 20–32 | 56,000; 25 |

**Not measured:** a drained worker (its command fell into the outage), the large rule's own delay, `/usage` (it was asked before any window had sealed), remote write, rules across spans, the catalog's own effect (no run lacked it),
and the brief's size with this code. Against the brief's [earlier run](full-size-failures.md), on other machines, a span costs 1.2 to 1.3 times as much; the target for the large size is 1.15.
The two fixes that run 2 led to have not run through a zone's loss at this size.

**Checks.** Run 1: no violation in 3,450,000,000 spans of both shapes, 6,377 rows of 34 rule versions, and 301 error traces. Run 2: no violation in the windows that had sealed, which hold the first 18 minutes: 5.4 billion spans, 3,494 rows of 14 rule versions, 5,981 of up to 14,156,595 groups per window, and 267 error traces. **The last 2 minutes, which have the outage, sealed with balanced audits, but their check did not finish** before the machines were released.
Every span was acknowledged in both runs.

## The questions

Written before the runs. One 32-core machine carries a tenth of these collectors, so it cannot show what grows with collectors times partitions.

1. With combiners, do 1,500 collectors and 60 workers at 5M spans/s settle as soon as the brief's size, and cost no more per span? Release 0.4.0 took 32 s per flush and 28% more.
2. Do 60 collectors carry the same traffic without refusals, now that they use all their cores?
3. What does a flush wait for at this size, and do a killed worker, a slow one, a drained one and a lost zone still meet their targets?

The smallest cluster that answers them has the 60 workers of the target, and leaves the collectors of two zones enough cores for all traffic: 108 machines with 552 cores.
Fifty collectors share 8 cores, against 40 in the brief's runs. The generators take 8 µs per span, which is under half of the cluster's.
Run 1 sent 8 minutes to 1,500 collectors, stopped all but 60, and sent 3.5 minutes to those. Run 2 sent 20 minutes, and its faults began after 11.

## Where the time goes in run 1

| | 1,500 collectors | Zone cut off | 60 collectors |
|---|---|---|---|
| Acknowledged spans/s | 4999622 | 4993590 | 4999921 |
| Failed attempts/s | 1495 | 10589 | 4 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.18; 0.60; 1.26, 1.44 | 0.28; 2.94; 4.88, 6.08 | 0.03; 0.27; 0.87, 0.89 |
| Settled, s: median; worst | 17.1; 17.1 | 30.0; 42.6 | 17.5; 19.9 |
| Longest gap in evaluation beyond the flush interval, s | 0.8 | 21.8 | 0.3 |
| Cut until decide, s: half / 90% / all; worst | 0.4 / 0.6 / 0.7; 1.1 | 1.1 / 1.4 / 1.6; 17.9 | 0.3 / 0.3 / 0.4; 0.6 |
| Cut until reduce, s: half / 90% / all; worst | 2.8 / 3.2 / 4.7; 6.4 | 4.4 / 7.4 / 21.2; 48.4 | 2.0 / 2.7 / 4.3; 7.5 |
| Cut until merge, s: half / 90% / all; worst | 4.8 / 5.1 / 5.2; 6.8 | 21.5 / 21.6 / 21.7; 49.2 | 4.6 / 4.7 / 4.9; 8.0 |
| Cut until store, s: half / 90% / all; worst | 6.3 / 6.7 / 7.7; 16.7 | 12.4 / 12.7 / 13.2; 51.6 | 5.5 / 5.8 / 6.6; 9.3 |
| Last in merge: flushes, and the host's share of that machine | worker-1 3, 31%; worker-59 3, 1%; worker-15 1, 9% | worker-15 4, 4%; worker-3 2, 2%; worker-46 2, 1% | worker-47 4, 1%; worker-56 4, 2%; worker-46 2, 1% |
| Time of decide: active; of that | 16%; fetching 84%, copying 8%, disk 3%, computing 3%, etcd 2% | 47%; fetching 88%, computing 4%, copying 3%, etcd 3%, disk 1% | 9%; fetching 81%, copying 12%, disk 4%, etcd 3% |
| Time of reduce: active; of that | 27%; copying 40%, computing 36%, fetching 24% | 55%; computing 40%, fetching 39%, copying 21% | 11%; computing 60%, fetching 21%, copying 14%, disk 4% |
| Time of merge: active; of that | 7%; fetching 51%, computing 30%, etcd 12%, copying 6%, disk 1% | 14%; fetching 64%, computing 24%, etcd 7%, copying 4%, disk 1% | 6%; fetching 50%, computing 25%, etcd 14%, copying 10%, disk 1% |
| Time of store: active; of that | 20%; computing 68%, fetching 20%, copying 7%, disk 3%, etcd 2% | 22%; computing 66%, fetching 21%, copying 7%, disk 3%, etcd 3% | 16%; computing 65%, fetching 22%, copying 7%, disk 3%, etcd 2% |
| Time of combine: active; of that | 25%; fetching 65%, computing 20%, copying 9%, disk 4%, etcd 2% | 60%; fetching 77%, computing 10%, copying 6%, etcd 4%, disk 2% | 100%; fetching 76%, computing 16%, disk 3%, copying 3%, etcd 2% |
| Cores of collector machines | idle 49%, spanfold 29%, other 12%, steal 10% | idle 50%, spanfold 32%, other 10%, steal 7% | idle 60%, spanfold 23%, other 10%, steal 7% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 189.5, 0.19; 627; 25909 | 218.8, 0.33; 685; 26301 | 73.5, 1.73; 622; 20099 |
| Cores of worker machines | idle 73%, spanfold 16%, other 8%, steal 4% | idle 73%, spanfold 17%, other 8%, steal 3% | idle 85%, spanfold 7%, other 5%, steal 2% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 51.8, 1.71; 498; 57231 | 110.4, 3.68; 538; 65145 | 137.8, 4.07; 341; 49506 |
| Cores of meta machines | idle 73%, spanfold 14%, other 9%, steal 4% | idle 76%, spanfold 14%, other 8% | idle 85%, spanfold 7%, other 5%, steal 2% |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 2.4, 0.93; 27; 1955 | 2.8, 1.37; 41; 1168 | 2.6, 1.01; 8; 1955 |
| CPU µs per span | 19.7: collector 13.6, worker 5.7, meta 0.3 | 21.2: collector 14.9, worker 6.0, meta 0.3 | 13.6: collector 10.7, worker 2.7, meta 0.2 |
| Bytes per span within zones; between zones | 88; 123: append_stream 53, put_object 52, read_object 10, relay_digests 5, get_digest_chunk 2, get_verdicts 1 | 106; 123: put_object 54, append_stream 52, read_object 7, get_digest_chunk 6 | 61; 123: put_object 55, append_stream 51, read_object 11, get_digests 5, get_verdicts 1 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | worker: 93, 0.1; 16, 326, 435 | worker: 93, 0.1; 22, 1076, 3311 | query: 269, 654.1; 480, 3961, 8271 |

## Where the time goes in run 2

| | No fault | Large rule | Worker killed | Slow worker | Zone cut off |
|---|---|---|---|---|---|
| Acknowledged spans/s | 5000647 | 5001573 | 5004820 | 4998607 | 4974411 |
| Failed attempts/s | 17 | 109 | 671 | 194 | 5569 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.18; 0.59; 0.79, 3.51 | 0.18; 1.24; 4.69, 5.08 | 0.17; 0.55; 0.66, 11.72 | 0.17; 0.77; 2.22, 7.64 | 0.26; 2.14; 5.78, 15.64 |
| Settled, s: median; worst | 16.5; 16.5 | 20.0; 24.0 | 18.1; 18.1 | 18.5; 18.5 | 30.0; 67.1 |
| Longest gap in evaluation beyond the flush interval, s | 0.4 | 2.1 | 2.7 | 1.4 | 32.0 |
| Cut until decide, s: half / 90% / all; worst | 0.5 / 0.6 / 0.8; 1.2 | 0.6 / 0.7 / 0.9; 1.7 | 0.5 / 0.6 / 0.8; 1.1 | 0.5 / 0.6 / 0.7; 1.1 | 1.0 / 1.4 / 1.7; 27.4 |
| Cut until reduce, s: half / 90% / all; worst | 3.1 / 3.5 / 4.7; 5.7 | 3.7 / 4.6 / 8.8; 17.3 | 3.0 / 3.6 / 6.2; 6.7 | 3.0 / 3.5 / 5.6; 7.7 | 4.4 / 5.7 / 21.4; 71.3 |
| Cut until merge, s: half / 90% / all; worst | 4.9 / 5.0 / 5.3; 6.5 | 9.6 / 10.2 / 10.6; 20.7 | 6.4 / 6.6 / 6.8; 7.3 | 5.8 / 6.0 / 6.2; 8.2 | 22.5 / 23.0 / 23.4; 72.6 |
| Cut until store, s: half / 90% / all; worst | 6.1 / 6.7 / 7.6; 8.7 | 10.5 / 11.0 / 13.2; 29.0 | 7.6 / 8.3 / 9.2; 11.3 | 7.4 / 8.0 / 9.2; 13.7 | 15.1 / 15.5 / 30.4; 72.2 |
| Last in merge: flushes, and the host's share of that machine | worker-41 3, 18%; worker-2 2, 23%; worker-51 2, 6% | worker-31 8, 25%; worker-30 3, 35%; worker-28 2, 20% | worker-51 3, 4%; worker-56 3, 11%; worker-31 2, 5% | worker-31 6, 13%; worker-51 3, 3%; worker-41 2, 6% | worker-27 14, 7%; worker-12 1, 16%; worker-31 1, 11% |
| Time of decide: active; of that | 18%; fetching 79%, copying 10%, etcd 6%, disk 3%, computing 3% | 25%; fetching 84%, copying 7%, etcd 5%, disk 2%, computing 2% | 17%; fetching 80%, copying 9%, computing 4%, etcd 3%, disk 3% | 18%; fetching 83%, copying 9%, etcd 3%, computing 3%, disk 3% | 45%; fetching 72%, computing 10%, copying 8%, etcd 8%, disk 1% |
| Time of reduce: active; of that | 30%; computing 40%, copying 37%, fetching 23% | 37%; computing 47%, copying 34%, fetching 19% | 30%; computing 36%, copying 36%, fetching 28% | 29%; computing 41%, copying 36%, fetching 23% | 64%; computing 45%, fetching 34%, copying 19%, etcd 2% |
| Time of merge: active; of that | 10%; fetching 46%, computing 26%, etcd 23%, copying 4%, disk 1% | 19%; fetching 40%, computing 31%, etcd 17%, copying 9%, disk 3% | 10%; fetching 50%, computing 28%, etcd 16%, copying 4%, disk 1% | 10%; fetching 48%, computing 32%, etcd 15%, copying 4%, disk 1% | 23%; fetching 49%, etcd 25%, computing 22%, copying 3%, disk 1% |
| Time of store: active; of that | 22%; computing 64%, fetching 22%, copying 7%, etcd 4%, disk 3% | 29%; computing 61%, fetching 22%, etcd 8%, copying 7%, disk 2% | 22%; computing 64%, fetching 23%, copying 7%, etcd 3%, disk 3% | 22%; computing 64%, fetching 22%, copying 8%, etcd 3%, disk 3% | 33%; computing 54%, fetching 23%, etcd 14%, copying 7%, disk 2% |
| Time of combine: active; of that | 28%; fetching 66%, computing 17%, copying 8%, etcd 7%, disk 2% | 40%; fetching 63%, computing 16%, copying 9%, etcd 9%, disk 3% | 28%; fetching 69%, computing 17%, copying 8%, etcd 4%, disk 2% | 29%; fetching 70%, computing 16%, copying 8%, etcd 3%, disk 2% | 62%; fetching 62%, etcd 17%, computing 11%, copying 8%, disk 2% |
| Cores of collector machines | idle 43%, spanfold 31%, other 14%, steal 11%, iowait 1% | idle 42%, spanfold 35%, other 14%, steal 9%, iowait 1% | idle 46%, spanfold 31%, other 14%, steal 9%, iowait 1% | idle 44%, spanfold 32%, other 14%, steal 10%, iowait 1% | idle 47%, spanfold 33%, other 12%, steal 7% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 210.3, 0.23; 630; 25861 | 236.6, 0.26; 706; 26242 | 206.4, 0.21; 629; 27042 | 207.2, 0.22; 632; 25941 | 226.7, 0.37; 687; 26221 |
| Cores of worker machines | idle 69%, spanfold 15%, steal 9%, other 7% | idle 62%, spanfold 19%, steal 10%, other 8% | idle 68%, spanfold 16%, steal 9%, other 7% | idle 68%, spanfold 16%, steal 9%, other 7% | idle 68%, spanfold 18%, other 7%, steal 7% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 122.0, 2.59; 481; 55852 | 93.7, 2.31; 619; 57749 | 158.0, 4.71; 489; 54877 | 160.2, 4.71; 499; 55219 | 214.7, 6.94; 590; 48928 |
| Cores of meta machines | idle 47%, steal 25%, spanfold 17%, other 10% | idle 42%, steal 28%, spanfold 19%, other 9%, iowait 1% | idle 58%, spanfold 18%, steal 13%, other 11% | idle 57%, spanfold 18%, steal 14%, other 11% | idle 61%, spanfold 20%, other 11%, steal 8% |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 2.6, 1.00; 25; 1955 | 2.6, 0.99; 29; 1955 | 2.6, 1.02; 33; 1955 | 2.6, 1.01; 28; 1955 | 3.5, 1.43; 38; 1183 |
| CPU µs per span | 20.8: collector 14.9, worker 5.4, meta 0.4 | 23.9: collector 16.5, worker 7.0, meta 0.5 | 20.7: collector 14.6, worker 5.7, meta 0.4 | 21.4: collector 15.1, worker 5.9, meta 0.4 | 22.7: collector 15.6, worker 6.7, meta 0.5 |
| Bytes per span within zones; between zones | 93; 114: append_stream 53, put_object 52, relay_digests 5, get_digest_chunk 1, get_verdicts 1 | 115; 134: put_object 70, append_stream 53, relay_digests 5, get_digest_chunk 3, get_verdicts 2 | 95; 114: append_stream 53, put_object 52, relay_digests 5, get_verdicts 1, read_object 1 | 95; 117: put_object 55, append_stream 53, relay_digests 5, get_verdicts 1, get_digest_chunk 1 | 110; 132: put_object 60, append_stream 52, read_object 12, get_digest_chunk 5, read_stream 2 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | worker: 93, 0.0; 45, 292, 715 | worker: 93, 0.0; 58, 592, 2269 | worker: 93, 0.0; 32, 259, 476 | worker: 93, 0.0; 30, 223, 360 | worker: 92, 0.8; 118, 1119, 7267 |

**The limit** for the last merge is [about 1.3 s](full-size-0.4.0.md#phases-of-one-flush), so a flush takes 4 times that, and release 0.4.0 took 25 times.

- Half of the collectors have committed after 2.8 to 3.1 s. About 40% of that is computing, with 50 of them at once on 8 cores. Another 37%, shown as copying, is the wait for the combiner, which spends two thirds of its time waiting for its other members.
- The tail from 90% to the last collector is 1.2 to 1.5 s. Hosts took 10% of the collectors' machines on average, and up to 60% of one. Merge ends 0.5 s after the last collector, against 0.7 with 600 uncombined outputs.
- Workers are idle 70% of the time. They cost 5.5 µs per span with 1,500 collectors, against 2.7 with 60: combining moved work to them, and each also follows the metadata of all streams.
- In the zone's loss, the first cut took 18 to 27 s to be decided, while 1,000 streams lost a replica and 20 partitions loaded. Then the surviving collectors reduced the backlog on machines with as little as half an idle core, and the slowest needed 48 to 71 s.
  One of run 2's two remaining meta nodes was deadlocked throughout. In run 1 the generators ran out of file descriptors, which is part of its failed attempts and latency.

## What the runs showed, and what changed

| Finding | Change |
|---|---|
| Run 1: two exact quantiles with about 100M values per window took every slot of the query node | [Finalized once, and selected by rank](large-quantiles.md). Run 2 has only the first |
| Run 1: two workers were found slow without an injected fault | [A CPU probe](slow-workers.md). Run 2 moved only the worker that was slowed, after 16 s |
| Run 1: output reads sent 10 bytes per span between zones | [One object per reading zone](combiners.md): 1 byte |
| Run 2: a meta node deadlocked | [Another commit of etcd's backend](bug-etcd-commit-deadlock.md) |
| Run 2: after that outage, closed streams overloaded the workers | [No local read after a timeout](bug-closed-streams-overload.md) |
| Status asked for more partitions than the targets have | A partition is sized for 85,000 spans/s instead of 60,000 |

## What limits the next step

- A zone's loss: every collector reads all node records to find a peer, and every finalized stream is one commit. The split of the first 20 s among those was not measured.
- A combiner waits for its slowest member, and a flush for the slowest machine.
- Of 1,440 collectors that got SIGTERM at once, 12 stayed registered after their five attempts. Each attempt reads all streams and nodes. A simulation with 100 did not reproduce it.

## Wrong guesses

- The preloaded catalog was suspected of the slow alerts. One machine with that catalog and 60 partitions answered in 2 ms; a profile showed the quantiles.
- A simulation predicted that 1,500 collectors which start at once never register their streams. They did within 15 s.
