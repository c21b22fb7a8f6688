# A flipped revision split the members' states

**Found by** an independent tester (a model) of limits and guards, with `flipped_revision_splits_metadata`.

**Symptom.** One bit of a cursor's `mod_revision` flipped in one member's file. Workers on different members then ran separate pipelines,
and deleted each other's objects. Sealing stopped and error traces were lost, while status said redundant.

**Cause.** Each etcd member evaluates a transaction's conditions on its own file, in which revisions have no checksum. So a commit succeeded
on some members only. Reads returned the wrong revision too.

**Fix.** etcd's index in memory also has each key's revision. The member that receives a conditional transaction adds a write to both
branches, which records the conditions and the outcome. Before any response, a member evaluates all new such records again on its index,
and compares the response's revisions with it. On a difference it answers nothing, stops, and copies the state from the others. The
periodic check, a rejoin and a recovery now check revisions too.

| Rejected on paper | Reason |
|---|---|
| etcd's periodic comparison of hashes | Tasks act on the difference for a whole period |
| Check the conditions before proposing | The damage can be on any member, not only the proposer |
| Confirm each response with a second member | A round trip for every read, and equal revisions do not imply equal states |
| Compare values instead of revisions | A value can flip too, and can recur |

**Cost.** One small write for each conditional transaction, also one that fails, and one lookup in memory for each key that is read.
In three alternating runs on a busy machine, a commit with 5 conditions took 2.7 to 4.6 ms of CPU on three members and the client together,
against 3.4 to 3.5 before. A read of 10,000 keys took 63 to 71 ms, against 46 to 52.
While etcd is above its quota nothing is recorded, so that deletions remain possible. An external etcd is not checked.

**Test.** `TestDamagedRevisionIsNeverServed`.
