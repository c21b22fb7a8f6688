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
