# The salvage of streams stops on full disks (not fixed)

- **Found by** an independent tester (a model) of [the salvage of streams](bug-recovery-discards-intact-streams.md).
- **Symptom.** Three nodes with disks of 100 MiB filled them with streams while etcd was down. After its restore, the salvage retried a part of about 40 MB on disks with 13 MB free. Nothing was lost, and nothing advanced.
- **Cause.** The salvage copies every stream into parts, and no replica frees a record until all partitions have finished. Collectors acknowledge spans for up to 20 minutes without the metadata, so the streams are largest just before a recovery.
- **Without the restore** the same disks also stopped the cluster, in release 0.4.0 too: reduce had no space for an output of 5.5 MB above the headroom of 8 MiB. The salvage needs more: space for the whole stream.
- **Possible fix.** Record the stream as finalized on two replicas that have it, and copy only the records that one of them lacks. A replica must then cancel the deletion that it has scheduled for the unlisted stream.
- **Test.** `TestSalvageEndsWithoutSpaceForCopyOfStreams` is expected to fail. It requires that larger disks end the salvage without a loss.
