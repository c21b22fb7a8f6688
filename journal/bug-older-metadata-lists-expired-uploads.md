# Older metadata listed uploads that had expired since

- **Found by** an independent tester (a model) of the operator's tools, with `older_metadata_lists_expired_uploads`.
- **Symptom.** After an etcd restore, queries of the oldest results got 503 and backups failed, for as long as the snapshot was old.
- **Cause.** The retention clock was restored too, so the swept uploads were not due. Nothing distinguished them from lost ones, and expiring those by time [loses data](bug-incomplete-bucket-copy-expires-uploads.md).
- **Fix.** Before a sweeper deletes, it writes the range of times in which every upload has expired to the bucket (`object/expired_range.go`). The salvage expires an entry only if its key is absent and its time is in such a range.
  A range excludes each object that a claim retains or the sweeper's catalog lists, so an object that is still being copied is never in one.
- **Cost.** One more LIST, PUT and DELETE request per sweep that deletes. The salvage needs the bucket whenever the catalog has uploads.
- **Limit.** Uploads that only an earlier release has swept need `node discard-uploads`.
- **Tests.** `TestOlderMetadataExpiresUploadsThatHaveExpiredSince`, `TestOlderMetadataKeepsUploadsThatIncompleteBucketCopyLacks`, `TestExpiredRangesExcludeRetainedObjects`.
