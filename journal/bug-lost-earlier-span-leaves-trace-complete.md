# After an accepted loss, a trace that lacked an earlier span had no `verified_since`

- **Found by** an independent tester (a model) of trace statuses, with `lost_earlier_span_leaves_sampled_trace_complete.py`.
- **Symptom:** A sampled trace lost its first span with the archive row. After the loss it got a root that started then, and was `complete` without a qualification.
- **Cause:** `verified_since` covered only the gaps of restores, and the reset of the folded index, which sampled traces do not use and a lost stream does not cause.
- **Fix:** It is also at least the end of each loss of windows within the trace retention. A Tempo search that returns such a trace has a warning, as a lookup already had.
- **Limit:** The status stays `complete`. No surviving record distinguishes this trace from a new one, so the alternative is that no trace is complete for a whole retention.
- **Cost:** Every complete trace has `verified_since` for one trace retention after a loss. An unsampled one whose root was rejected is `unverified` for that time.
- **Tests:** `TestCompleteTraceCoversNoLoss`, `TestLimitedPeriodHasWarning`.
