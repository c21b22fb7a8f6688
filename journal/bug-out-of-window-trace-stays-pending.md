# Traces of out-of-window spans stayed pending at the destination

- **Found by:** an independent tester (a model) of the export fixes.
- **Symptom:** Old error traces that arrived while a stream was missing were never forwarded with their final status.
- **Cause:** The recheck selected spans by their window, which says nothing about the arrival of an out-of-window span.
- **Fix:** It also selects out-of-window spans.
- **Cost:** One out-of-window span of an older kept trace in the same merged block can be forwarded again.
- **Test:** `TestRecheckRepeatsAnOldSpanOnlyIfItWasOutOfWindow`.
