# One native histogram rule stopped remote write for all rules

**Found by** an independent tester (a model), with Prometheus 2.42 and the command of the getting-started guide.

**Symptom.** After any team applied `histogram_over_time(duration)`, no rule's samples arrived, even after that rule's deletion.

**Cause.** Without its feature flag, Prometheus answers `500 "native histograms are disabled"`. That was retried like any 500, and no
partition passes a window before all have sent it.

**Fix.** After exactly this response, the window's requests omit native histograms. They count as rejected when the cursor passes them,
so a retry counts none twice, and status names the rule and the flag. Each window tries them again. Any other 500 is still retried,
and so is this one for a request without native histograms.

**Rejected designs** (not built). Isolating each group as invalid data takes several requests per group. Retrying the rule in its lane
builds a backlog that outlasts the rule.

**Cost.** One refused request per partition and window, or three for a single group. Histograms of the windows before the flag is set are not sent
later; they remain in Spanfold.

**Tests.** `TestDisabledHistogramsAreCountedAndCostNoFloatSample`, `TestHistogramRefusalOfFloatSamplesIsRetried` and
`TestResponsesOfRemoteWriteReceiversAreClassified`.
