# The final runs

**Both sizes kept their results exact and current through every fault, without an operator.** The large size missed its limit for a zone's loss by 10 s, and both missed that for acknowledgments during one.
Times are seconds. Each fault happened once per run, so it has one to three windows. Misses are bold.

| Case | Brief: target | Run 1 | Run 3 | Large: target | Run 2 | [The first large run](large-size.md) |
|---|---|---|---|---|---|---|
| Cut until the last merge, medians of the periods without a fault | 3 | 2.7–**3.3** | **3.9–5.2**; 2.5–2.8 in five periods with faults, but a quieter host | 6 | 4.3 | 7–14 |
| Settled, without a fault | 15 | 14.3–**15.8** | **15.1–16.4**; 14.3–15.0 in three such periods | 20 | 15.1–17.1 | 20.3 |
| Settled with 10M or 29M groups per minute: all rules, which settle together | 15; 30 for that rule | 14.3–**19.0** | 14.4–**16.3** | 20; 45 | 18.0–**20.1** | 99 |
| A worker is killed: pause; settled | 10; 30 | 0.5; 15.0 | 0.6; 15.3 | 10; 30 | 6.0; 17.8 | |
| Its machine is destroyed | 10; 30 | | 0.7; 14.4 | | | |
| A worker returns; is drained: pause | 2 | 0.2; 0.7 | 1.8 | 2 | 0.9; 1.5 | |
| 20 collectors are killed: settled | | | 20.1 | | | |
| A zone is cut off for 3 minutes; it returns: settled | 45 | 21.7; 17.2 | 16.8; 14.3 | 60 | **70.5**; 36.8 | 162; 183 |
| A worker; a collector has a third of its CPU time: settled | 5 later | 15.3 | 16.0; 15.0 | 5 later | 16.3; 16.3 | 40 |
| Acknowledgment p99, usually | 0.5 | 0.37 | 0.39–**0.54**; 0.35 at 90% of the machines | 1 | 0.46 | 2.7–3.7 |
| The same in a zone's loss: its median 10 s; its worst | 1 | 0.97; **3.7** | 0.37; **3.5** | 2 | 1.6; **5.5** | 3.2; 4.9 |
| The worst 10 s of any other fault | 1 | 0.4 | **2.2**, after the restart of 20 collectors | 2 | 0.6 | |
| 1,000 alert queries per second on 8 cores: p99 | 0.1 | 0.03 | 0.03 | | 0.03–0.06; 0.12 with a killed worker | 0.07–0.08 |
| Status; `/usage` | 0.2; 1 | 0.15; 0.34 | **0.20–0.53**; 0.17–0.41 | | 0.26–0.34; 0.14–0.49 | 2.9; 2.1 |
| CPU µs per span | 10.2 | **16.7** | **16.8** | 1.15 times the brief's | 17.4, or 1.04 times | 21.4 |
| Bytes per span between zones | 120 | 94 | 95 | 120 | 102 | 112 |

**Not measured:** overloaded workers and a doubled rate with only error traces at these sizes, an added worker, how soon the large rule can be read, remote write, rules across spans, teams, and searches of a real retention.
The catalog's own effect is not separated either: run 3 has one and run 1 has none, but their commits and hosts differ.
A pause is the longest gap between two flushes' evaluations, less the flush interval, so it hides a failover that ends before the next flush. `/usage` had rows only in two requests of run 3, which took 0.17 and 0.28 s.

## The questions

Written before the runs.

1. The brief's size last ran before combiners, long dictionaries and catalog pages. Does it still survive a killed worker and a zone's loss, and which waits keep it from the first table of the targets?
   One machine carries a quarter of its collectors, and a tenth of a partition's open spans. The smallest cluster is the brief's own, for the 12 minutes that fill decide's memory and the two faults.
2. With the archive searched on its holders, and delegates for slow workers: does the large size meet the first table, with a preload that has ended before the traffic, and without an operator?
   Only 144 busy workers on shared hosts have the tail that [its first run](large-size.md) waited for. The workers start first, so that the other machines do not idle during the preload.
