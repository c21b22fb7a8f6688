# Forwarding skipped blocks after a rewrite raised `PeakTime`

- **Found by** an independent tester (a model) who read the expiry fixes. It was then reproduced in the simulation only. No release has it.
- **Symptom:** after the destination was down for longer than the span retention, some kept traces were never forwarded.
- **Cause:** the expiry of single spans raises a block's `PeakTime` to the time at which their trace was kept. Forwarding began its next catalog read 30 minutes before that, and missed the unsent blocks in between.
- **Fix:** after a rewritten block, the read starts from its `MinTime`.
- **Cost:** a wider catalog read if the clock had stepped back.
- **Test:** `TestForwardingSkipsNoBlockAfterRewriteRaisesPeakTime` in test/simulation.
