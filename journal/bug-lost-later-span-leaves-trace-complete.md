# After an accepted loss, a trace was `complete` without a lost span

- **Found by** an independent tester (a model) of trace statuses, by reading, and reproduced with `lost_later_span_leaves_trace_complete.py`.
- **Symptom:** An error trace got another span after `--trace-memory`. Once the loss of that span's block and archive row was accepted, the trace was `complete` as of the present.
- **Cause:** The surviving row counts exactly the surviving spans, and the loss covers only the windows that were open at its acceptance. A lost stream can hide a later span in the same way.
- **Fix:** Nothing that survives distinguishes this trace from one that had ended, so a trace that precedes lost windows is `incomplete`, with the reason `unverified`.
- **Failed attempt:** The first fix only limited `as_of`, as for [a restore's gap](restore-gap.md). Another tester showed with `forwarded_complete_after_accepted_loss.py` that forwarding and the Tempo API,
  which have no `as_of`, still presented 100 of 100 such traces as whole. The limit for a gap was hidden from the Tempo API too, whose lookups and searches now have a warning.
- **Cost:** Every trace from before lost windows is `incomplete` until it expires, also after a recovery of the metadata, and even if only results were lost: the record does not say that. A loss of only trace blocks has no such effect.
- **Tests:** `TestStatusDoesNotCoverSpanThatIsLostWithItsSummary`, `TestCompleteTraceCoversNoLoss`, `TestLimitedPeriodHasWarning`, `checkTempoWarningsOfGap` in `test/clients/backup`.
