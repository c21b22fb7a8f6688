# A cluster's copy deletes uploads that the stopped original retains (partly open)

- **Found by** an independent tester (a model) of the operator's tools, with `copy_expires_stopped_cluster_uploads`.
- **Symptom.** After its restart, the original lists objects that the bucket lacks. Queries of them get 503, and backups fail.
- **Cause.** A sweeper evaluates every retention claim at its own time, but the original's retention time lags by its downtime.
- **Fix.** A running cluster also claims its retention clock's lag, so a copy deletes nothing that it retains. Status reports uploads that a copy deleted while the original was stopped. Their queries and backups fail until they expire, or until `node discard-uploads`.
- **Failed attempt.** Expiring them automatically [lost data](bug-incomplete-bucket-copy-expires-uploads.md).
- **What cannot be fixed.** While the original stays stopped, the copy still deletes at the retention's end. Its disks and bucket equal those of a restarted cluster without a copy, which must delete then. No object is deleted before its retention has passed in wall time.
- **Cost.** One more PUT, LIST and DELETE request per sweep.
- **Tests.** `TestCopyRespectsDowntimeOfRunningOriginal`. `TestCopyKeepsUploadsOfStoppedCluster` requires a consistent catalog and a backup after the discard, and its lookup of the trace is expected to fail.
