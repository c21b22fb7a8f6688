# A busy node's reply lacked the rule that it had just applied

**Fixed.** An independent tester (a model) found it with 8 concurrent PromQL clients. No release has it.

No reply may be older than an earlier one of the same node. But a [busy node](row-cache.md) served its previous snapshot after it had confirmed an apply, so `/prometheus/api/v1/metadata` lacked the new rule
after each of 52 applies, for 50 to 120 ms where that was measured. No value was wrong.

After an apply the node now serves only snapshots that etcd has confirmed since, which costs its next queries one read of the revision. `TestBusyNodeServesRecentResults` has that step.
