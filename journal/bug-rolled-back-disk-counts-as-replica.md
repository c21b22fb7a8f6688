# A rolled-back disk counts as a stream's replica (open)

**Found by** an independent tester (a model) of earlier fixes, with `rolled_back_disk_counts_as_replica`.

**Symptom.** Two isolated collectors acknowledged 200 spans and were killed. One returned from an earlier snapshot of its disk. The
other was removed without `--accept-data-loss`, and the windows sealed with 0 of 200 spans.

**Cause.** A snapshot keeps its disk ID, and no cut had covered the records, so nothing but the removed disk showed the stream's end.

**Not fixed.** No fix was implemented. If the snapshot was taken while the stream was open, the remaining disk and the metadata equal
those after a power loss of an idle pair. The only safe rule is to distrust every replica that has crashed, which would turn a power
loss plus one lost disk, which loses nothing, into an accepted loss with partial windows. Older snapshots could be recognized by a
counter of starts on the disk.

**Test.** `TestRolledBackDiskIsNoReplicaOfStream`, expected to fail.
