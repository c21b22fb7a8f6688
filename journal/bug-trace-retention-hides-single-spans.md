# Lookups hid single spans at a shorter trace retention

- **Found by:** an independent tester (a model) of the expiry fixes.
- **Symptom:** With `--trace-retention=1m --span-retention=1h`, a single span with a folded sibling got 404 after a minute.
- **Cause:** `hidesTrace` took the folded span for a deleted one.
- **Fix:** Only kept traces are hidden.
- **Cost:** None.
- **Test:** `TestTraceRetentionHidesSingleSpansOnlyOfKeptTraces`.
