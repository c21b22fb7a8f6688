# The web page and the usage endpoint

## Groups and bytes by rule

Counters in merge would make a request free, but every window would pay for them, and 1,400 entries per partition would go
into a cursor or a new row format. Measuring on request costs nothing while nobody looks, so `/usage` scans one window per
distinct window end, and caches the response. It defaults to sealed windows, whose rows need no merge.

Single requests, wall time, on a 2-core AMD EPYC machine that other work kept busy:

| Input | Sealed | Settled | Cached |
|---|---|---|---|
| 1,404 rules, 24,000 groups | 115 ms | 115 ms | 16 ms |
| 4 rules, 200,000 groups (`BenchmarkGetUsage`) | 124 ms | 288 ms | |

10M groups per window were not measured. The bytes are those of final rows, so they understate the residuals of quantile
and distinct-count rules, which hold every value until the window seals.

## No framework

`go install` cannot run a bundler, and a committed bundle can differ from its source. The page is therefore plain ES modules.
Without a template language, no code needs an HTML sink, so the Content-Security-Policy can disable all of them.

## Load from open tabs

`top` scans a rule, so repeating a chart's whole query every 10 s would let one forgotten tab occupy a query node. A refresh
fetches only windows that were unsealed, waits ten times as long as the last load took, and stops while the tab is hidden.

## Old responses

The health badge was drawn only after the windows had loaded, and the next load waited ten times as long as the last. A timeout
alone would not fix that, because a hidden tab sends no request that could fail. Health now has its own refresh loop, and expires by the wall clock.

The table of newest points reused the chart's rows, which are the top 10 of each window. A larger `top` only moves that error, and one
request per group does not find the groups that were never charted. The server now selects each group's newest row (`newest`), in memory
that is bounded by the number of groups returned. The page sends that second request only if a window has 10 rows.
