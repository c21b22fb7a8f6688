# A many-to-one join killed a query node

- **Found by** an independent tester (a model) of the query limits, with `group_left_crashes_node`.
- **Symptom.** `group_left` of 30,000 series with one label of 100 KB exhausted the node's memory.
- **Cause.** The engine caches each result under both whole label sets, copies the listed labels, and counts neither.
- **Fix.** Each join is charged the series of its "many" side times the largest label set of its "one" side, from the AST and after each selector has loaded. Above 256 MiB the query gets 422.
- **Cost.** The estimate counts the series that the "many" side loads, even if it aggregates them, so it may refuse a query that would fit.
- **Second fix.** The estimate assumes one match per series, but a match that changes at each step multiplies the cache, also without `group_left`. A function around each operand now
  finds the distinct pairs before the engine joins them, and charges their further copies and result series.
- **A regression.** The engine counted that function's input and output, so joins reached `--promql-max-samples` up to twice as early. A tester of the fix found that, with `join_hook_exceeds_sample_limit`.
  One call now consumes the samples and another returns them, so that the engine counts only one further step. That costs 24 uncounted bytes per sample of one operand at a time.
- **Tests.** `TestLabelsOfJoinsAreBounded`, `TestJoinsAreChargedForLoadedLabelsOfTheirOneSide`, `TestLabelsOfJoinWithChangingMatchAreBounded`, `TestRepeatedPairsOfJoinAreChargedOnce`, `TestHooksDoNotCountTowardsSampleLimit`.
