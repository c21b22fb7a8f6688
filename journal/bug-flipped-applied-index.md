# A flipped bit of etcd's applied index lost acknowledged writes

**Found by** an independent tester (a model) of the metadata fixes, with `flipped_applied_index_loses_writes`.

**Symptom.** All nodes were killed, and a low bit of `consistent_index` flipped in one database. After the restart, acknowledged rule sets
were gone, and status showed no problem.

**Cause.** A recovery replays the log after that index, which nothing verified, so it skipped or repeated entries. Repeating a conditional
transaction was harmless in 0.3.0. It no longer was once failed transactions wrote their outcome, which shifts all later revisions.

**Fix.** Every transaction writes a random ID. A recovery's source counts as damaged unless the ID in its database is that of the log's last
transaction up to the applied index.

**Cost.** Unconditional commits also have one more small write, and a starting member decodes its log's requests.

**Limits.** Skipped entries are not detected in a log that 0.3.0 wrote, or around a quota alarm, during which etcd applies transactions
without effect. Nor is a wrong index that spans no transaction, which loses no write.

**Test.** `TestRecoverySkipsDatabaseWithWrongAppliedIndex`.
