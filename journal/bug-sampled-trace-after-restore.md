# A sampled trace that lost its root in a restore's gap was complete

**Found by** an independent tester (a model) of the operator's tools, with `restore_calls_sampled_trace_complete.py`: 5 of 300 traces were `complete`
with one of two acknowledged spans, and had no `verified_since`.

**Cause.** The trace memory was applied only before a gap. Other traces were caught by their missing root or by `verified_since`, but sampled ones skip both
checks, because none of their spans is folded.

**Fix.** The trace memory applies on both sides, as documented, and a later sampled trace has the gap's end as `verified_since`.

**Cost.** If `--trace-memory` exceeds `--max-clock-skew`, traces are `incomplete` for that much longer after a restore.

**Test.** `TestSampledTraceAfterGapIsQualified`.
