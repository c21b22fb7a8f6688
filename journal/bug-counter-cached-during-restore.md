# A query during a restore cached an incomplete counter

- **Found by** an independent tester (a model) of the clients, with `query_during_restore_caches_counter`.
- **Symptom.** After the restore, one node returned 7 and the others 107.
- **Cause.** Checkpoints assumed that sealed windows never change, but a restore adds rows, and an accepted loss removes some.
- **Fix.** No checkpoint is used during a restore, and the key of each includes the accepted losses.
- **Cost.** Counter queries are slower during a restore.
- **Tests.** `TestQueryDuringARestoreIsNotCached`.
