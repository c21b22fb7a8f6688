# A salvage omitted rejected spans and parts of split blocks

**Found by** an independent tester (a model) of [the salvage](bug-older-metadata-deletes-objects.md), with `salvage_drops_late_spans`.
A model that read the code suspected the same of split blocks, which the simulation confirmed.

**Symptom.** After an etcd restore, 9 of 24 traces of out-of-window error spans got 404, and the workers deleted their merged block.

**Cause.** `salvageBlock` related blocks by the windows of their admitted spans, and a merged or split block may have none. It also
replaced each intact input by the unlisted block that had its kept spans, although a split puts the single spans into another.

**Fix.** A block with rejected spans is also related to each lost block without admitted spans, and, if it may be a split's part, to each
with single spans. The salvage now copies the spans that no intact block has, as it does with rows, and removes no intact block.

**Cost.** A block that shares spans with an intact one is encoded again. A rejected span may be stored twice, as after a retry.

**Tests.** `TestOlderMetadataKeepsBlocksOfOnlyRejectedSpans`, `TestOlderMetadataKeepsBothPartsOfSplitBlocks`.
