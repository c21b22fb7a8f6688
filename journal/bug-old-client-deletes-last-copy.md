# An older `spanfold backup` still deleted the last copy of lost data

**Found by** an independent tester (a model) of the backup fixes, with `old_client_deletes_last_backup_copy`.

**Symptom.** After an accepted loss, the executable of 0.3.0 updated a backup of an upgraded cluster, and deleted the lost objects from it.

**Cause.** The refusal depended on a request field that only new clients send.

**Fix.** A discard also ends the cluster's backup history, whose IDs clients have sent since 0.2.0. The executable of 0.1.0 sends nothing that dates its backup, so it must be replaced.

**Cost.** None.

**Test.** `TestBackupFromBeforeLossIsNotUpdated` also sends requests without a revision.
