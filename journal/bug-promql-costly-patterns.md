# Regular expressions in PromQL killed a node or outlived the timeout

**Found by** an independent tester (a model) of the fixes to the query limits.

| Symptom | Cause | Fix |
|---|---|---|
| One case-insensitive pattern disabled the memory budget | A regression of [the limit on case folding](bug-case-folding-stalls-rules.md). PromQL discarded its error, and later patterns were no longer charged | The error is returned |
| 15,000 groups exhausted the memory | Each thread of a match has a copy of all groups' positions | PromQL charges instructions times groups. TraceQL's fallback matcher had the same cause, and now compiles without groups, so that no stored rule is refused |
| One match of `label_replace` took minutes | The engine cannot interrupt it | Instructions times source bytes are limited per series |
| Many series with a costly match each outlived the timeout | The engine checks it neither in nor between those matches | Above an estimated 2^24 steps, an interruptible function replaces the engine's. It [copies its samples](bug-join-labels.md) |
| So did a label matcher | Prometheus's matcher cannot be interrupted | A costly match on a value above 256 bytes checks the request's context at each character, and any other before it starts |

**A regression.** Without its groups, a pattern with 70 nested alternations exceeded the parser's depth, and one search panicked every worker. A tester of the fix found that.
Keeping its groups kept their memory, so `lazydfa` now matches such a pattern without package `regexp`.

**Tests.** `TestCostlyPatternsAreRefused`, `TestFallbackHasNoCaptures`, `TestFallbackOfNestedAlternationsHasNoCaptures`, `TestMatchesOfManySeriesEndAtTheTimeout`, `TestInterruptibleMatchesChangeNoResponse`.
