# A complete trace of single spans became `incomplete` (partly open)

- **Found by** an independent tester (a model) of request histories, with `complete_trace_becomes_incomplete.py`. After the trace
  memory, 17 of 17 traces had the reason `old_root`, with every span still stored.
- **Cause:** Decide archived the span count only of kept traces. Without the count, a folded sibling cannot be ruled out.
- **Fix:** Before it forgets traces, decide probes the Bloom filters of its partition's blocks with single spans, and archives the matches.
  The row's flag is inherited, so a span that is folded later is archived too. The script now finds none of 17.
- **Cost:** One catalog read per partition and minute, and up to an estimated 45 MB per partition for 14 days. A later error continues the archived trace,
  so it can expire with it, up to an eighth of the retention earlier. Its `folded_span_count` then includes single spans that had expired.
- **Still open:** Only 1,024 traces are archived per expiry, about a minute of one partition, and none from an unreadable or uploaded block. The others still become `incomplete`.
  Without the bound, a budget that every trace exceeds would add an estimated 13 GB [of memory](bug-archive-memory-grows.md) per day at 2M spans/s.
  A collection of counts that only queries read would need no memory. It was not built.
- **Tests:** `TestCompleteTraceOfSingleSpansStaysComplete`. `TestManyTracesOfSingleSpansStayComplete` is expected to fail.
