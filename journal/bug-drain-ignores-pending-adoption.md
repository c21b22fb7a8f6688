# A drain approved a worker whose blocks awaited adoption

- **Found by** an independent tester (a model) of [the adoption](bug-salvage-omits-new-blocks.md), with `drain_ignores_pending_adoption`.
- **Symptom:** two of three workers were drained and replaced just after an etcd restore, and 14 of 60 error traces were lost. Without the adoption, all were.
- **Cause:** drain and removal counted only listed objects, and waited only for the salvage.
- **Fix:** until the adoption has ended, every worker has a dependent, so its drain waits. A removal with `--disk-lost` needs `--accept-data-loss`, as during the salvage.
- **Cost:** those drains take some minutes longer, and as long as an outage of the bucket lasts.
- **Test:** `TestDrainAndRemovalWaitForAdoption`. It checks the list of dependents through the removal; the script drains.
