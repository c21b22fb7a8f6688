# The salvage adopted the uploads of a copied cluster (partly open)

- **Found by** an independent tester (a model) of the operator's tools, with `salvage_adopts_uploads_of_copy`.
- **Symptom.** After `node recover`, the original returned traces and rows that only its copy had received.
- **Cause.** Both share a bucket directory, and the salvage took each unlisted upload of the right time for a forgotten merge of its own.
- **Fix.** The name of each object of compact ends with a random ID of the writing process. Each worker saves the IDs in the catalog before it deletes a copy (`object/known_origins.go`), and the salvage ignores uploads with another ID.
  The tester also predicted that a second recovery adopts the uploads that the first has forgotten, and the simulation confirmed it. The salvage now ignores uploads whose guard precedes the restored cursor.
- **Cost.** 9 bytes per name, and on each worker one empty file per process whose objects have not expired.
- **Limit.** Uploads without an ID, which earlier releases wrote, are still adopted. So are those of a process that ran on while it was copied, and all uploads once a worker has lost its disk: ignoring them then [lost data](bug-salvage-ignores-uploads-of-lost-workers.md).
  The [adoption of later blocks](bug-salvage-omits-new-blocks.md) has the same limit, for every upload of the windows that the recovery has lost.
- **Tests.** `TestSalvageIgnoresUploadsOfCopy`, `TestSalvageIgnoresUploadsOfCopyAfterDiskLoss` (expected to fail), `TestSecondSalvageIgnoresResultsOfEarlierLostWrites`.
