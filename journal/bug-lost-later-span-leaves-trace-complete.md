# After an accepted loss, a trace was `complete` without a lost span

- **Found by** an independent tester (a model) of trace statuses, by reading, and reproduced with `lost_later_span_leaves_trace_complete.py`.
- **Symptom:** An error trace got another span after `--trace-memory`. Once the loss of that span's block and archive row was accepted, the trace was `complete` as of the present.
- **Cause:** The surviving row counts exactly the surviving spans, and the loss covers only the windows that were open at its acceptance. A lost stream can hide a later span in the same way.
- **Fix:** Nothing that survives distinguishes this trace from one that had ended, so `as_of` is limited, as for [a restore's gap](restore-gap.md). It is at most the start of each later loss.
  If later blocks are lost too, it is at most `--trace-memory` after the trace's last window, because an earlier span would be in the surviving row.
- **Cost:** The `as_of` of complete traces from before a loss no longer advances, even if only results were lost.
- **Tests:** `TestStatusDoesNotCoverSpanThatIsLostWithItsSummary`, `TestCompleteTraceCoversNoLaterLoss`.
