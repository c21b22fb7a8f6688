# Rotated meta addresses locked out the other nodes

- **Found by** an independent tester (a model) of the operator's tools, with `rotated_meta_addresses_lock_out_nodes`.
- **Symptom:** three meta nodes restarted with each other's addresses, so no `--join` changed. They then refused every other node for good, also at their old addresses.
- **Cause:** members that have all moved draw a new cluster ID, because they may be a copy. Another node discarded its ID only when its `--join` changed.
- **Fix:** a refused node without the meta role adopts the new ID, also while it runs, if three conditions hold. Every address that it knows answers with that ID.
  They lead to a majority of the voters. And `metadata-id` is the one that its directory is bound to, which survives any number of moves, so a cluster that is already locked recovers.
  The first two keep a node from following a copy that has only reused an address.
- **Rejected:** keeping the ID when the set of addresses is unchanged repairs no locked cluster, and misses a `--join` with names that follow the nodes.
- **Cost:** none in a healthy cluster. A node whose `--join` has a dead address, or too few, still waits, and logs that it must be corrected.
- **Tests:** `TestNodeFollowsRotatedMembers`, `TestCheckMetadataAcceptsOnlyBoundMetadata`.
