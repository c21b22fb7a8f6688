# The salvage discarded data that was intact in the bucket

- **Found by** an independent tester (a model) of the operator's tools, with `salvage_ignores_bucket`.
- **Symptom.** After an etcd restore, 0 of 60 sealed error spans were counted or stored, and status showed no problem. `--s3-url` had first been set after the snapshot, or one worker started with a wrong one or none.
- **Cause.** The salvage took an empty listing as proof of a loss, also when the metadata lacked the directory, or the worker's bucket was not the cluster's.
- **Fix.** Each worker saves the catalog's bucket directories on its disk before it deletes a copy (`object/known_origins.go`). The salvage records a forgotten directory again, and no uploader creates another meanwhile.
  It trusts a listing only if the bucket has the directory's marker, and all workers with a bucket find a new key in it. That also excludes an outdated copy of the bucket.
- **Cost.** After a recovery, one worker with a wrong or missing `--s3-url` can stop sealing until it is corrected, and so does a worker of an earlier release. The bucket must accept writes. Each partition sends two more PUT and DELETE requests, and each worker looks those keys up.
- **Limit.** If the metadata lacks the directory and no worker's disk has it, as when the upgrade to this release is part of the recovery, nothing names it.
- **Tests.** `TestSalvageFindsBucketThatOlderMetadataLacks`, `TestSalvageWaitsForTheClustersBucket`, `TestOriginsOutliveTheirEntriesUntilTheyExpire`.
