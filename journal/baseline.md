# The baseline

The tag `baseline` is commit `ad7513c`, the first that ran the whole job with checked results. Nothing in it was tuned
as a system. Later speed work is measured against it.

`make bench` (3 collectors, 3 workers, 10,000 spans/s for 60 s, 1,400 rules) on a 2-core AMD EPYC virtual machine, one
run, with a lightly loaded test cluster running beside it: **17,554 spans per CPU-second**, or 57.0 µs per span
(collectors 41.3, workers 15.7). Peak memory 514 MiB; acknowledgment p50 3.6 ms and p99 76 ms.

The same code, checked against the reference evaluator:

| Input | Result |
|---|---|
| 1,050,000 generated spans, 51,622 sent twice, 8 collectors, 1,400 rules | 186,528 sealed rows equal; 4,320 of 4,320 error traces whole; 1,177 of 39,387 healthy traces sampled (2.99%) |
| The OpenTelemetry Demo capture of 2024-12 | 64,151 spans; 1,254 of 1,254 error traces whole |

## What the later features cost

**At 224,000 spans/s, `b508b77` against `60be72c`,** alternately, three runs of 80 s each: 92,624 (75,029–96,526) against
92,447 (79,401–94,009) spans per CPU-second, and 6% more peak RSS. That range would hide a cost of a few percent. TLS lowered
the headline by 7% (7–11%), of which 3% also appeared in a plain second cluster.

**At 10,000 spans/s, `dbf05bf` is 4.7% slower than `60be72c`.** Five clusters of each ran at the same time, each with its own
commit's driver on 2 cores. The last of each was profiled, and is not in the ratio.

| Commit | Spans per CPU-second | Collectors, CPU s | Workers, CPU s |
|---|---|---|---|
| `60be72c` | 47,847; 48,309; 49,020; 48,038; 48,270 | 7.72–8.01 | 4.48–4.56 |
| `dbf05bf` | 45,767; 46,332; 45,593; 46,048; 46,154 | 8.04–8.19 | 4.85–5.01 |

Two thirds of the difference are in the workers, and half of that comes after the traffic ends, so it is mostly a cost
per second. The one pair of profiles is noisy. It has 0.33 µs per span more in the garbage collector, and 0.25 more in
queries, which here are the driver's polls. `default.pgo` had not been refreshed since `60be72c`.

## Three rounds at c642e08

