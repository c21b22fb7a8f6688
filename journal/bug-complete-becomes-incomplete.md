# A complete trace of single spans becomes `incomplete` (open)

**Found by** an independent tester (a model) of request histories, with `complete_trace_becomes_incomplete.py`. After the trace
memory, the reason is `old_root`, with every span still stored.

**Cause.** Decide archives the span count only of kept traces, and does not learn which single spans are stored. Without the
count, a folded sibling cannot be ruled out.

**Fix.** None was implemented. Store would have to tell decide which traces to archive, and while a stream is missing that is
every trace, each with a Bloom filter entry in memory.

**Rejected.** Calling such a trace complete without its count would turn a conservative answer into a false one.

**Test.** `TestCompleteTraceOfSingleSpansStaysComplete`, an expected failure.
