# `folded_span_count` was too low or too high

- **Found by** an independent tester (a model) of the core, with `folded_count_omits_earlier_spans.py` and a random load of single spans.
- **Symptom:** 10 of 10 traces with 6 folded spans, 5 of them before a pause beyond `--trace-memory`, said `late_error` with a count of 1.
  44 of 1,440 traces whose single spans had expired before their error counted those as folded.
- **Cause:** Only an otherwise complete trace was searched in the folded index, and only a trace that was not kept could have expired single spans.
- **Fix:** Every trace with a count is searched, and a match replaces the count with `folded_earlier`. Compaction records up to which time it has deleted
  single spans. A trace that began before that, and was kept over `--span-retention` later, is `expired`.
- **Cost:** An incomplete trace needs a search of the index too. Such a late error is `expired` without a count even if its earlier spans were folded.
- **Tests:** `TestFoldedCountOmitsNoEarlierSpan`, `TestExpiredSingleSpanOfKeptTraceIsNotCountedAsFolded`.

## After a refusal or a raised retention

- **Found by** an independent tester (a model) of trace statuses, by reading. Only tests have shown it.
- **Symptom:** `late_error` still counted expired single spans as folded. The status was `incomplete` either way.
- **Cause:** The check assumed that an error after the deletion has a window at least `--span-retention` after the trace's start. Late delivery alone does not break that, because ages are measured against
  the admission floor. But the retention may have been shorter, the error may have been in the hold, and a refusal stops the floor and not the expiry.
- **Fix:** Compaction records the least such delay of its deletions, in `keep_delays`. A trace that may have been kept after one is `unverified`, without a count.
- **Cost:** Such a trace has no count even if its spans were folded. Deletions by earlier releases are not recorded.
- **Tests:** `TestRaisedRetentionDoesNotCountExpiredSingleSpanAsFolded`, `TestCountOfFoldedSpansIncludesNoDeletedSingleSpan`.
