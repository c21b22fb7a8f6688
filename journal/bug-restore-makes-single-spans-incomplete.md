# A restore made whole traces of single spans `incomplete`

- **Found by** an independent tester (a model) of trace statuses, by reading, and reproduced with `restore_makes_single_spans_incomplete.py`.
- **Symptom:** A `complete` trace of single spans, which was still in decide's memory at the backup, had the reason `old_root` after the restore, although it preceded the gap.
- **Cause:** The backup converted decide's log with its own copy of the expiry's code, which predated the [span counts](bug-complete-becomes-incomplete.md).
- **Fix:** It uses the expiry's encoders. A trace gets a row if a block with single spans is as new as the trace, and none of its spans is in the hold.
  Those two bounds are part of the objects' names, so an update cannot combine the index of one conversion with the counts of another.
- **Cost:** About 25 bytes for each such trace in a backup, and an estimated twice the memory to convert a partition. With single spans, each update transfers both objects again.
- **Test:** `TestTraceOfSingleSpansInMemoryIsCompleteAfterRestore`.
- **A changed test:** `TestLongFoldedTracesAreRememberedAcrossARestore` expected `folded_earlier` for a trace that was in memory at the backup. That trace now has a span count, so the test expects `late_error`, `backup_gap` and its 10 folded spans.
