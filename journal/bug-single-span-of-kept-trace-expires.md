# A single span expired although its trace was kept

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** Of 40 roots whose errors came after the trace memory, 13 or fewer outlived the span retention.
- **Cause:** Compaction kept a single span only if decide had first seen its trace before the block was stored, because lookups select blocks by that time.
- **Fix:** It keeps the span whenever the trace is kept, and raises the block's `peak_time` so that lookups select it.
- **Cost:** Lookups open such a block for up to one span retention more of traces. The span gets the trace retention from its own storage, so the later error outlives it.
- **Test:** `TestSingleSpanStaysIfItsTraceIsKeptAfterTraceMemory`.
