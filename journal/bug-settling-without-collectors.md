# Windows settle without a missing collector

Superseded by [withheld windows](withheld-windows.md).

**Found by** a review of the journal (by a model). It is the design of [settling.md](settling.md).

**Symptom.** While both nodes of a stream are down, windows settle without its spans. The response has a warning, which alert rules ignore. Nothing seals, and every span is stored.

**Why it stays.** Both copies of the spans are unreadable, so no node can count them, or know whether one is an error.

| Change | What it would break |
|---|---|
| Seal without the stream | P3: a sealed result would lack acknowledged spans. |
| Fold other spans meanwhile | P2: the stream may hold a timely error of their traces. |
| Do not settle | The promise to settle within 45 s. Two of 600 collectors would stop all teams' alerts, which resolve after 4 minutes without an evaluation anyway. |
| Fail only empty PromQL results, as in a stall | Every alert that is not firing would become an error. |

The brief promises only that these windows are labeled partial, which they are. `spanfold_missing_collectors:partial` marks them in remote write, and `SpanfoldNodeUnreachable` and
`SpanfoldResultsDelayed` fire. The case in which nothing marked them [is fixed](bug-outage-settles-empty-windows.md). The definition of a settled window now states the exception.

**Test.** `TestSettledWindowHasTheSpansOfAMissingStream` is expected to fail.
