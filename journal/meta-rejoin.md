# Recovering etcd from disks that cannot be trusted

Raft assumes that a disk keeps what it synced. Our fault model lets one disk be emptied or rolled back, and a process
cannot tell that from a normal restart. So every restart is treated as the bad case.

With a live quorum this is routine: remove, add as a learner, promote. The choice was the path without a quorum.

- **`ForceNewCluster` on the best log.** It drops entries above the saved commit index, so the log's hard state has to be
  rewritten first. It keeps the cluster ID, so a member of the old cluster is not fenced. And the best log may be a
  learner's. Rejected on these grounds without being built.
- **Apply the whole log, then restore the database into a new cluster (chosen).** etcd's own snapshot restore keeps the
  revisions, which our incarnations and cursors depend on, and gives a new cluster ID and a clean membership. Terms
  restart at 1, so a generation number in the directory name orders logs across recoveries.

Two holes were found on paper while writing it:

- The new cluster has one member at first. If it served clients then, a write would be on one disk. So the client port
  opens only when a majority of the members votes.
- A joining member that wiped its directory first would leave the winner's disk as the only copy. So it joins in a new
  directory and deletes the old one after promotion.

The database file has no checksums, so a flipped bit in a cursor would be served as true. Values carry their own CRC.
A flip in etcd's own per-key revision numbers is not covered.
