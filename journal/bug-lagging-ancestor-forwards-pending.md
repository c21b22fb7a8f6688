# A lagging ancestor made a child forward `pending`

- **Found by** an independent tester (a model) who reviewed partition splits.
- **Symptom:** at any time after a split, a trace with a late error was forwarded as `pending`, without its reasons and its folded count, if the store of an ancestor was one commit behind. No later span corrected that.
- **Cause:** a trace was pending until store had passed its last cut in all ancestors, although they store nothing of it from after the fork.
- **Fix:** a child's store cursor records the cut of its fork. Once all ancestors have passed that, only the child's own cursor counts.
- **Test:** `TestChildForwardsFinalStatusWhileItsParentLags` in test/simulation.
