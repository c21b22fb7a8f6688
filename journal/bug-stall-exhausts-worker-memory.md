# A worker exceeded its memory before the collectors refused spans

**Found by** an independent tester (a model) of [the fix for a zone's loss](bug-zone-loss-stops-results.md).

**Symptom.** With both nodes of a stream down, 60,000 spans/s, one partition and a limit of 768 MiB, a worker reached 840 MiB while the collectors still accepted spans.

**Cause.** The refusal assumed 56 bytes per open span. A heap profile with two spans per trace had 630 MiB at about 8M spans: 128 for identities, 215 for traces, and 250 for store, which then writes every span raw.
The estimate ignored the last two. It also applied only to an unreachable stream, although decide forgets no trace during any stall of reduce or store.

**Fix.** Each worker reports its live heap, plus the largest array that each partition may allocate next. The collectors refuse above 75% of the limit, or less for [small workers](../docs/reference/limits.md#stalls),
while a stream is missing or store is a minute behind. They do not refuse otherwise: a refusal stops the admission floor, so it would never free the memory of a worker that is too small for its normal load.
This refusal only throttles takeovers, because those may be what ends the stall.

In that setup, the peak was then 687 MiB, which is the soft limit, for traces of 2 and 25 spans, and 746 MiB for single spans. After the pair returned, each acknowledged span was counted once.

**Cost.** Queries and other roles in the same process count toward the threshold. A small worker refuses earlier than before. Near the threshold, refusals come and go with store's commits.
The bound does not cover spans that were acknowledged while decide was stopped, a partition that moves to the worker later, or [a coordinator without CPU time](bug-overload-collapse.md).

**Tests.** `TestMemoryIsBoundedDuringAStall`, `TestRequiredMemoryIncludesTracesAndTheirGrowth`.
