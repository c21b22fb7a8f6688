# One object lost from the bucket stops new backups (open)

- **Found by** an independent tester (a model) of the operator's tools, with `lost_upload_stops_backups`.
- **Symptom.** Each backup to a directory without the object fails, as do queries of its time range. Status shows no problem.
- **Cause.** Nothing compares the bucket with the catalog, and `ListLostObjects` excludes uploads, so `--accept-data-loss` cannot discard one.
- **No fix was attempted,** for lack of time. It must tell a lost object from a wrong or half-copied bucket before it discards anything.
- **Test.** `TestLostUploadIsReportedOrAllowsBackups`, expected to fail.
