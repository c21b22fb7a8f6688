# Tuning the peer

[docs/peer-benchmark.md](../docs/peer-benchmark.md) describes the benchmark. Every figure here is one run on a 2-core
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
