# A flipped bit in etcd's own records on the leader crashed rejoining nodes

**Found by** an independent tester (a model) of the metadata fixes, with `flipped_cluster_version_stops_nodes`.

**Symptom.** With one bit of `clusterVersion` flipped in the leader's database, a restarted node with an intact disk panicked at every start.

**Cause.** The leader checked only keys and member records before an admission. etcd parses the other records of a received database before
the learner can verify it, and panics in its own goroutine.

**Fix.** Before each admission the leader also compares the cluster version and the removed members with those in memory, and parses the
alarms, the Raft configuration and the compacted revisions. If one is invalid, it stops and rejoins. The names of buckets, the storage
version and etcd's unused authentication records are still unchecked.

**Cost.** A few small reads for each admission.

**Test.** `TestRejoiningMembersDoNotCopyLeadersDamage/cluster_version`.
