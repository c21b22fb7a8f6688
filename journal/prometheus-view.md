# The Prometheus view

> Superseded in part: windows now [settle in 20 s](settling.md), and a query at the current time moves back by that.

## Where a counter starts

Results are per window, and `rate()` needs a running total.

| Origin | Problem |
|---|---|
| The rule's first window | A cold query reads 400 days, 576,000 rows per group. Retention lowers the value, and every group that ever existed stays a series. |
| The same, with totals stored at sealing | Every seal rewrites every group ever seen, whether or not anyone reads counters. |
| The start of the query | Cheapest, but the value at one time differs between queries, and so does `rate()`, which limits its extrapolation by the distance to zero. |
| UTC midnight (chosen) | One reset a day. The value depends only on stored results, and a cold query reads at most 1,440 extra rows per group. |

A zero just after each midnight would make every reset explicit, but the extra point lowers the mean sample distance, and
`rate()` then stops extrapolating to the start of its range. So the zero is added only when the day's first value is not below
the previous day's total.

## Staleness at the newest window

A window settles up to a minute after its end. A stale marker at the end of the next window would leave most instant queries
at the current time empty, and no marker would repeat the newest count in charts. Release 0.1.0 delayed the marker by 5 minutes
for instant queries. That helped only plain selectors: under one span per second in 5 s windows, `sum_over_time(x[15s])` was
empty and `absent_over_time(x[2s])` was 1. After a stall of 5 minutes every query was an empty success, which resolves alerts.

| Option at an unsettled time | Outcome |
|---|---|
| Cut the range at the settled boundary, and warn | An alert's count varies with the phase, and nearly every response at the current time has a warning. Kept for steps of a chart. |
| Move each selector back by itself | `x - x offset 1m` reads one window twice, and is 0. |
| Move the query's time | `time()` moves too, and so does a selector whose offset already makes it settled. |
| End a range query at its last settled step | With a step of a day, the last step's settled windows vanish from the total. |
| Move all selectors of one time together, if any needs it (chosen) | A silent move would be wrong for a report that names a past time, so that gets a warning. |

## Detecting a stall

`query.Coverage` serves both APIs. A window normally settles 10 s + the hold + at most one flush after its end. It is overdue one
more flush and 20 s later. Alert rules ignore warnings, and `x > 100` is empty both when all is well and when the input is old,
so any empty response during a stall is an error.

The stored cluster time stops with the coordinator, which is itself a cause of stalls. The query node's wall clock would report
a permanent stall if it were a minute ahead. So the node continues the last change of the polled cluster time on its monotonic clock.

In the native API, a line of warnings would break every reader that takes each line for a row, and a field on sealed rows would
make them change when a late span is rejected. Warnings are headers, and a field on partial rows.

Not detected: refusals by single collectors, and clients that reach no collector. Their windows settle on time with fewer spans.

## One period for all selectors of a range

Release 0.2.0 decided each property per selector, which is right for one selector and wrong for their ratio.

| Per selector | Wrong answer | Now, per query |
|---|---|---|
| `rate` divides by the time that the rule covers | 10% errors gave a ratio of 3 for a new error rule | It divides by the period, and warns. |
| A range ends at the rule's own last window | Two rules of the same spans, at 1m and 5m, had a ratio of 1.94 | A period lies between boundaries that all share. |
| `partial` marks each unsealed window | `sum(avg_over_time(x[2m]))` was 20 instead of 10 | One label for the query |
| An instant query moves to the newest settled window | Evaluations at second 45 read windows 553, 554, 554 and 556 | It moves by a constant. |
| A range adds the buckets that two layouts share | A p99 of 0.1 s read 2.49 s | The period starts at the change. |

Rejected on paper:

| Option | Problem |
|---|---|
| Align to the longest interval | 5m has boundaries that 2m lacks, and a rule's interval changes over time. A boundary is therefore any time inside no window. |
| Rewrite `f(x[R])` to `last_over_time(f(x[R])[L:L])` | No querier code, but with R=7m and L=5m the points of a chart add up to more than the total. |
| Align every function | One daily rule would empty `sum_over_time({team="a"}[5m])`, and delay `absent_over_time` by a day. |
| Shorten only the selector whose bounds change | `rate(x_bucket{le="1"}[5m]) / rate(x_count[5m])` would drop to a fifth. |
| Label a query partial only if it reads an unsealed window of its rule | An alert on an hourly rule would change its labels twice an hour. |
| Any overlap with an outage interrupts a window | After a restart of two minutes, a daily rule would fail for a day. |

`model_test.go` compares values, labels, warnings and failures with a model that works second by second, over random intervals, bounds, gaps and
outages. Its first 600 histories found three faults in the new code: the move to the last complete window depended on the order
of the selectors, a long window hid a gap from the warning, and `sum_over_time` and `increase` disagreed on a window longer than their range.
A second test removes each of seven rules from the model, and expects a difference.

## Explicit bounds

Cumulative `le` series under the rule's own name would make `sum()` count a span once per bound. The rule's name is
therefore a native histogram with custom buckets, and classic buckets have their own name.

## Where the engine assumes scraped data

Release 0.1.0 wrapped entries of `promql.FunctionCalls`, and found the query by the address of an AST node. `increase` still
extrapolated, and needed two samples. The statement's AST is now rewritten between preparation and execution.

| Option for `increase` and `rate` | Outcome |
|---|---|
| The engine's `anchored` ranges | They difference the float counter. After a sum of 1e300 or NaN, the rest of the day is 0 or NaN, and a negative sum is a reset. |
| `sum_over_time` of the windows, divided by the range | Wrong for a range of 90 s or a change of interval. An idle series is absent instead of 0. |
| The querier computes each step, and the engine looks it up in a range of 1 ms (chosen) | It must derive the engine's step times, which a test compares for offsets, `@` and subqueries. |

The first two were rejected on paper. The sum slides without rounding: in a float while all values are small integers, and otherwise
in a `big.Float`. The first version computed all series when they were selected. At a step of 15 s that charged four times as many
samples as before, so the values are now computed when the engine opens a series.

| Other assumption | Adaptation |
|---|---|
| A range function is cheap enough to check for cancellation once per series | `EnableQueryCost` checks at each step. |
| A NaN sum means NaN observations, so `histogram_quantile(1, rate(x_total[5m]))` is NaN where rounding leaves the buckets below the count | The argument runs as its own query and is recounted. A sum of 0 would be simpler, but the engine then searches from the top, which changes a median that falls between two buckets. This can go once histograms record a sum. |
| A label value is below 16 MiB | One attribute of 17 MiB crashed two workers of a cluster with remote write. Values are truncated at 1 MiB and get a hash. |

CPU time per query in `BenchmarkLastHourOfADay` with 1,000 groups, from two alternating runs on a busy 2-core machine:

| Query | 0.1.0, ms | Now, ms |
|---|---|---|
| `calls` | 62, 63 | 68, 66 |
| `rate(calls_total[5m])` | 94, 90 | 84, 89 |
| `histogram_quantile(0.99, calls)` | 1,187, 1,181 | 969, 942 |
| `histogram_quantile(0.99, rate(calls_total[5m]))` | 1,902, 1,714 | 1,373, 1,361 |

The plain selector's loss is probably the engine's checks for cancellation; it was not profiled.
