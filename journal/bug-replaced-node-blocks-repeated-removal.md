# A replaced node blocked the repeated removal

**Found by** an independent tester (a model) of [the fix for rolled-back disks](bug-rolled-back-disk-counts-as-replica.md), which caused it.

**Symptom.** Both nodes of a stream crashed. One was removed, and started empty under its ID. Sealing waited, and status advised a removal that was refused because the node ran.

**Cause.** Only the removal of a stopped node could record that the restarted replica is trusted.

**Fix.** While a stream waits for an earlier disk of a running node, `--disk-lost` with `--replicas-intact` or `--accept-data-loss` applies to that disk. The node and its etcd member stay.
Sealing still waits for that command, because only the operator knows whether a disk was rolled back.

**Test.** `TestRemovalIsRepeatedWhileReplacementRuns`.