3. Does the release's code carry the whole brief, with every fault of the procedure and the catalog of a full retention? The first run had neither the killed collectors, nor the destroyed worker, nor a catalog.

## The runs

All had TLS and three zones, on shared virtual machines whose network is a tunnel that uses their own cores ("other" in the tables). Their processors differ by up to a factor of 2.

| | Run 1 (05dc24e9) | Run 2 (e7704636) | Run 3 (dd601e91) |
|---|---|---|---|
| Collectors; spans/s; minutes | 600; 2M; 19 | 3,000; 12M; 20 | 600; 2M; 30 |
| Workers of 3 cores; partitions | 24; 24 | 144; 141 | 24; 24 |
| Machines; cores | 49; 254 | 244; 1,226 | 49; 254 |
| Preloaded catalog entries, with 1.2 GB of archive filters per partition | None | 3.95M | 0.67M |
| The lost zone had the coordinator | Yes | Yes | No |
| Checked: the audits and span counts of all windows; violations | 2.28 billion spans; 0 | 14.36 billion; 0 | 3.6 billion; 0 |
| Compared rows; groups of the large rule; error traces | 23,307; 5,973; 301 | 9,700; 4,007; 299 | 52,888; 7,971; 301 |

Run 3 also had two rule rollouts, the late error, and a crash before a commit. After each run's traffic, the lateness was set to 1 minute, so that the last windows sealed sooner.

**What was not clean.**

- Starting the whole traffic at once delayed the first window: 30 s in run 2, with acknowledgments of 3 s, and 19 s in run 3. The table above omits that minute.
- The preloaded filters got their second copies only at the next audit, in the first 3 minutes of runs 2 and 3. That is the `read_object` of their first periods.
- In run 2, one of the 30 generators fell 3 minutes behind, which lowered the rate by up to 0.7%. It was still sending when the lateness was shortened and the collectors were stopped,
  so 32.6M of its spans were rejected and 6.6M are in doubt, in the last 3 windows. The others gave up on 7,034 spans. The check accounts for all of them.
- During a zone's loss the generators reached their limit of descriptors, so some failed attempts, and perhaps some of the p99, are theirs.
- A query node with an empty cache refused 500 to 1,700 of its first alert queries. In run 2, 6% failed during the zone's loss, 6% after its return, and 2% with the killed worker.
- Run 1's first check reported rows with twice the expected count. Its ranges of 3 minutes divided the rules' windows of 2, which the check now refuses. The figures above are of aligned ranges.
- After run 2, 2,954 collectors got SIGTERM at once, and 541 stayed registered. [The fix](bug-stop-during-metadata-overload.md) has not run at that size.

## Where the time goes at the large size

