# Small queries of a distinct count killed a node (partly fixed)

- **Found by** an independent tester (a model) of [the memory guard's exemption](bug-memory-guard-cancels-small-queries.md), with `exempt_distinct_queries_kill_node`.
- **Symptom:** at 60,000 spans/s, eight concurrent queries of `count_distinct_over_time(trace:id)` killed a query node of 384 or 512 MiB. Before the exemption they got 503.
- **Cause:** the estimate has only the result, and not the values that are merged for an unsealed window, about 60 MiB per request.
- **Fix:** no request that reads a distinct count or a quantile is exempt.
- **Cost:** other roles' growth near the memory limit can cancel those requests again.
- **Open, without an attempt or a test:** a node of 256 MiB was killed before the guard acted, as in release 0.3.0. Concurrent requests each merge the same window, and a canceled merge fills no cache.
- **Test:** `TestRulesThatMergeValuesAreNotExempt`.