[The measurements](measurements-0.1.0.md#method) have the method. The layout and the rates were committed
before the rounds, and no round was repeated. The trial tested the script at `9e0ec93` on another machine, with Spanfold at
224,000 instead of 266,000 spans/s. It is in no median. Each cell has spans per CPU-second, and ack p99 in ms.

| Phase | System and spans/s | Round 1 | Round 2 | Round 3 | Trial |
|---|---|---|---|---|---|
| 1 | Baseline at 165,900 | 48,126; 629 | 51,242; 148 | 51,114; 59 | 48,832; 42 |
| 1 | Spanfold at 266,000 | 79,478; 1,393 | 83,896; 326 | 94,986; 150 | 89,374; 100 |
| 1 | Spanfold, 10,000 rules at 266,000 | 75,525; 1,700 | 78,856; 349 | 89,928; 167 | 85,551; 104 |
| 1 | Baseline at 10,000 | 15,129; 694 | 14,800; 77 | 17,396; 37 | 17,746; 21 |
| 1 | Peer A at 10,000 | 47,809; 34 | 50,251; 26 | 54,795; 14 | 54,496; 7.3 |
| 1 | Peer B at 10,000 | 28,289; 124 | 29,441; 89 | 30,488; 33 | 30,691; 18 |
| 2 | Spanfold at 266,000 | 82,185; 371 | 91,002; 259 | 98,974; 103 | 99,324; 86 |
| 2 | Spanfold, TLS at 266,000 | 76,617; 505 | 83,720; 356 | 91,764; 111 | 89,831; 95 |
| 2 | Peer B at 43,400 | Aborted; 3,586 | 30,024; 371 | 36,781; 176 | 36,650; 128 |
| 2 | Peer C at 15,400 | 9,105; 908 | 9,918; 289 | 11,566; 70 | 11,531; 39 |
| 2 | Spanfold at 10,000 | 29,028; 124 | 34,423; 84 | 40,761; 64 | 39,062; 59 |
| 2 | Peer C at 10,000 | 9,321; 1,393 | 10,286; 708 | 11,165; 394 | 11,329; 172 |
| 1; 2 | Wait for the host's CPUs, s | 1,159; 912 | 791; 555 | 209; 40 | 78; 2 |
| 1; 2 | Mean disk write latency, ms | 2.1; 0.9 | 0.7; 0.6 | 0.3; 0.3 | 0.2; 0.2 |

In round 1, one attempt at Spanfold failed in phase 1. Only summaries were kept, so its error is unknown. The check passed.

| Ratio of the headlines | `60be72c` | `c642e08` | Its round 3 | Trial |
|---|---|---|---|---|
| At 70%, to C | 8.7 | 9.2 | 8.6 | 8.6 |
| At 70%, to B | 2.75 | 2.72 | 2.69 | 2.71 |
| At 70%, to the baseline, across phases | 2.07 | 1.78 | 1.94 | 2.03 |
| At 10,000 spans/s, to C | 3.82 | 3.35 | 3.65 | 3.45 |
| At 10,000 spans/s, to the baseline, across phases | 2.58 | 2.28 | 2.34 | 2.20 |

- The 9.2 is no improvement: between rounds 3 and 1, C lost 21%, Spanfold 17% and the baseline 6%. Contention therefore
  raises the ratio to C and lowers the ratio to the baseline.
- Each phase has one more loaded cluster than at `60be72c`. Spanfold is 3 to 10% slower in phase 1, beside two other loaded
  clusters, than in phase 2. Phase 1 also waited longer for the host, so the two effects are not separated.

| Maximum rate at `9e0ec93`, spans/s | Ack p99, ms | Settled, s | Cores | Spans per CPU-second | Sustained |
|---|---|---|---|---|---|
| 350,000 | 127 | 51.1 | 3.31 | 102,225 | Yes |
| 380,000 | 144 | 55.1 | 3.57 | 102,828 | Yes |
| 410,000 | 1,421 | 69.1 | 3.92 | 92,673 | No |

The waits for the host's CPUs were 1, 1 and 26 s.
These clusters ran one at a time, and [the previous three](peer-benchmark.md) shared a disk. The rise from 320,000 may come
from that as well as from the [changes for overload](overload.md).

## Three rounds at 21ff544

The source, the method and the rates are those of `c642e08`; only `default.pgo` was refreshed. It was decided beforehand that
these rounds would replace the [published figures](measurements-0.1.0.md), whatever the outcome. No round was repeated.
Each cell has spans per CPU-second, and ack p99 in ms.

| Phase | System and spans/s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 1 | Baseline at 165,900 | 48,504; 55 | 48,137; 814 | 49,016; 480 |
| 1 | Spanfold at 266,000 | 88,060; 137 | 90,223; 4,463 | 98,046; 917 |
| 1 | Spanfold, 10,000 rules at 266,000 | 83,545; 159 | 85,894; 4,785 | 94,187; 598 |
| 1 | Baseline at 10,000 | 16,616; 28 | 18,993; 667 | 19,582; 406 |
| 1 | Peer A at 10,000 | 52,310; 9.7 | 53,144; 6.4 | 57,307; 5.4 |
| 1 | Peer B at 10,000 | 31,381; 30 | 29,688; 128 | 32,626; 16 |
| 2 | Spanfold at 266,000 | 88,296; 284 | 98,995; 102 | 100,815; 92 |
| 2 | Spanfold, TLS at 266,000 | 80,915; 304 | 92,012; 112 | 92,920; 110 |
| 2 | Peer B at 43,400 | 30,466; 2,246 | 36,110; 151 | 37,187; 166 |
| 2 | Peer C at 15,400 | 9,471; 1,076 | 11,260; 63 | 11,224; 77 |
| 2 | Spanfold at 10,000 | 34,662; 76 | 40,377; 61 | 40,568; 61 |
| 2 | Peer C at 10,000 | 10,497; 547 | 11,225; 332 | 10,969; 382 |
| 1; 2 | Wait for the host's CPUs, s | 172; 382 | 22; 2 | 11; 4 |
| 1; 2 | Mean disk write latency, ms | 0.3; 0.5 | 1.4; 0.3 | 0.6; 0.3 |

- The median rose from 91,002 to 98,995, but no gain from the profile is shown: the host was quieter, and the quietest
  round of `c642e08` gave 98,974, and 40,761 at 10,000 spans/s.
- The ratios at 70% are 8.8 to C, 2.74 to B and 2.04 to the baseline. At 10,000 spans/s they are 3.68 to C and 2.13 to the
  baseline, both still below those of `60be72c`.
- In round 1, the drivers of B and C at 70% exited with 1, because ack p99 exceeded 1 s.
- In round 2, 20 attempts at Spanfold failed in phase 1. Only summaries were kept, so their errors are unknown. The check passed.
  All four clusters of that phase had a high ack p99, as in round 3, which points to the shared disk.

## The corrections of release 0.1.0

Three alternating runs on a 32-core AMD EPYC machine, with the release's driver and
`--no-align --rate 200000 --duration 20s --window 10s`. All results were right. The runs are too short for decide's expiry, so they omit the folded index.

| Commit | Spans per CPU-second | Ack p99, ms |
|---|---|---|
| 3b9bb74 | 74,308; 74,198; 86,505 | 77; 77; 70 |
| 3a9bfb6 | 79,936; 78,895; 80,972 | 69; 73; 73 |
