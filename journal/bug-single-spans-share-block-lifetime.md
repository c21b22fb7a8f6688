# Single spans and kept traces shared their block's lifetime

- **Found by:** an independent tester (a model) of the connectors, and another of the core.
- **Symptom:** A few rejected spans kept 17 of 20 blocks off the bucket. With `--trace-retention=1m --span-retention=1h`, single spans were deleted after 100 s.
- **Cause:** A block holds both kinds. It was uploaded only after the span retention, and deleted at the trace retention.
- **Fix:** When the kept traces are due first, compaction splits the single spans into a block that stays on the workers. Uploading the whole block instead would make every lookup depend on the bucket.
- **Cost:** One more rewrite of such a block, which needs disk space. A trace retention below the span retention no longer frees the single spans' space.
- **Test:** `TestSingleSpanDoesNotDelayUploadOfKeptTraces`, `TestSingleSpansOutliveShorterTraceRetention`.
