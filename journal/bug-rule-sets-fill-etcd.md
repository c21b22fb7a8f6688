# Each rule change stored all rules again

- **Found by** a review of the protocol (a model), by reading.
- **Symptom:** 100 applies of 1,400 rules a day added 1.4 GB a year to etcd. One apply a minute reached the quota of 8 GiB, at which the pipeline stops, within months.
- **Cause:** Every set was stored whole, and none is deleted, because `rules history` and `rules rollback` are documented for every set.
- **Fix:** A set is stored as a [delta](../docs/formats/rule-set.md#delta) from the previous one, also in backups, so that a restore fits too. On real processes,
  141 sets of 1,400 rules took 79 KB instead of 2,664 KB. With its activation and definition, a changed rule adds an estimated 1.4 KB, so one a minute lasts about 10 years.
- **Cost:** Reading a set takes a second call, and decodes up to 128 deltas. Sets of earlier releases stay whole.
- **What remains:** The history still has no bound. Deleting sets after `--result-retention` would end their rollback, and by itself would have left 22 GB at one apply a minute.
  No bound is possible: the documents of 0.3.0 promise a rollback to every set, and N applies of unrelated expressions hold N expressions of information, so any finite store fills.
  The cluster must then forget a set, refuse every further change, or stop. Expired sets [now move to objects](large-rule-sets.md), which bounds etcd, and leaves the workers' disks to grow.
- **Tests:** `TestSmallChangesStoreFewBytesAndEverySetSurvivesRestore` and `TestDeltaRetainsOrderAndRejectsInvalidInput`.
