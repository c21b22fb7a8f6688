# A flipped bit in the etcd leader's file spread to every member

**Found by** an independent tester (a model) of durability, with `meta_corruption_spreads`.

**Symptom.** One bit of a value flipped in the leader's database. The other two members restarted in turn. Then all three had the bad
byte, results queries failed, and after a full restart no node started.

**Cause.** etcd's snapshot is the leader's raw file. A learner was promoted without reading it, and then deleted its own intact directory.

**Fix.** A learner checks every record of its copy, old revisions included, and compares a digest of its keys and revisions with one of the
leader's index, which is in memory. Until then its directory is provisional, and counts as empty in a recovery. The leader checks its own
file, with its list of members, at each admission, and stops if it is damaged. A voter that receives a snapshot joins again.

The same mistake was in recoveries: no checksum covers a deletion, and a missing record leaves no trace. Each voter now saves the digest
every 30 s and when it stops, and a recovery compares its source with that. After a crash, such damage to the last 30 s of records can
still go unnoticed, unless the deleted key never existed.

**What failed.** A check of the values alone passes a flipped deletion, which deletes another key. Counting a failed copy as a damaged log
would make two damaged members out of one fault. The first scan of a running database reported false damage: etcd's cached read buffer
repeats records that are already in the file, and a limit on the range prefers them.

**Cost.** A rejoin reads the whole database once on the learner and once on the leader. A voter walks its index every 30 s.

**Tests.** `TestRejoiningMembersDoNotCopyLeadersDamage`, `TestRecoverySkipsDatabaseWithWrongDeletion`, and against false reports
`TestIntactMembersPassVerificationUnderLoad`.
