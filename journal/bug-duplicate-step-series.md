# Two failing large merges made /metrics return 500

- **Found by** an independent tester (a model) of the operator's tools, with `failing_large_merges_break_metrics`.
- **Symptom.** After two of three workers failed, every scrape of the third failed, so no alert about the cluster could fire.
- **Cause.** Four loops share the name "merge large windows", and each failing one added the same `spanfold_step_failing` series.
- **Fix.** A scrape reports each step once. It costs nothing.
- **Test.** `TestFailingLoopsOfOneStepAreOneSeries`.
