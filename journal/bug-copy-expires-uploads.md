# A cluster's copy deletes uploads that the stopped original retains (fixed, except at the same addresses)

- **Found by** an independent tester (a model) of the operator's tools, with `copy_expires_stopped_cluster_uploads`.
- **Symptom.** After its restart, the original lists objects that the bucket lacks. Queries of them get 503, and backups fail.
- **Cause.** A sweeper evaluates every retention claim at its own time, but the original's retention time lags by its downtime.
- **First fix.** A running cluster also claims its retention clock's lag. That left a stopped one, which renews no claim.
- **Fix.** Each sweep stores the range of times that its cluster retains, under the cluster's ID, and that range does not expire. The metadata lists the IDs that have swept with it.
  A copy at other addresses has a new ID and inherits that list, so it knows its originals, and deletes nothing in their ranges.
- **Rejected.** Binding every cluster by every range: each deleted test copy would suspend its original's retention for good. A stopped copy therefore has only its claims by age.
  A directory per copy: it would still need claims in the inherited one, and a move would leave the same objects.
- **Failed attempt.** Expiring them automatically [lost data](bug-incomplete-bucket-copy-expires-uploads.md).
- **Second failed attempt.** The sweeper spared each object from before its process started, because any start may be that of a copy. `TestCopyKeepsUploadsOfStoppedCluster` then found its trace, but `TestUploadedObjectsKeepTheirLongerRetention` failed: each restart left all earlier uploads in the bucket for good.
- **What cannot be fixed.** Take two histories in which a cluster stops and its disks are started again at the same addresses. In one, an image of the disks was kept, and starts much later. The running nodes see the same disks, clocks and bucket in both, because a stopped image writes nothing. Without the image they must delete at the retention's end, so they delete with it too. A grace period only moves the downtime at which that happens. No object is deleted before its retention has passed in wall time.
- **Not built.** The [record of deletions](bug-older-metadata-lists-expired-uploads.md) would let such an original expire them without `node discard-uploads`, but would bring back no data.
- **Cost.** Two more PUT requests, a LIST and a DELETE per sweep, and two requests per original. A move looks like a copy, so it leaves up to one retention of uploads until the operator deletes the old range, whose prefix the workers log.
  An earlier version of this entry rejected the fix for that reason. Bounded storage is the smaller harm.
- **Tests.** `TestCopyKeepsUploadsOfStoppedCluster`, `TestMovedClusterDeletesUploadsOnceOldClaimIsDeleted`, `TestCopyRespectsDowntimeOfRunningOriginal`, and with SeaweedFS `TestCopyOfClusterSharesTheBucketWithoutDataLoss`.
  `TestCopyAtSameAddressesKeepsUploadsOfStoppedCluster` is expected to fail.
