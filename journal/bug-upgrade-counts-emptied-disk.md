# An emptied disk counted as the replica of a stream from release 0.3.0

**Found by** an independent tester (a model) of earlier fixes, with `upgrade_counts_emptied_disk`.

**Symptom.** After an upgrade in which one collector's disk was emptied, its peer was removed without `--accept-data-loss`. Windows
sealed with 0 of 200 spans.

**Cause.** Streams of earlier releases have no disk IDs, and matched any disk.

**Fix.** The highest bit of a disk ID is set unless the directory already had `streams`. Such a disk matches no earlier stream.

**Cost.** If both disks of an open stream are emptied during the upgrade, sealing stops until an operator accepts the loss.
A disk that was emptied and then used by the earlier release is still not recognized.

**Test.** `TestOnlyUpgradedDiskHoldsStreamsWithoutDiskID`.
