# An upgrade stopped all folding after an unfinished restore of 0.3.0

- **Found by** an independent tester (a model) of the fix that stores spans raw during a restore, with `upgrade_stops_folding_after_old_restore`. That fix caused it, and no release has it.
- **Symptom:** `restore` of 0.3.0 was killed after its last object. The cluster folded as usual, but after the upgrade it stored every span raw, until the command was repeated.
- **Cause:** only a call of the command published the archive, and only with `archive_counts`, which 0.3.0 does not store.
- **Fix:** a worker publishes it too, and without `archive_counts` it waits for all objects. That also covers a call that fails between its commit and the publication.
- **Cost:** four small metadata reads per second while a restore lacks its archive. A restore of 0.3.0 that lacks objects must still be repeated, because any of them may keep traces.
- **Test:** `TestRestoreOfEarlierReleaseFoldsAfterItsLastObject`.
