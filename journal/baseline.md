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