| | 29M groups | No fault | Slow worker | Worker killed | Zone cut off | Zone returns |
|---|---|---|---|---|---|---|
| Acknowledged spans/s | 12000472 | 11991999 | 11926551 | 11920706 | 11956777 | 12121420 |
| Failed attempts/s | 2423 | 1312 | 1200 | 1108 | 15076 | 9099 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.14; 0.62; 0.80, 85.72 | 0.13; 0.46; 1.57, 97.56 | 0.13; 0.38; 0.64, 120.23 | 0.13; 0.37; 0.42, 151.15 | 0.21; 1.63; 5.50, 191.91 | 0.17; 1.22; 2.29, 177.23 |
| The p99 of 90% of the collectors' machines, s: median; worst 10 s | 0.91; 1.29 | 0.55; 0.82 | 0.47; 0.70 | 0.47; 0.52 | 1.72; 7.05 | 0.80; 2.51 |
| Settled, s: median; worst | 20.0; 20.1 | 15.8; 17.1 | 16.1; 16.3 | 17.8; 17.8 | 40.0; 70.5 | 20.5; 36.8 |
| Longest gap in evaluation beyond the flush interval, s | 1.8 | 3.9 | 2.2 | 6.0 | 30.7 | 4.3 |
| Cut until decide, s: half / 90% / all; worst | 0.5 / 0.7 / 0.9; 1.2 | 0.5 / 0.6 / 0.9; 3.4 | 0.6 / 0.7 / 0.9; 2.0 | 0.4 / 0.6 / 1.2; 6.7 | 1.1 / 1.3 / 2.8; 30.1 | 1.0 / 1.2 / 1.7; 4.5 |
| Cut until reduce, s: half / 90% / all; worst | 3.3 / 3.9 / 5.3; 6.9 | 2.7 / 3.1 / 3.7; 8.5 | 2.7 / 3.1 / 3.6; 5.1 | 3.0 / 3.4 / 3.8; 10.9 | 5.9 / 7.6 / 19.6; 61.0 | 3.8 / 4.4 / 8.3; 18.1 |
| Cut until merge, s: half / 90% / all; worst | 5.8 / 5.9 / 6.3; 8.2 | 3.8 / 3.9 / 4.3; 8.8 | 3.8 / 3.9 / 4.2; 5.7 | 4.0 / 4.1 / 4.5; 11.7 | 19.7 / 19.7 / 19.8; 62.3 | 8.5 / 8.6 / 9.5; 21.1 |
| Cut until store, s: half / 90% / all; worst | 6.5 / 6.8 / 8.0; 10.3 | 4.8 / 5.1 / 5.6; 9.9 | 4.7 / 5.0 / 5.5; 8.1 | 5.0 / 5.3 / 5.9; 19.6 | 20.5 / 21.0 / 21.5; 72.9 | 8.5 / 8.6 / 9.9; 29.8 |
| Last in merge: flushes, and the host's share of that machine | worker-67 10, 1%; worker-22 3, 1%; worker-43 1, 1% | worker-22 5, 0%; worker-67 5, 1%; worker-43 4, 0% | worker-22 10, 1%; worker-67 4, 1%; worker-17 1, 1% | worker-67 3, 4%; worker-132 1, 0%; worker-22 1, 1% | worker-44 6, 5%; worker-141 4, 1%; worker-15 3, 2% | worker-44 4, 3%; worker-141 3, 2%; worker-114 2, 10% |
| Time of decide: active; of that | 19%; fetching 82%, copying 8%, computing 5%, disk 2%, etcd 2% | 17%; fetching 82%, copying 8%, computing 4%, etcd 4%, disk 2% | 18%; fetching 82%, copying 9%, computing 4%, disk 2%, etcd 2% | 16%; fetching 80%, copying 9%, computing 6%, etcd 3%, disk 2% | 49%; fetching 88%, computing 6%, copying 4%, etcd 1%, disk 1% | 38%; fetching 66%, copying 25%, etcd 6%, computing 2%, disk 1% |
| Time of reduce: active; of that | 31%; computing 50%, copying 37%, fetching 13% | 26%; copying 41%, computing 36%, fetching 23% | 26%; copying 42%, computing 33%, fetching 25% | 34%; copying 38%, fetching 34%, computing 27% | 61%; fetching 42%, computing 32%, copying 26% | 39%; copying 35%, fetching 35%, computing 30% |
| Time of merge: active; of that | 11%; fetching 51%, computing 31%, etcd 9%, copying 6%, disk 2% | 6%; fetching 49%, etcd 25%, computing 18%, copying 6%, disk 2% | 5%; fetching 56%, etcd 20%, computing 17%, copying 5%, disk 2% | 6%; fetching 54%, etcd 21%, computing 18%, copying 5%, disk 2% | 13%; fetching 72%, computing 15%, etcd 8%, copying 4%, disk 1% | 15%; fetching 54%, etcd 25%, computing 16%, copying 4%, disk 1% |
| Time of store: active; of that | 18%; computing 59%, fetching 32%, copying 5%, disk 3%, etcd 2% | 14%; computing 65%, fetching 21%, copying 7%, etcd 4%, disk 3% | 14%; computing 64%, fetching 24%, copying 7%, disk 3%, etcd 3% | 15%; computing 65%, fetching 20%, copying 8%, etcd 4%, disk 3% | 20%; computing 56%, fetching 31%, copying 7%, disk 3%, etcd 2% | 23%; computing 57%, fetching 28%, copying 8%, etcd 5%, disk 3% |
| Time of combine: active; of that | 31%; fetching 67%, computing 18%, copying 9%, disk 3%, etcd 3% | 21%; fetching 66%, computing 19%, copying 8%, etcd 4%, disk 3% | 20%; fetching 66%, computing 20%, copying 9%, disk 3%, etcd 2% | 28%; fetching 68%, computing 19%, copying 8%, etcd 3%, disk 2% | 62%; fetching 55%, copying 21%, computing 20%, disk 3%, etcd 1% | 43%; fetching 48%, copying 28%, computing 16%, etcd 6%, disk 2% |
| Cores of collector machines | idle 48%, spanfold 33%, other 14%, steal 4% | idle 53%, spanfold 28%, other 14%, steal 4% | idle 54%, spanfold 28%, other 14%, steal 4% | idle 53%, spanfold 28%, other 14%, steal 4% | idle 53%, spanfold 31%, other 12%, steal 4% | idle 47%, spanfold 31%, other 16%, steal 5% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 508.8, 0.25; 1606; 113180 | 450.2, 0.23; 1409; 111652 | 428.7, 0.18; 1392; 109981 | 440.7, 0.19; 1420; 116727 | 510.1, 0.28; 1429; 83403 | 505.5, 0.25; 1668; 122522 |
| Cores of worker machines | idle 70%, spanfold 17%, other 10%, steal 3% | idle 75%, spanfold 14%, other 9%, steal 2% | idle 75%, spanfold 14%, other 9%, steal 2% | idle 75%, spanfold 14%, other 9%, steal 2% | idle 73%, spanfold 16%, other 8%, steal 2% | idle 65%, spanfold 20%, other 12%, steal 3% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 172.3, 1.66; 1558; 277403 | 239.4, 2.16; 1226; 272349 | 294.2, 2.94; 1219; 272661 | 327.8, 2.75; 1291; 271885 | 449.1, 6.44; 1604; 218419 | 429.4, 5.54; 1895; 351558 |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 1.2, 0.52; 88; 4403 | 1.2, 0.55; 75; 4403 | 1.1, 0.48; 74; 4403 | 1.2, 0.47; 81; 4403 | 1.3, 0.56; 62; 2578 | 1.6, 1.04; 146; 4420 |
| CPU µs per span | 20.9: collector 14.4, worker 6.3 | 17.4: collector 12.2, worker 5.0 | 17.3: collector 12.1, worker 5.0 | 17.9: collector 12.5, worker 5.2 | 19.4: collector 13.4, worker 5.8 | 20.8: collector 13.4, worker 7.1, meta 0.3 |
| Bytes per span within zones; between zones | 131; 118: put_object 67, append_stream 41, relay_digests 5, get_verdicts 2 | 104; 102: put_object 53, append_stream 41, relay_digests 5, get_verdicts 2 | 103; 103: put_object 53, append_stream 41, relay_digests 5, get_verdicts 2 | 108; 105: put_object 55, append_stream 41, relay_digests 5, get_verdicts 2 | 120; 119: put_object 59, append_stream 42, read_object 12, get_digest_chunk 3, get_verdicts 1 | 126; 150: put_object 62, append_stream 42, read_object 23, read_stream 13, relay_digests 4, get_digest_chunk 2, get_verdicts 2 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | query: 1000, 0.0; 3, 31, 62 | query: 1000, 0.0; 3, 34, 81 | query: 1000, 0.0; 3, 31, 42 | query: 984, 16.4; 4, 116, 1650 | query: 941, 58.7; 3, 190, 6984 | query: 780, 53.0; 3, 45, 2116 |

