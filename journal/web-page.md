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

## Views for an incident

| Target | Result |
|---|---|
| A worker that is paused 97% of the time is not "healthy" | **Met** on real processes: stopped for 485 of every 500 ms, it reported at least 95%, and status had the problem |
| The pipeline view is readable with 3,000 collectors and 120 workers | **Met** with a mocked response. The real one lists 10 collectors. Its latency at that size was **not measured** |
| The services with errors stay cheap at 12M spans/s | **Not measured**; the estimate is below |

**Paused workers.** The coordinator's list of slow workers could not be the problem in status: it starts at 1.7 times the median, is relative, holds an eighth of the workers
at most, and outlasts its cause by minutes. It is a warning. The CPU probe already knew the time in which the process was not scheduled, so the worker now reports that, as the median of 9 samples:
a mean would turn one long pause into a lasting problem. The threshold is 60%, because the probe counts 25 ms of each cycle as running, and so should see only 75% of a pause of 97 ms in 100.
Collectors have no probe.

**Step delays.** In every poll's report they would cost bytes each second, for a page that is rarely open. The exported histograms are cumulative, so they need two requests, and say nothing
about a step that has stopped. The query node therefore asks each worker for the newest delay or the age of the oldest awaited cut, whichever is greater.
A paused worker sees a cut late, and so understates its own delays; it is listed first by its state.

**Services with errors.** A built-in rule would cost every span at every collector, also while nobody looks. An ad hoc metric costs only the open tabs. With 5% of 12M spans/s stored, 2 minutes are 72M spans:
7 core-seconds at the scan's target rate, spread over all workers. Every 10 s that would be 0.7 cores per tab, so the page waits a second for each MiB read, up to 2 minutes, which gives 0.06.
It does not use the query's duration, which more workers shorten without lowering the cost. Tabs do not share the result; a cache on the query node is the next step if many stay open.

**What the screenshots showed, and no assertion did.** The graph centered its columns, so a phone showed an empty corner, and an edge that skipped a column passed behind a service, and looked like two calls.
Columns now start at the top, and such edges run between the rows.

**Problems.** The first grouping of problems collapsed all with one remedy, which would have hidden a second paused worker. Only those whose remedy names their node are collapsed now.
