# A node that exited for its settings stayed a meta member

**Found by** an independent tester (a model) of the operator's tools, with `rejected_node_stays_meta_member`.

**Symptom.** Two nodes were added without the cluster's `--partitions`, and exited. `node remove` did not know them, and the failure of one of
the three real hosts then ended the quorum.

**Cause.** The member joined before the node checked its flags. `node remove` stopped at the missing node record.

**Fix.** A new meta node first checks its ports. Before it adopts a cluster's ID, which puts it in the others' member
lists, it runs its registration without the write. `node remove` also removes a member that has no record.

A node that the cluster may need for its quorum cannot wait for one, or no cluster could start. So a node with wrong settings among those
that create a cluster still becomes a member. It can be corrected or removed.

**Cost.** A meta node that no member lists joins only while the cluster serves. Removing a former meta node again now succeeds.

**Tests.** `TestRefusedNodeDoesNotBecomeMember`, `TestMemberWithoutNodeRecordIsRemoved`.
