# Ad hoc metrics over stored traces

| Target | Result |
|---|---|
| Results about errors are exact | **Met**. Random queries also equal a naive evaluator at a sample ratio of 1: 250 over three blocks, and 60 on a running cluster |
| The true value is within the margin in 95% of the cases | **Met** over the values of each query: 97 to 100%. The worst single value, a sum with a long tail, was covered in 182 of 200 samples |
| 10M stored spans per core-second | **Met** only for a scan from memory with few groups: 12 to 13M. **Missed** with many groups (4 to 8M), by `compare` (0.8 to 2M), and in a running cluster (4 to 5M) |

Not measured: 24 workers, object storage, and a range that is large enough to be thinned.

## Problem

Stored traces are a biased sample, so metrics queries got status 501, and Traces Drilldown did not start. A question about the past needed a rule that had existed then.

## Weights and margins

A span counts as the inverse of the probability that it was stored. The weight is per span, not per trace: after a late error, the earlier spans exist only if the trace was sampled, and the later ones always.

Traces are the unit of sampling, so the variance is the sum of `w(w-1)y²` over the traces' totals `y`. Three things make that too small:

| Cause | Answer |
|---|---|
| A trace's parts are in different blocks, and their squares add up to less | Each part's square is multiplied by the number of blocks within a minute whose Bloom filters have the trace. That is an upper bound |
| With few sampled traces the estimated variance is itself low, and with none it is 0 | A score interval, in which the variance grows with the true value. The margin is its longer side |
| A small group has not seen a large trace | Below 30 traces, it takes the variance per unit of the whole query |

These were built together, and not measured apart. `TestMarginsCoverTrueValues` draws 200 samples at 3% and 10% from 30,000 traces with long-tailed sizes and durations, a third of them in two blocks:

| Query | Covered | Share of the margin that would cover 95% |
|---|---|---|
| Rate | 97.2% | 0.94 |
| Count, sum and average by service | 98.4, 97.8 and 98.1% | 0.79, 0.80 and 0.76 |
| Histogram; `compare` | 99.2; 99.3% | 0.71; 0.69 |
| Quantiles by service | 100%, of the third that have a margin | 0.45 |

On a running cluster with a ratio of 0.5, 9,000,000 spans were estimated as 9,004,000 ± 72,000.

## Choices

- **The range is cut to what is stored.** Otherwise the last 45 s would be low values that are called exact.
- **A large range reads every n-th row group.** Those are ranges of trace IDs, so they are a sample of traces. Choosing partitions instead, as previews do, depends on their splits, loads few workers, and ends at one partition.
  A block with under 64 selected row groups is read whole, so a rare service keeps its precision without a probe.
- **Quantiles keep distinct values** until there are too many, and then drop bits of the mantissa. So those of errors are usually exact.

## Speed

`BenchmarkMetrics` scans 1.2M generated spans in memory, on an idle AMD EPYC with the compiler profile. Medians of 3 runs, in ns of CPU time per stored span, including the merge and the series.
The cluster is that of [searches](whole-trace-search.md#measurements); its figure is the CPU time of all workers, over an estimated 5.1M stored spans.

| Query | From memory | Cluster |
|---|---|---|
| `{} \| rate()` | 77 | 237 |
| Root spans | 75 | 192 |
| Errors by service | 79 | 231 |
| Histogram of durations | 84 | 235 |
| Quantiles | 102 | 238 |
| Average by route | 127 | |
| By service and status code | 202 | |
| Quantile by service | 269 | 517 |
| By root name | 271 | 1,270 |
| `compare` of root spans; of all spans | 494; 1,182 | 950; 2,150 |

| Change | Gain by itself |
|---|---|
| `true` and uncacheable fields no longer keep a condition from its direct test. Drilldown sends `nestedSetParent<0 && true` | Root spans: 126 to between 61 and 94, on a busy host |
| `compare` caches each stored value's groups, and sums per resource | All spans: 2,557 to 1,316. Root spans: none |
| `compare` skips the literals of an attribute that has too many values | Within the noise there; 1,316 to 1,269 |
| Integers are decoded without branches, and resources only on demand | `{} \| rate()`: 90 to 77, with overlapping ranges |

## What stands in the way

In the cluster's profile of `{} | rate()`, decoding the fixed columns of each row group took 41%, counting 27%, and reading and verifying the row groups 15%; no function had over 8% by itself.
A query reads every byte of a row group, 69 per span here, although this one needs about 10. Reading only some frames needs their offsets outside the row group, which is a change of the format.
