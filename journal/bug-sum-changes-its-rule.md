# A counter's stale marker conflicted with the rule that took its name

**Found by** an independent tester (a model), who added and deleted `X:sum` beside a histogram `X`, with a real Prometheus. Five changes made it refuse 15 samples as duplicates, including valid buckets, and status reported them.

**Cause.** `X_sum` passed to the other rule. One rule sent a stale marker, and the other a value, for the same series and time.

**Fix.** A series gets no stale marker if another active rule has its metric name.

**Cost.** A group that the other rule lacks stays at its last value for Prometheus's lookback of 5 minutes. `X_sum` still restarts at 0, and omits the late spans of earlier windows: 0.04% of the sum in that run.

**Test.** `TestSeriesGetsNoStaleMarkerIfAnotherRuleContinuesIt`.
