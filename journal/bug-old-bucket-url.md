# A worker with the old bucket's URL uploads only there (open)

- **Found by** an independent tester (a model) of the operator's tools, with `old_bucket_url_loses_uploads`.
- **Symptom.** After a change of buckets, one worker's uploads are missing from the new bucket. Status shows no problem.
- **Cause.** A worker recognizes the cluster's bucket by a marker, which a copied bucket has too.
- **No fix was attempted,** for lack of time. One bucket can have several URLs, so comparing them is wrong. A marker that changes, and that the other workers must read before an upload counts, needs a new format.
- **Test.** `TestWorkerWithOldBucketUploadsNothing`, expected to fail.
