# An emptied disk counted as a copy

**Found by** independent testers (models) of the operator's tools and of recovery, with `remove_last_copy_after_empty_restart` and
`remove_last_object_copy_after_empty_restart`.

**Symptom.** One of two failed nodes returned with an empty disk. `node remove --disk-lost` of the intact one then succeeded without
`--accept-data-loss`. Windows sealed with 0 of 200 spans, or nothing sealed again, and status called the data safe.

**Cause.** Removal, closing and status took a registered node ID for a copy.

**Fix.**

- Each data directory has a random ID, which a stream's record keeps for both replicas. A stream with neither disk is unrecoverable,
  whether the removal precedes the empty start or follows it. A read names the disk, so a restart in between cannot end the stream.
- For objects, the removal asks the other nodes which files they have, which also covers a rolled-back disk and known damage.
- A removal can be repeated with `--accept-data-loss` while anything still names the node. Status counts a removed holder as failed.

**Rejected.** Comparing incarnations turns a power loss plus one lost disk into a loss. The revision of a disk's first registration
is wrong once the original disk returns after a start without it.

**Cost.** About 45 bytes per stream record. Two collectors that both crash and return empty now stop sealing until an operator
accepts the loss, even if their stream was idle, because nothing can show that it was. A holder that does not answer is still
assumed to have its copies, and a stream's replica on a rolled-back disk too.

**Tests.** `TestEmptiedDiskIsNoReplicaOfStream`, `TestEmptiedDiskIsNoHolderOfObject`.
