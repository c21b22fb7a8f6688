# A disk replacement on the first meta node created a second cluster

**Found by** an independent tester (a model) of the operator's tools, with `emptied_first_meta_node_forks_cluster`.

**Symptom.** A cluster grew from one meta node to three, all with the original `--join`. The first restarted with an empty disk, created
an empty cluster, and answered 404 for stored traces. Restarted workers could not join.

**Cause.** The member's roster came only from `--join`, which listed only itself, so its start looked like a cluster's first. It refused
the polls of the other two, because it did not list them.

**Fix.** A member that knows no other waits 6 s before it creates a cluster. A poll whose roster has its address and node ID makes it join
that cluster. If the poll comes only after the creation, the member stops serving, and logs how to rejoin. It does not discard the new
cluster's data by itself, because a deliberately new cluster with a reused address and ID looks the same.

**Cost.** The first start of a cluster with one meta node takes 6 s longer.

**What remains.** Until one of the other meta nodes reaches it, the node serves its empty cluster. Its flags, disk and messages are then
exactly those of a first start, so only a required creation flag could separate the two, and that would break every existing first start.

**Tests.** `TestEmptiedFirstMemberRejoinsGrownCluster` and `TestSecondClusterStopsWhenOriginalReturns`. The latter marks what remains as
expected to fail.
