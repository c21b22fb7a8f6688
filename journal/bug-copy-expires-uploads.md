# A cluster's copy deletes uploads that the stopped original retains (partly open)

- **Found by** an independent tester (a model) of the operator's tools, with `copy_expires_stopped_cluster_uploads`.
- **Symptom.** After its restart, the original lists objects that the bucket lacks. Queries of them get 503, and backups fail.
- **Cause.** A sweeper evaluates every retention claim at its own time, but the original's retention time lags by its downtime.
- **Fix.** A running cluster also claims its retention clock's lag, so a copy deletes nothing that it retains. Status reports uploads that a copy deleted while the original was stopped. Their queries and backups fail until they expire, or until `node discard-uploads`.
- **Failed attempt.** Expiring them automatically [lost data](bug-incomplete-bucket-copy-expires-uploads.md).
- **Second failed attempt.** The sweeper spared each object from before its process started, because any start may be that of a copy. `TestCopyKeepsUploadsOfStoppedCluster` then found its trace, but `TestUploadedObjectsKeepTheirLongerRetention` failed: each restart left all earlier uploads in the bucket for good.
- **What cannot be fixed.** Take two histories in which a cluster stops and its disks are started again at the same addresses. In one, an image of the disks was kept, and starts much later. The running nodes see the same disks, clocks and bucket in both, because a stopped image writes nothing. Without the image they must delete at the retention's end, so they delete with it too. A grace period only moves the downtime at which that happens. No object is deleted before its retention has passed in wall time.
- **Not built.** A copy at other addresses could know that it has moved, but not whether the original still exists, so sparing its objects would leak them after every move. The [record of deletions](bug-older-metadata-lists-expired-uploads.md), which only a salvage reads, would let the original expire them without `node discard-uploads`, but would bring back no data.
- **Cost.** One more PUT, LIST and DELETE request per sweep.
- **Tests.** `TestCopyRespectsDowntimeOfRunningOriginal`. `TestCopyKeepsUploadsOfStoppedCluster` requires a consistent catalog and a backup after the discard, and its lookup of the trace is expected to fail.
