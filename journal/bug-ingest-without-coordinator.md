# Collectors without a coordinator acknowledge for 20 minutes, and then refuse (open)

**Found by** an independent reader (a model) of [the bound on losses](loss-bound.md).

**Symptoms.** Ingest stops `--max-clock-skew` plus 10 minutes after the last poll. Until then, two collectors that are cut off and were removed with `--accept-data-loss`
acknowledge spans that are discarded. Their windows stay partial.

**Why it stays** (reasoned; no fix was built). A collector without polls cannot tell a lost quorum from its own removal, so one timeout governs both symptoms.
Without it, a removed pair could acknowledge spans for any later window, and none could seal as exact. With a short one that a removal waits for, every brief loss
of the quorum would stop ingest. A removal that waits the 20 minutes discards the same spans, and only stalls sealing for longer.

**Tests.** `TestIngestContinuesWithoutCoordinator` and `TestRemovedCollectorsLoseNoNewSpan`, both expected to fail.
