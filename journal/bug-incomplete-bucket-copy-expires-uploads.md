# An incomplete bucket copy lost retained data after downtime

- **Found by** an independent tester (a model) who reviewed the object storage fixes, with `incomplete_bucket_copy_expires_uploads`.
- **Symptom.** Workers started before the oldest objects had reached their bucket. Afterwards 0 of 14 traces were readable, and status showed no problem. No release has this bug.
- **Cause.** A [fix](bug-copy-expires-uploads.md) expired missing uploads by wall time. It could not distinguish an object that another cluster had deleted from one that was not copied yet.
- **Fix.** That expiry is removed. Only the retention or an accepted loss deletes a catalog entry.
- **Cost.** After a copy has deleted the uploads of a stopped cluster, the operator must run `node discard-uploads`.
- **Test.** `TestIncompleteBucketCopyExpiresNothingAfterDowntime`.
