# The salvage ignored the uploads of workers that had lost their disks

- **Found by** an independent tester (a model) who reviewed the salvage fixes, with `salvage_ignores_uploads_of_lost_workers`.
- **Symptom.** One of three hosts was down. The other two restarted, merged and uploaded data, and lost their disks. `node recover` then discarded that data. No release has this bug.
- **Cause.** A [fix](bug-salvage-adopts-uploads-of-copy.md) took each writer that no remaining worker had seen for a copied cluster.
- **Fix.** Unknown writers are ignored only if every worker has a list of origins, and no worker that one of them knows has been removed.
- **Cost.** After the loss of a worker's disk, a copy's uploads are adopted again. The remaining host and the bucket are the same whether the other two continued, or a copy of them did.
- **Test.** `TestSalvageAdoptsUploadsOfLostWorkers`.
