# Tuning the peer

> Partly superseded: the comparison was [measured again](measurements-0.1.0.md#performance).

[The package comment](../internal/testkit/benchmark/peer/doc.go) describes the benchmark. Every figure here is one run on a 2-core
machine shared with the generator, other runs and fault tests. The tree's figures are not smooth in its depth,
so treat differences of 15% as noise. Latencies and the sustained column reflect the sharing, not the Collector's limits.

## Design of configuration C

- **Filter tree.** The routing connector was available only up to v0.148.0. That version calls
  `NewTransformContextPtr`, which the OTTL module of v0.165.0 lacks. Each split by filter processors copies the spans, and
  routing would avoid those copies, so a Collector with routing is probably cheaper than this one.
- **Tree shape.** Dynamic programming selects the binary tree over sorted service names that minimizes copies plus rule
  evaluations. A split is one string comparison per resource. A rule for several services goes only to their leaves, and
  loses its resource condition where every service of the leaf satisfies it.
- **Rules without a resource condition** share the leaves' copies. The narrow ones are behind one filter processor.
- **Required labels.** `signal_to_metrics` tests for required attributes before it evaluates OTTL, so an attribute that a
  rule compares with a constant is declared as one. Not measured separately.
- **Batching in the leaves.** A batch processor calls its consumers from one goroutine, so one at the root would limit all
  rules to one core. Configuration A has none, because nothing follows it. Internal metrics are off.

## Options tried

Configuration C, `--rate 3000 --duration 30s`, three runs at once. All counts were right.

| Flags | Pipelines | CPU µs per span | Peak RSS, MiB |
|---|---|---|---|
| `--copy-cost 60` | 36 | 85.9 | 710 |
| `--copy-cost 25` (the default) | 78 | 69.0 | 638 |
| `--copy-cost 12` | 142 | 78.4 | 877 |
| `--copy-cost 6` | 240 | 72.6 | 766 |
| `--copy-cost 12 --no-prefilter` | 141 | 90.2 | 739 |
| `--copy-cost 12 --batch-size 0` | 142 | 72.7 | 714 |

`--sampler-shards` above 1, `--gomaxprocs`, `--gomemlimit` and other batch timeouts are not measured.

## Runs of 60 s

| Configuration | Spans/s | CPU µs per span | Peak RSS, MiB | Ack p99 | Sustained |
|---|---|---|---|---|---|
| A | 10,000 | 13.12 | 170 | 124ms | Yes |
| B | 10,000 | 26.28 | 1925 | 1.04s | No; it ran beside the next row. Counts right |
| C, `--batch-size 0` | 10,000 | 89.80 | 4330 | 7.3s | No. Counts right |
| C | 10,000 | | | 5.4s | No, aborted after 25 s |
| C, `--gogc 100` | 10,000 | | | 3.3s | No, aborted in the last second |
| C | 5,000 | 93.23 | 1671 | 96.81ms | Yes |

## Failures

- The first translation undercounted 29 rules. Some status codes are decimal strings, which OTTL does not compare with
  numbers. The translation now applies `Int` to that attribute.
- Before `--abort-latency` existed, C at 10,000 spans/s fell behind, and queued requests and retries took it to 17 GiB.

## Alternating comparison at 60be72c

One benchmark on the 32-core machine, with no rerun: a ladder of rates, then three rounds of two phases.
[The measurements](measurements-0.1.0.md#method) have the method and the medians. Each peer's driver started when the traffic
of the cluster beside it did.

| Ladder, spans/s | Ack p99, s | Settled, s | Cores | Spans per CPU-second | Sustained |
|---|---|---|---|---|---|
| Spanfold, 320,000 | 0.90 | 52.2 | 3.25 | 96,253 | Yes |
| Spanfold, 350,000 | 1.09 | 57.8 | 3.51 | 97,586 | No |
| Spanfold, 380,000 | 1.19 | 59.9 | 3.71 | 98,465 | No |
| B, 62,000 | 0.29 | | | 33,934 | Yes |
| C, 25,000 | 1.15 | | | 10,959 | No |

No attempt failed, and all results were right. The three clusters' similar p99 suggests a common cause, probably the shared
disk: its mean write latency was 2.1 ms, against 0.2 to 0.5 ms in the rounds. A cluster alone might sustain more.

| Spans per CPU-second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Phase 1: baseline, 165,900 spans/s | 48,409 | 48,600 | 19,954 |
| Spanfold with 10,000 rules, 224,000 | 94,379 | 80,621 | 52,398 |
| Baseline, 10,000 | 19,042 | 16,849 | 13,544 |
| A, 10,000 | 56,872 | 50,083 | Aborted |
| B, 10,000 | 32,362 | 30,801 | Aborted |
| Phase 2: Spanfold, 224,000 | 100,033 | 102,474 | 94,588 |
| B, 43,400 | 36,815 | 36,356 | 32,228 |
| C, 15,400 | 11,490 | 11,648 | 11,021 |
| Spanfold, 10,000 | 43,384 | 43,415 | 43,668 |
| C, 10,000 | 11,823 | 11,361 | 10,260 |

- With [batched reads, S2 blocks and profile-guided optimization](batched-reads.md), the headline rose from 80,466 (at
  214,200 spans/s) to 100,033, and at 10,000 spans/s from 37,143 to 43,415. At 70% load, the medians of the baseline, B and C
  are within 4% of the previous measurement.
- Spanfold's median peak RSS at 10,000 spans/s rose from 570 (560–806) to 720 MiB. The cause was not investigated.
- In phase 1 of rounds 2 and 3, the virtual CPUs waited 328 and 215 s for the host, against 2 to 4 s otherwise. In round 3
  even A had replies 11 s late. The baseline then sealed after 373 s and the 10,000-rule cluster after 214 s, with right
  results. Only summaries were kept, so it is unknown whether the disturbance lasted that long or the recovery was slow.
- The 10,000-rule run was in phase 1 to limit disk load, so its ratio to the 1,400-rule run includes that disturbance.
  The two belong in one phase.
- In phase 2 of round 3, B and C at 70% load had an ack p50 of 259 and 212 ms instead of 2 ms. The cause is unknown.
  The ratio at 10,000 spans/s exceeded 4 only in that round, because C was slower.
