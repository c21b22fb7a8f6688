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

**Rejected.** A counter on the disk misses a snapshot from after the last poll. Recording a loss in every case would make windows
partial after a power loss plus one lost disk, which loses nothing.

**Cost.** If both nodes of a stream have crashed, removing one needs one more flag, and sealing waits for that. One key per such node ID.

**Still open**, without a removal: both nodes crash, one returns rolled back, and the other with an empty or rolled-back disk. Those
are two disk faults at once. Disks and metadata then equal those of an idle pair after a power loss, with at most one lost disk,
from which the cluster must recover by itself with exact windows.

**Tests.** `TestRolledBackDiskIsNoReplicaOfStream`, `TestIntactReplicaEndsStreamWithoutLoss`, and the expected failure
`TestRolledBackDiskDoesNotEndStreamOfEmptiedDisk`.
