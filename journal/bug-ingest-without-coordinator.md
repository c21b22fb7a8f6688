# Collectors without a coordinator acknowledge for 20 minutes, and then refuse (open)

**Found by** an independent reader (a model) of [the bound on losses](loss-bound.md).

**Symptoms.** Ingest stops `--max-clock-skew` plus 10 minutes after the last poll. Until then, two collectors that are cut off and were removed with `--accept-data-loss`
acknowledge spans that are discarded. Their windows stay partial.

**Proof that no fix exists.** From time 0, two collectors reach only each other and their clients. In history A, the other nodes are down, and return later. In B, they run behind a partition that never ends,
and the operator removes the pair. The pair's inputs are identical, so it acknowledges current spans until the same time T in both.

1. T must be finite. In B, no span of the pair reaches a result, so no window before T equals its rule over all acknowledged input, and none may seal as exact. The other nodes cannot tell B from
   a destroyed pair. Without a finite T, one accepted loss would leave every later window partial. The refusal at T is retryable, and loses nothing.
2. Any T above 0 loses the spans that B acknowledges before T, because both copies are unreachable for good. A removal that waits until T loses the same spans, and only reports its completion later.
3. T = 0 means that each acknowledgment awaits a third party, the coordinator. That withdraws the promise that ingest continues without a metadata quorum, and stops it at each takeover.

Only the value of T is a choice. What B loses is what `--accept-data-loss` accepts, and its windows are partial.

**Tests.** `TestIngestContinuesWithoutCoordinator` and `TestRemovedCollectorsLoseNoNewSpan`, both expected to fail.
