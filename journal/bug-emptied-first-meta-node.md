# A disk replacement on the first meta node created a second cluster

**Found by** an independent tester (a model) of the operator's tools, with `emptied_first_meta_node_forks_cluster`.

**Symptom.** A cluster grew from one meta node to three, all with the original `--join`. The first restarted with an empty disk, created
an empty cluster, and answered 404 for stored traces. Restarted workers could not join.

**Cause.** The member's roster came only from `--join`, which listed only itself, so its start looked like a cluster's first. It refused
the polls of the other two, because it did not list them.

**Fix.** A member that knows no other waits 6 s before it creates a cluster. A poll whose roster has its address and node ID makes it join
that cluster. If the poll comes only after the creation, the member stops serving, and logs how to rejoin. It does not discard the new
cluster's data by itself, because a deliberately new cluster with a reused address and ID looks the same.

Until a member reaches it, the node's flags, disk and messages are exactly those of a first start. Only a required creation flag could separate the two,
and that would break every existing first start. But the two need not be separated: a cluster that has never had two workers has stored no trace or result, so it has nothing
to answer. It now responds with 503 to everything but status and node administration, and the workers of the original cluster never join it.

**Cost.** The first start of a cluster with one meta node takes 6 s longer. Rules can be applied to a new cluster only once it has two workers.

**What remains.** If a second worker with an empty disk also joins it, it is a complete new cluster, and answers as one until an original member reaches it.
No flag, disk or message then differs from a first start that must answer. A second node with an empty disk also lets it acknowledge spans, which the original cluster never gets.

**Tests.** `TestEmptiedFirstMemberRejoinsGrownCluster`, `TestNewClusterAnswersNoQueryBeforeItsSecondWorker` and `TestSecondClusterStopsWhenOriginalReturns`.
The last marks the creation of the second cluster as expected to fail.
