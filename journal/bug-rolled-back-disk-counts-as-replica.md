# A rolled-back disk counted as a stream's replica

**Found by** an independent tester (a model) of earlier fixes, with `rolled_back_disk_counts_as_replica`.

**Symptom.** Two isolated collectors acknowledged 200 spans and were killed. One returned from an earlier snapshot of its disk. The
other was removed without `--accept-data-loss`, and the windows sealed with 0 of 200 spans.

**Cause.** A snapshot keeps its disk ID, and no cut had covered the records, so nothing but the removed disk showed the stream's end.

**Fix.** A removal relies on the other replica only if its process has run since the stream's registration, or the length is fixed.
Otherwise it is refused, and status does not call the data safe. Only the operator knows more: `--replicas-intact` declares that no
disk was rolled back, and the windows stay exact. With `--accept-data-loss` they become partial, and the remaining records still count.
A replica may also restart after the removal. The record `removed-nodes/ID` then keeps it from closing the stream, until the removed
disk returns or the removal is repeated with either flag.

**Rejected.** Recording a loss in every case would make windows
partial after a power loss plus one lost disk, which loses nothing.

**Cost.** If both nodes of a stream have crashed, removing one needs one more flag, and sealing waits for that. One key per such node ID.

**Without a removal,** both nodes crash, one returns rolled back, and the other empty or rolled back too. Windows sealed without the newest spans.
Each node now increments an epoch on its disk at its start and every 30 s, and then records it in the metadata. A disk that is behind gets a new ID before it
registers. So it counts as emptied: if the other disk is gone too, sealing waits until a disk returns or the loss is accepted.
This costs each node one empty file, directory sync and commit per 30 s.
At first a process recorded none in its first 30 s, so a crash loop hid any rollback. An independent tester (a model) of the fix found that (`TestEpochAdvancesInShortProcess`).

**Still open:** the same with a snapshot from after the node's last recorded epoch, so from its last 30 s or from a partition. Disks and metadata then equal those
of an idle pair after a power loss, with at most one lost disk. Only a third party in each acknowledgment could tell them apart.

**Failed attempt.** Waiting for the operator whenever one disk is empty and the other replica has restarted closes the case with an emptied disk. It was built, and
`TestAcknowledgedSpanSurvivesPowerLossAndLostDisk` then stalled for good: the cluster must recover from that single disk fault by itself, with exact windows,
which also rules out marking them partial. For two rolled-back disks, it would have to wait after every power loss.

**Tests.** `TestRolledBackDiskIsNoReplicaOfStream`, `TestIntactReplicaEndsStreamWithoutLoss`, `TestEpochRevealsRolledBackDisk`, and the expected failure
`TestRolledBackDiskDoesNotEndStreamOfEmptiedDisk`.
