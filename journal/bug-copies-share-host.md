# Both copies on one host, while status said redundant

**Found by** an independent tester (a model) of durability, with `stream_replicas_share_host` and `object_copies_share_host`.

**Symptom.** After another host had rebooted, the loss of one disk lost about 650 acknowledged spans, or all objects of 50 s.

**Cause.** Another host was only a preference at the time of writing. A collector filled its third standby with the worker on its own
host, a hedge activated it, and peers were reviewed every 10 minutes. No takeover looked at hosts, and neither did status.

**Fix.** `state/hosts.go` has the one definition.

- A collector has a peer on its own host only while no other host is usable. The poll's view says when one is, which triggers a review.
- A worker on another host takes over one copy. Rebalancing never joins copies on a host, so the two cannot alternate.
- `Put` tells the second holder that it shares the host, so status knows within a poll, without reading the catalog.
- A host with a majority of the meta nodes is the same mistake, and status reports it too.

**Rejected.** Forbidding such writes stops a cluster of two hosts during each reboot.

**Cost.** A collector with fewer than three nodes on other hosts has fewer standbys. Redundancy returns only after the objects of an
outage have moved. A cluster of several hosts with all workers, or most meta nodes, on one is never redundant.

**Machine identity.** Containers have their own host names, so equal boot IDs mean one host too. That alone made `object_copies_share_host`
lose the objects of 50 s again, as an independent tester (a model) found. All its nodes have one boot ID, like virtual machines that are resumed from
one memory snapshot, so two zones counted as a single host: no copy moved, and status said redundant. The default ID now includes the zone
(`TestEqualBootIDsShareAHostOnlyWithinAZone`). Such machines in one zone still need `--machine-id`, and so do containers of one machine with different zones.

**Tests.** `TestCopiesLeaveSharedHostBeforeStatusIsRedundant`, `TestWorkersOnOneOfSeveralHostsAreNotRedundant`,
`TestOwnHostIsPeerOnlyWithoutAnother`, `TestMajorityOfMetaNodesOnOneHostIsNotRedundant`.
