# Running nodes kept their memory across a restore of etcd

**Found by** an independent tester (a model) of recovery, with `etcd_restore_keeps_lost_rule_set` and `etcd_restore_stops_merge`.

**Symptom.** Nodes evaluated the lost rule set 2 in place of the new one, which counted 0 of 162 spans. Or merge never committed again.

**Cause.** Rule sets are cached by number, and tasks remember the revisions of their own commits. No node reacted to the restore.

**Fix.** `meta.DetectRollback` fails every call from the first whose revision has jumped or decreased, and the process restarts itself.

**Rejected.** Invalidating each cache: there are many, and the next one would be forgotten.

**Cost.** Each node is unavailable for a few seconds after a restore.

**Tests.** `TestNodeRestartsWhenExternalEtcdIsRestored`, `TestNoCallSucceedsAfterRollback`.
