# A worker with the old bucket's URL uploads only there

- **Found by** an independent tester (a model) of the operator's tools, with `old_bucket_url_loses_uploads`.
- **Symptom.** After a change of buckets, one worker's uploads are missing from the new bucket. Status shows no problem.
- **Cause.** A worker recognizes the cluster's bucket by a marker, which a copied bucket has too.
- **Fix.** Before an upload is recorded, every reachable worker looks the key up in its own bucket. A majority must find it, and none may miss it. Otherwise the copies stay on the workers, and status names both sides. Comparing URLs would be wrong, because one bucket can have several.
- **Cost.** One HEAD request per worker and upload. One worker with another bucket stops all uploads, and so does the absence of half of the workers.
- **Limit.** If a majority has the old URL while all others are down, the old bucket is the cluster's. The others [report](bug-lost-upload.md) the missing objects when they return.
- **Tests.** `TestWorkerWithOldBucketUploadsNothing`, `TestMinorityOfWorkersUploadsNothing`.
