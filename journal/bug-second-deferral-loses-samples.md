# Remote write dropped valid samples of a rule that was deferred twice

- **Found by:** an independent tester (a model) of the export fixes.
- **Symptom:** Of 3,000 groups, Prometheus refused 80%. Only 204 of the 600 valid samples arrived, and no counter showed the loss.
- **Cause:** A regression of the per-rule lanes. `addItem` appended an item although its own flush had just deferred the rule. The refusal of that item moved the start of the lane beyond unsent items.
- **Fix:** `addItem` checks again after the flush.
- **Cost:** None.
- **Test:** `TestItemAfterAFullRequestIsLeftToItsDeferredRule`.
