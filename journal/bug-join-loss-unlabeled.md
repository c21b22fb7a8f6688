# Results across spans near a loss passed for exact outside the query API

**Found by** an independent tester (a model), from the code, and confirmed by unit tests.

**Cause.** An accepted loss or the gap of a restore also makes the windows within `join_windows` partial, and a loss of the join's own state earlier ones. Only queries applied that.
Remote write sent those windows without `partial="true"`, and `spanfold inspect` printed them as sealed. A restore dropped the loss's `join_start`, so the restored cluster called windows with lost tuples sealed.

**Fix.** Those readers ask `Snapshot.HasRuleLoss`, and a restore keeps `join_start`. `TestRuleAcrossSpansIsLabeledPartialNearDataLoss` and `TestRestoreKeepsLossOfRulesAcrossSpans` cover it.
