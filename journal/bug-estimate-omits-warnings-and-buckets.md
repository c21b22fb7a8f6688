# The PromQL memory estimate omitted warnings and summed buckets

- **Found by** an independent tester (a model) of [the memory guard's exemption](bug-memory-guard-cancels-small-queries.md), as leads. No release has it.
- **Symptom.** 200 nested calls of `histogram_quantile(time(), ...)` were exempt from the guard, and took 395 MiB of a node's 512 until their timeout. No node was killed.
  A sum over time of histograms with different buckets was exempt too; only a unit test shows that.
- **Cause.** The engine keeps one warning per distinct invalid parameter, and so one per step. A sum has the buckets of all its inputs, and the estimate had only those of the largest.
- **Fix.** The estimate has a warning per step of each quantile or ratio whose parameter varies, and assumes that every histogram has the buckets of all loaded ones.
- **Cost.** Slightly fewer requests are exempt.
- **Tests.** `TestUnrelatedHeapGrowthCancelsOnlyLargeRequests`, `TestHistogramsThatWidenAreNotExempt`.
