# The single spans of adopted traces expired at the span retention

- **Found by** an independent tester (a model) of [the adoption](bug-salvage-omits-new-blocks.md), with `adoption_expires_spans_of_kept_traces`.
- **Symptom.** After an etcd restore, error traces returned with their single spans, and lost those at `--span-retention` instead of `--trace-retention`.
- **Cause.** The expiry retained a single span only if decide's summary kept its trace. Decide has no summary of an adopted span.
- **Fix.** The expiry also searches the blocks of the windows that a recovery has lost for a span that keeps the trace (`compact/forgotten_keeps.go`). It waits for the adoption, because that span may still be unlisted.
  After a read error it retains the block's single spans, so it does not depend on the bucket.
- **Cost.** Without a loss of metadata, none. With one, each expiring block near the lost windows is looked up in up to two hours of its partition's blocks.
- **Limit.** The search covers the blocks stored within an hour of the single span. While a disk is nearly full, the expiry does not wait for the adoption, which may need that space.
- **Test.** `TestAdoptedTraceRetainsItsSingleSpans`.
