# A backup omitted or outdated three catalog fields

- **Found by:** a developer (a model) reading the backup code. Only tests have shown it.
- **Symptom:** A restored folded index lacked `second_fingerprints`, which compaction passed on, so a collision of one fingerprint made a whole trace `incomplete`. After a backward clock step, the archive made of decide's log was dated before its blocks. A results object whose unsealed rows were removed kept its `row_digest`, so a later salvage would have labeled its windows partial.
- **Cause:** `addLoggedTraces` had its own copy of the code that describes an expiry's objects, and `removeUnsealedRows` predated the digest.
- **Fix:** Both use `decide.BuildExpiryContents`, and the digest is computed again. The converted objects have new names, because a file of release 0.3.0 with the same name has no second fingerprints.
- **Cost:** The first update of a backup transfers two more objects per partition.
- **Test:** `TestBackupDescribesLogLikeItsExpiry`, `TestBackwardClockStepDoesNotDateConvertedLogEarlier` and `TestRestoreOmitsWindowsThatSomePartitionHadNotSealed`. `TestRestoreHandlesEveryCatalogField` fails for each new field until it is classified.
