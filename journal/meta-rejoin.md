# Recovering etcd from disks that cannot be trusted

> Partly superseded: a recovery no longer waits for an [absent member](meta-absent-member.md), and [damaged or stale logs](meta-full-disks.md) have stricter rules.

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

## Copies

Members used to trust any address in their roster. We copied a stopped local cluster, restarted the original, and started
the copy at other ports. The original's roster lost two of its three members to the copy's, and the copy's `collector-0`
and `worker-1` replaced the original's. They stayed "down" after the copy stopped.

- **An ID in etcd** would be copied too, and the control port must work while etcd is stopped. Rejected.
- **An ID in each data directory, valid for the addresses that it was saved with (chosen).** A member without a valid ID
  keeps only the node IDs of its roster. It finds their addresses through `--join`, so a recovery still waits for all.

Applying the whole log starts etcd with the old member ID and peer URLs, so a copy would speak Raft to the original as
one of its members. That server now has TLS settings with which no outgoing handshake succeeds.

The check for a running original ran only in a member that had moved. So an original that returned after its copy had
joined was admitted too, and three running nodes had four voters. The leader now gives a node ID one address at every admission.
