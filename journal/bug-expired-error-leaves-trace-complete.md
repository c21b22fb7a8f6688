# A trace was `complete` without its expired error

- **Found by** an independent tester (a model) of [the span counts](bug-complete-becomes-incomplete.md), with `expired_error_leaves_trace_complete`. No release has this bug.
- **Symptom:** With `--trace-retention` below `--span-retention`, a single root, a later error and its expiry, any further span made 87 of 87 traces `complete`.
  The accepted loss of an object of the folded index did the same to 240 of 299 (`lost_index_leaves_trace_complete`).
- **Cause:** The status allowed for expired or lost history after a forgotten count only if the trace had not returned since.
- **Fix:** It always does. Such a trace is `unverified`.
- **Cost:** A whole trace is also `unverified` if it began with single spans before an accepted loss or over a trace retention ago, paused for `--trace-memory`, and returned.
- **Test:** `TestForgottenCountsProveOnlyWhatTheyCover`.
