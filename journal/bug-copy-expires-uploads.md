# A cluster's copy deletes uploads that the stopped original retains (open)

- **Found by** an independent tester (a model) of the operator's tools, with `copy_expires_stopped_cluster_uploads`.
- **Symptom.** After its restart, the original lists objects that the bucket lacks. Queries of them get 503, and backups fail.
- **Cause.** A sweeper evaluates every retention claim at its own time, but the original's retention time lags by its downtime.
- **No fix was attempted,** for lack of time. A claim without an end would keep an abandoned copy's objects forever. The original could instead drop missing uploads that are past their retention by the bucket's clock.
- **Test.** `TestCopyKeepsUploadsOfStoppedCluster`, expected to fail.
