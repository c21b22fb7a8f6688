# One span under 100,000 label fields exhausted a node's memory

- **Found by** an independent tester (a model) of the pipeline's limits, with `many_label_fields_exhaust_memory`.
- **Symptom.** Under 1,000 rules with 100 fields in `by`, a span with 100 attributes of 4,000 bytes killed each node of 1.5 GiB that reduced it.
- **Cause.** The limits allow 400 MB of labels per span. Reduce held several copies, and checked its budget only between spans.
- **Fix.** The evaluators stop at 8 MiB of label texts per span, and reduce defers such a span. Store evaluates its rules in the order of their versions, 8 MiB at a time.
  When an output is full, the same commit saves the span with the next version. The span counts as evaluated only with its last rule, so its window cannot seal earlier.
  A rule preview had the same cause, and refuses above 32 MiB.
- **Cost.** Such a span takes up to seven commits of store, which compiles its rules again. Its window settles only then.
- **Tests.** `TestOneSpanStaysWithinMaxBytes`, `TestStoreDividesRulesOfOneSpanAmongOutputs`, `TestPreviewStopsAtMaxLabelBytes`.
