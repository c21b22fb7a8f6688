# A trace of single spans had the reason `expired` instead of `not_kept`

- **Found by** a developer (a model), while fixing [a related bug](bug-trace-retention-hides-single-spans.md).
- **Cause:** The status compared every trace's age with the trace retention, but single spans have their own.
  With the default retentions the mistake was the reverse: an expired single span was counted as folded.
- **Fix:** The view has the cutoff of the span retention, which applies to traces that are not kept.
- **Test:** `TestFoldedSiblingOfASingleSpanIsNotCalledExpired`.
