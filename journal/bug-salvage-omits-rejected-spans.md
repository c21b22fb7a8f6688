# A salvage omits merged blocks that hold only rejected spans

**Found by** an independent tester (a model) of [the salvage](bug-older-metadata-deletes-objects.md), with `salvage_drops_late_spans`. **Open; no fix has been attempted.**

**Symptom.** After an etcd restore, 9 of 24 traces of out-of-window error spans got 404, and the workers deleted their merged block.

**Cause, by reading.** `salvageBlock` relates blocks by the windows and identities of their admitted spans, and these have none.

**Test.** The expected failure `TestOlderMetadataKeepsBlocksOfOnlyRejectedSpans`.
