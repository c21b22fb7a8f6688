# A restore lost spans of traces that the new cluster had already seen

**Found by** an independent tester (a model) of restores, with `restore_folds_spans_of_kept_trace` and `restore_hides_single_spans_of_kept_trace`.

**Symptom.** The new cluster accepted a span of a backup's error trace before the restore. Later spans of that trace were folded, and the early span vanished from lookups at `--span-retention`.

**Cause.** Decide searched the archive only when a trace entered memory, so the trace was not kept. It then left memory without an archive row. The restored row alone bounded
the lookup, which therefore skipped the new cluster's blocks.

**Fix.** At its first cut after the restore has ended, each partition searches the archive again for every trace in memory, and commits the merged states with that cut's number.
A trace may have left memory before then, so the lookup of a restored trace includes the blocks up to that cut.

**Cost.** One pass over the traces in memory, also once after the upgrade of a cluster that was restored earlier. Lookups of restored traces read more blocks.
The cursor has the optional field `restore_end_cut`.

**Tests.** `TestRestoredTraceInMemoryKeepsLaterSpans`, `TestSpanStoredBeforeRestoreOutlivesSpanRetention`.
