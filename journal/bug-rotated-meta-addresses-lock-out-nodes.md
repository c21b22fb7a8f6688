# Rotated meta addresses lock out the other nodes (open)

- **Found by** an independent tester (a model) of the operator's tools, with `rotated_meta_addresses_lock_out_nodes`. Release 0.3.0 has it too.
- **Symptom:** three meta nodes restart with each other's addresses, so no `--join` changes. They then refuse every other node, also at their old addresses.
  Nothing is lost, and deleting `cluster-id-v1` on those nodes ends it within 4 s.
- **Cause:** members that have all moved draw a new cluster ID, because they may be a copy. Another node discards its ID only when its `--join` changes.
- **Failed attempt, undone:** a refused node adopted the new ID if all its addresses answered with it, led to a majority of the voters, and had its `metadata-id`.
  Another independent tester (a model) started an old copy's meta nodes at the stopped original's addresses (`node_follows_stale_copy`). The original's workers followed them,
  and deleted 26 of 60 objects as garbage within 40 s. That is worse than the stall.
- **Not built:** keeping the ID when the members' set of addresses is unchanged. It would cover an exchange, but not names in `--join` that follow the nodes.
- **Test:** `TestNodeJoinsRotatedMembers`, expected to fail. It also checks the remedy.
