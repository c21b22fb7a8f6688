# Reduce multiplied a request's resources

- **Found by** a developer (a model) who read reduce for siblings of [the long labels](bug-long-labels.md).
- **Symptom.** A request with 50 resources of 1 MB, whose error traces cover 24 partitions, gives an output above the 1 GiB limit of a call. Its stream is never reduced.
- **Cause.** Kept spans take their resources to each partition, deferred spans took them to one item for each window, and a flush could end only between records.
- **Fix.** One item holds the deferred spans of all windows of a batch. The second pass takes a large record in several commits, by partition, and the stream's record counts the finished partitions.
- **Cost.** A record above 192 MiB divided by the partition count is read once per commit. With more than 6 partitions, the second pass has smaller batches.
- **Tests.** `TestLargeRecordIsReleasedInParts` and `TestDeferredWindowsShareValues` in `test/simulation`.
