# One object lost from the bucket stops new backups

- **Found by** an independent tester (a model) of the operator's tools, with `lost_upload_stops_backups`.
- **Symptom.** Each backup to a directory without the object fails, as do queries of its time range. Status shows no problem.
- **Cause.** Nothing compares the bucket with the catalog, and `ListLostObjects` excludes uploads, so `--accept-data-loss` cannot discard one.
- **Fix.** Each sweep compares its listing with the catalog, and status reports what is missing. `spanfold node discard-uploads --accept-data-loss` then marks the windows as partial and deletes the entries, if the bucket has the marker and the workers agree on each absence. It is not automatic, because a half-copied bucket looks the same.
- **Cost.** One more read of the catalog per sweep. While objects are missing, their partitions sweep in every pass instead of every 10 minutes.
- **Limit.** A listing does not show corruption. Only a read finds that.
- **Tests.** `TestLostUploadIsReportedOrAllowsBackups`, `TestLostUploadsAreDiscardedOnlyWithAcceptance`.

At first, the other problems of the same status still called the data safe (`TestNoProblemCallsDataSafeWhileUploadsAreMissing`).