## Where the time goes at the brief's size

Run 3:

| | 10M groups | No fault | Worker killed | Zone cut off | Slow worker | Worker destroyed |
|---|---|---|---|---|---|---|
| Acknowledged spans/s | 1999984 | 1999742 | 1998721 | 1998099 | 1999864 | 1999828 |
| Failed attempts/s | 0 | 1 | 0 | 724 | 0 | 0 |
| Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator | 0.15; 0.30; 0.58, 0.59 | 0.15; 0.54; 1.21, 1.22 | 0.14; 0.49; 0.86, 0.95 | 0.16; 0.37; 3.48, 5.13 | 0.14; 0.31; 0.36, 1.09 | 0.14; 0.29; 0.31, 0.49 |
| The p99 of 90% of the collectors' machines, s: median; worst 10 s | 0.33; 0.67 | 0.35; 0.49 | 0.33; 0.43 | 0.40; 3.96 | 0.32; 0.50 | 0.31; 0.34 |
| Settled, s: median; worst | 14.7; 16.3 | 16.4; 16.4 | 15.3; 15.3 | 15.3; 16.8 | 16.0; 16.0 | 14.4; 14.4 |
| Longest gap in evaluation beyond the flush interval, s | 0.7 | 1.7 | 0.6 | 6.3 | 2.0 | 0.7 |
| Cut until decide, s: half / 90% / all; worst | 0.4 / 0.6 / 0.7; 1.4 | 0.5 / 0.5 / 0.6; 0.9 | 0.6 / 0.7 / 0.8; 1.5 | 0.6 / 0.9 / 1.1; 4.2 | 0.5 / 0.7 / 0.8; 2.6 | 0.5 / 0.6 / 0.7; 1.2 |
| Cut until reduce, s: half / 90% / all; worst | 2.1 / 2.5 / 2.7; 5.1 | 1.7 / 2.3 / 4.9; 8.0 | 2.0 / 2.5 / 3.8; 5.2 | 2.9 / 3.2 / 3.5; 16.8 | 1.8 / 2.1 / 2.5; 4.3 | 1.8 / 2.1 / 2.2; 2.8 |
| Cut until merge, s: half / 90% / all; worst | 3.1 / 3.3 / 3.3; 5.8 | 5.1 / 5.2 / 5.2; 8.3 | 4.0 / 4.1 / 4.1; 5.4 | 3.6 / 3.7 / 3.8; 17.4 | 2.5 / 2.6 / 2.6; 4.4 | 2.3 / 2.4 / 2.5; 3.1 |
| Cut until store, s: half / 90% / all; worst | 3.6 / 3.9 / 4.1; 6.6 | 5.6 / 5.8 / 5.9; 8.9 | 4.6 / 4.9 / 5.0; 7.5 | 4.4 / 4.7 / 5.1; 17.3 | 3.2 / 3.4 / 3.7; 5.0 | 2.9 / 3.2 / 3.4; 4.2 |
| Last in merge: flushes, and the host's share of that machine | worker-7 4, 4%; worker-8 3, 1%; worker-12 2, 8% | worker-8 3, 1%; worker-7 2, 4%; worker-15 1, 2% | worker-23 3, 13%; worker-8 2, 0%; worker-13 1, 2% | worker-8 7, 2%; worker-11 2, 4%; worker-17 2, 9% | worker-23 6, 1%; worker-12 3, 1%; worker-18 1, 3% | worker-18 3, 1%; worker-23 3, 1%; worker-12 2, 2% |
| Time of decide: active; of that | 14%; fetching 83%, copying 12%, disk 3%, etcd 2%, computing 1% | 15%; fetching 85%, copying 10%, disk 2%, etcd 1%, computing 1% | 17%; fetching 84%, copying 10%, computing 3%, disk 2%, etcd 1% | 23%; fetching 79%, computing 9%, copying 9%, disk 3%, etcd 1% | 15%; fetching 81%, copying 12%, disk 3%, computing 2%, etcd 1% | 14%; fetching 78%, copying 12%, computing 5%, disk 3%, etcd 2% |
| Time of reduce: active; of that | 21%; copying 44%, computing 37%, fetching 18% | 18%; copying 42%, computing 40%, fetching 18% | 20%; copying 42%, computing 31%, fetching 27% | 31%; copying 41%, computing 33%, fetching 26% | 19%; copying 39%, fetching 31%, computing 29% | 17%; copying 45%, computing 32%, fetching 23% |
| Time of merge: active; of that | 6%; computing 37%, fetching 32%, copying 14%, etcd 11%, disk 5% | 3%; fetching 49%, computing 20%, etcd 19%, copying 9%, disk 2% | 3%; fetching 41%, computing 26%, etcd 19%, copying 11%, disk 3% | 4%; fetching 45%, computing 26%, etcd 16%, copying 10%, disk 3% | 3%; computing 37%, fetching 33%, etcd 19%, copying 9%, disk 3% | 3%; computing 35%, fetching 31%, etcd 22%, copying 9%, disk 3% |
| Time of store: active; of that | 11%; computing 67%, fetching 18%, copying 8%, disk 4%, etcd 3% | 10%; computing 68%, fetching 18%, copying 8%, disk 3%, etcd 2% | 10%; computing 68%, fetching 16%, copying 9%, disk 4%, etcd 3% | 12%; computing 63%, fetching 22%, copying 8%, disk 4%, etcd 3% | 9%; computing 70%, fetching 15%, copying 9%, disk 4%, etcd 3% | 9%; computing 70%, fetching 14%, copying 9%, disk 4%, etcd 3% |
| Time of combine: active; of that | 15%; fetching 61%, computing 22%, copying 12%, disk 3%, etcd 1% | 18%; fetching 75%, computing 15%, copying 7%, disk 2%, etcd 1% | 14%; fetching 66%, computing 21%, copying 9%, disk 3%, etcd 2% | 27%; fetching 53%, computing 29%, copying 12%, disk 5%, etcd 2% | 13%; fetching 61%, computing 24%, copying 10%, disk 3%, etcd 1% | 11%; fetching 59%, computing 26%, copying 11%, disk 3%, etcd 1% |
| Cores of collector machines | idle 59%, spanfold 23%, other 10%, steal 7% | idle 59%, spanfold 22%, steal 10%, other 9% | idle 59%, spanfold 21%, steal 10%, other 9% | idle 62%, spanfold 22%, other 8%, steal 7% | idle 59%, spanfold 21%, other 10%, steal 9% | idle 62%, spanfold 21%, other 10%, steal 6% |
| Of collector machines: GiB, largest process; sent MB/s; sockets | 76.1, 0.17; 250; 7015 | 70.7, 0.18; 222; 7029 | 71.1, 0.16; 223; 7293 | 88.2, 0.23; 219; 6939 | 83.4, 0.17; 221; 7141 | 82.5, 0.18; 221; 6790 |
| Cores of worker machines | idle 80%, spanfold 11%, other 5%, steal 4% | idle 82%, spanfold 10%, other 5%, steal 3% | idle 80%, spanfold 11%, other 5%, steal 4% | idle 79%, spanfold 13%, other 5%, steal 3% | idle 80%, spanfold 12%, other 5%, steal 2% | idle 80%, spanfold 12%, other 5%, steal 3% |
| Of worker machines: GiB, largest process; sent MB/s; sockets | 38.9, 2.17; 203; 11311 | 52.3, 2.53; 167; 11394 | 57.9, 4.40; 183; 11530 | 81.3, 5.96; 245; 8695 | 72.1, 6.11; 223; 11075 | 70.6, 5.88; 215; 10613 |
| Of meta machines: GiB, largest process; sent MB/s; sockets | 0.3, 0.14; 3; 893 | 0.3, 0.14; 3; 893 | 0.3, 0.15; 3; 893 | 0.4, 0.16; 3; 577 | 0.3, 0.15; 3; 893 | 0.3, 0.16; 3; 875 |
| CPU µs per span | 17.8: collector 13.5, worker 4.1, meta 0.2 | 16.8: collector 12.8, worker 3.7, meta 0.2 | 17.0: collector 12.7, worker 4.0, meta 0.2 | 17.8: collector 12.9, worker 4.7, meta 0.2 | 17.3: collector 12.6, worker 4.5, meta 0.2 | 16.9: collector 12.4, worker 4.3, meta 0.2 |
| Bytes per span within zones; between zones | 109; 105: put_object 56, append_stream 41, relay_digests 5, get_verdicts 1 | 88; 95: put_object 46, append_stream 41, relay_digests 5, get_verdicts 1 | 90; 101: put_object 48, append_stream 41, relay_digests 5, read_object 4, get_verdicts 1 | 104; 116: put_object 59, append_stream 41, read_object 13 | 94; 116: put_object 61, append_stream 41, read_object 6, relay_digests 5, get_verdicts 1 | 91; 115: put_object 58, append_stream 41, read_object 8, relay_digests 5, get_verdicts 1 |
| Alert queries/s answered, failed; ms: p50, p99, worst p99 | worker: 93, 0.0; 14, 172, 228 | worker: 93, 0.0; 13, 124, 171 | worker: 93, 0.0; 18, 147, 206 | worker: 93, 0.0; 16, 200, 1586 | worker: 93, 0.0; 14, 140, 181 | worker: 93, 0.0; 15, 179, 298 |

