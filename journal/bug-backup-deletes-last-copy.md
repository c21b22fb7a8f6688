# A routine backup deleted the last copy of lost data

**Found by** an independent tester (a model) of recovery, with `backup_deletes_last_copy_after_loss.py`. After
`node remove --accept-data-loss`, the next `backup` into the same directory succeeded, and then restored 857 of 1,781 spans.

**Cause.** An update deletes the objects that the catalog no longer lists, assuming that they were compacted or expired.
The discard step also removes entries.

**Fix.** Each deletion of lost objects rewrites the key `discarded` in the same transaction. An update sends the revision of its
backup, and is refused if that key is newer. The key is read after the snapshot, so no deletion in the snapshot escapes.

**Rejected.** Comparing loss records misses lost trace blocks, which have none. Keeping the old objects in the updated backup
would duplicate those that were merged before the loss, and nothing records which ones those are.

**Cost.** After such a loss, scheduled backups fail until they are given a new directory. A loss that an earlier release has
discarded left no key, and is not detected.

**Test.** `TestBackupFromBeforeLossIsNotUpdated` in test/simulation.
