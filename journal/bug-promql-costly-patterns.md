# Regular expressions in PromQL killed a node or outlived the timeout

**Found by** an independent tester (a model) of the fixes to the query limits.

| Symptom | Cause | Fix |
|---|---|---|
| One case-insensitive pattern disabled the memory budget | A regression of [the limit on case folding](bug-case-folding-stalls-rules.md). PromQL discarded its error, and later patterns were no longer charged | The error is returned |
| 15,000 groups exhausted the memory | Each thread of a match has a copy of all groups' positions | PromQL charges instructions times groups. TraceQL's fallback matcher had the same cause, and now compiles without groups, so that no stored rule is refused |
| One match of `label_replace` took minutes | The engine cannot interrupt it | Instructions times source bytes are limited per series |

**A regression.** Without its groups, a pattern with 70 nested alternations exceeded the parser's depth, and one search panicked every worker. A tester of the fix found that.
Such a pattern now keeps its groups, and so their memory (`TestFallbackCompilesPatternThatOnlyCapturesKeepShallow`).

**Still open.** Many series with a costly match each still outlive the timeout, and label matchers are not bounded. Limiting the total would refuse long alternations on many series,
which really take milliseconds. No other fix has been attempted.

**Tests.** `TestCostlyPatternsAreRefused`, `TestFallbackHasNoCaptures`, and the expected failure `TestMatchesOfManySeriesEndAtTheTimeout`.