**The limit** for the last merge is [about 1.3 s](full-size-0.4.0.md#phases-of-one-flush). Without a starved host, the brief takes twice that, and the large size 3.3 times.

- Machines mostly wait. Without a fault, the collectors' are over half idle, and the workers' three quarters.
- Up to 90% of the streams, a flush takes 2.1 to 3.1 s: 0.6 for decide, and then 40 or 45 collectors reduce at once on 8 cores and wait for their combiner's commit ("copying").
- The tail is one slower collector machine. In run 3, a host took 55 to 58% of one machine from minute 9.7 to 17.5, which includes the periods without a fault. One of its collectors was last in 43 of those 47 flushes.
  In run 1, one machine was last in 16 of [18 flushes around the large rule](large-rule-pace.md). A stream leaves a slow collector only when it is 8 s behind.
- Settling adds 11 to 12 s to the flush: a window waits for its clients' export delay, and then for the next cut.
- In a zone's loss, the clients' retries arrive 10 s later, and all in one zone, whose machines then have about 1 of 8 cores idle. That is the worst 10 s of the acknowledgments.
  At the large size, [all windows then waited](zone-loss-at-scale.md#the-third-run-12m-spanss) 16 s for one saturated machine that had the only replica of some streams, and 23 s for another's reducer. The failover itself took 12 s.

## What limits the next step

1. The slowest collector machine sets the pace. Workers can shed work, but a collector's streams stay until they are far behind, and after a zone's loss they have no other replica.
2. Every worker still follows every stream's record. etcd sends 75 MB/s at the large size, and 3 at the brief's.
3. [The CPU time per span](final-costs.md) is far from half of 0.4.0's. The 20.4 µs of that release's run were on other machines.

## Wrong guesses

- The first large run's backlog was put down to slow hosts. Its decide [waited for moved partitions](slow-hosts.md), which read the archive's pages from other machines one at a time.
  [Searching on the holders](archive-search.md) ended that, and a zone's 48 partitions now load in 1.7 to 5.9 s instead of 12 to 33. Delegates came in the same run, and its hosts took less, so the gains are not separated.
- Its acknowledgments of 3 s were put down partly to the generators. Nearly all 30 saw the same p99, and one of the 66 collector machines, which is over 1% of the requests, lost half of its CPU time.
  The report now also has the p99 by machine. That is of fewer samples, so it can exceed the p99 of all requests.
