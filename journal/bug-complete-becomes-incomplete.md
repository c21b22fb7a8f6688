# A complete trace of single spans became `incomplete`

- **Found by** an independent tester (a model) of request histories, with `complete_trace_becomes_incomplete.py`. After the trace
  memory, 17 of 17 traces had the reason `old_root`, with every span still stored.
- **Cause:** Decide saved the span count only of kept traces. Without the count, a folded sibling cannot be ruled out.
- **First fix, replaced:** Decide archived the traces that matched a block with single spans. The archive [needs memory](bug-archive-memory-grows.md), so that covered
  only 1,024 traces per minute and partition, and none of an unreadable or uploaded block.
- **Fix:** Those traces get a row in the new [span counts](../docs/formats/folded-index.md#span-counts), in place of their second fingerprint. Only a status reads the rows, and only
  after a match of the first fingerprint, so they need no bound. A block that decide cannot read matches every trace. Rows of the first fix are still read.
- **Cost:** About 25 bytes of disk per such trace, for two trace retentions: an estimated 150 GB per day in which every span of 2M per second is stored.
  If all spans of a later stay in memory are folded, the reason is `folded_earlier` without a count, where the first fix had one.
  A trace that decide has forgotten stays `incomplete` after an accepted loss, or beyond `--trace-retention`, because a later error of it may be gone.
- **Tests:** `TestCompleteTraceOfSingleSpansStaysComplete`, `TestManyTracesOfSingleSpansStayComplete`, `TestForgottenCountsProveOnlyWhatTheyCover`.
