# A restart counted as a stall of store

Superseded by [the flow-control window](flow-control.md), which replaces this refusal.

**Found by** an independent tester (a model) of [the memory bound](bug-stall-exhausts-worker-memory.md), which caused it.

**Symptom.** After all nodes had been stopped for 110 s, a cluster with workers of 256 MiB refused all spans for 32 to 40 s.

**Cause.** Store's delay included the downtime until the first new cut had passed the hold, and those workers are above the memory threshold under their normal load.

**Fix.** The delay excludes outages, in which no spans arrive, except those that a refusal of all collectors has caused.

**Test.** `TestOutageIsNoStallOfStore`.
