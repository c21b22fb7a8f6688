# Older metadata lost data that had been compacted or uploaded since

**Found by** an independent tester (a model) of recovery, with `recover_deletes_compacted_data` and
`etcd_restore_discards_uploaded_objects`.

**Symptom.** After `node recover`, 0 of 1,301 spans that were sealed in the remaining log were left, although no worker had a fault.

**Cause.** The old catalog lists a merge's inputs, which are gone, so they were discarded. It lacks the output, so the workers
deleted that as garbage. Nothing asked the bucket.

**Fix.** Each partition of compact first *salvages* (`compact/salvage.go`). Discarding, and the deletion of compaction's outputs, wait.

- An object that the bucket has under its name is listed there.
- An unlisted trace block that overlaps a lost one is copied, without the spans of intact blocks.
- Rows of results are copied if they are in a lost object's windows and in no intact object. Each results entry now has an additive
  digest of its rows. A window stays sealed only if the salvaged rows match it.
- The summaries of kept traces are copied, except those of forgotten cuts.

The first fix missed workers that had joined after the log's end and were down. Each worker now saves the IDs of all workers on its
disk before it deletes a copy (`object/known_workers.go`). If an object is missing, the salvage waits until each of those has
registered, or is removed with `--accept-data-loss`.

**Rejected.** Keeping inputs longer only moves the limit. A list of inputs per object reaches 8,640 names a day, and would have to
follow it through takeovers and uploads. Listing the output as it is would repeat the rows of windows that seal again. A row count
cannot tell this cluster's rows from those of a copy that shares its bucket.

**Cost.** Two hashes per sealed row, and 24 bytes per results entry. After a recovery, sealing waits while up to a day's merged
objects are copied, and for the bucket if an object is missing. Results that release 0.3.0 sealed have no digest, so they return
as partial. Sealing also waits for workers that the log lacks, and each worker has one empty file per worker.

**Tests.** `TestOlderMetadataKeepsDataThatWasCompactedSince`, `TestOlderMetadataKeepsDataThatWasUploadedSince`,
`TestOlderMetadataKeepsDataOfUnknownWorkersThatStartLate`, `TestRemovalOfUnknownWorkersEndsSalvage`.
