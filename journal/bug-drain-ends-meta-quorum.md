# A drain approved a meta node whose stop ended the quorum

**Found by** an independent tester (a model) of earlier fixes, with `drain_breaks_meta_quorum`.

**Symptom.** With one of three meta nodes down or removed, a second was called drained. After its stop, its removal and status failed.

**Cause.** The check required one other running meta node, but a node is a member until its removal, which follows its stop.

**Fix.** The other running meta nodes must be a majority of all registered ones.

**Cost.** One of two meta nodes cannot be drained before a third is added.

**Test.** `TestDrainRequiresMetaQuorum`.
