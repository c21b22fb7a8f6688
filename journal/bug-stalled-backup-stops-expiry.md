# A stalled backup stopped expiry

**Found by** an independent tester (a model) of backups, with `stalled_backup_stops_expiry`.

**Symptom.** While a backup's client did not read, the workers deleted no object of its snapshot, without limit.

**Cause.** The route wrote without a deadline, and the snapshot stays pinned until the write returns.

**Fix.** Each write has the API's deadline of a minute. Objects are written in parts of 256 KiB, so a slow link does not time out on a large one.

**Cost.** A backup that is paused for over a minute fails. Repeating the command continues it.

**Test.** `TestBackupToStalledClientTimesOut`.
