# The Prometheus view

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

Sealed and settled windows are different series in the plain view. For a counter, that would split each range of
`rate()` at the seal, so the whole counter has one label set. Making it depend on the query's range would break `x - x offset 1h`.

## Staleness at the newest window

A window settles up to a minute after its end. A stale marker at the end of the next window would leave most instant queries
at the current time empty, and no marker would repeat the newest count in charts. Range queries and subqueries get the marker,
and instant queries get it 5 minutes later.

## Explicit bounds

Cumulative `le` series under the rule's own name would make `sum()` count a span once per bound. The rule's name is
therefore a native histogram with custom buckets, and classic buckets have their own name.

## Where the engine assumes scraped data

| Assumption | Effect | Adaptation |
|---|---|---|
| A counter without a sample for 1.1 intervals has ended | At 20 spans/s with 10 s windows, `rate(x_total[1m])` at the current time was 6.2 | `rate()` and `increase()` end their range at the newest visible window |
| A NaN sum means NaN observations | `histogram_quantile(1, rate(x_total[5m]))` was NaN where rounding left the buckets below the count | The quantile and fraction functions get the total of the buckets as the count |

Both wrap entries of `promql.FunctionCalls`. The storage interface cannot do it: a range selector ignores stale markers,
synthetic samples would show in other functions, and a stored sum of 0 would make `histogram_avg` wrong instead of NaN.
