# Running tasks delayed the discarding of lost objects

**Found by** a rerun of the testers' scripts, in which `recover_deletes_compacted_data` failed once in 36 runs.

**Symptom.** After `node recover`, 0 of 8 error traces were readable, status named an unreadable block, and the merged objects were gone.

**Cause.** The salvage had copied the merged objects under new names. But a lookup gets 503 until the lost blocks' entries are
discarded. That commit compares the partition's cursors, which were read before the whole catalog and the nodes' file lists. Decide
commits at every tick, and the same snapshot wakes both, so the discard could lose any number of times. The logs of the failed run
were not kept. In repeated runs the 503 lasted 2 to 19 s, and no trace was lost. With one worker's directory listing delayed by 2.4 s,
the same symptom showed for 100 s and 32 passes. With the fix, the first pass succeeded.

**Fix.** After a conflict, the discard reads only the live records and the partition's log again, extends the loss to the windows that
are open by then, and retries at once.

**Test.** `TestLostObjectIsDiscardedWhileDecideCommits`.
