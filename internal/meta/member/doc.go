// Package member runs an embedded etcd member that never votes from the disk that it started with,
// because that disk may be empty, rolled back or corrupt.
//
// The roster lists the addresses of the members, one for each node ID. A generation is one etcd cluster, and each
// recovery starts the next. A generation's voters are the members that have caught up with it since they started.
// An address from --join is no member until a node has identified itself there: see applyUnidentified.
//
// # States
//
//	inspecting  Reads its logs. A log that the system cannot read keeps it here, unless it can join a leader.
//	waiting     Publishes a logReport. Its logs do not change while the report is published.
//	joining     A leader has removed its old identity. It catches up as a learner in a new directory, and verifies it.
//	recovering  Applies its whole log, and copies the result into a one-member cluster of the next generation.
//	voting      Serves clients once a majority of the roster votes in its generation.
//
// A member that finds a leader joins it. Otherwise it waits until every member that is not absent is waiting, and
// recovers if decideRecovery selects it. A voter without a leader stops when all those members answer, one is
// waiting, and no majority of its voters runs. Every failure leads back to inspecting, and so does a voter's removal.
//
// # Absent members
//
// The leader of a serving generation removes a voter that has stopped, whose disk has stalled, or whose process has
// been paused for maxPauseDuration, if the others are a majority of the roster.
// It then adds an absence marker: a learner that never runs, and whose name holds that member's
// address. It removes the marker before it admits any member. See decideMembershipChange, and findAbsentMember for the
// marker's use. A leader whose own disk is slow transfers the leadership: see selectSuccessor.
//
// # Safety
//
// The invariant is that a serving generation holds every acknowledged entry, unless an operator accepted a loss.
// It assumes that at most one disk is lost or rolled back until all members vote again. No step rests on a timeout.
//
//  1. With two or more members, an acknowledged entry is on the disks of at least two voters: a generation serves
//     only with two voters or more, and removeMember never leaves fewer. CheckRedundancy reports a single member.
//  2. Logs are ordered by (generation, term, index). By Raft's leader completeness, and because a generation starts
//     from the whole log of the one before, the highest log holds every acknowledged entry that any log holds.
//     That needs each new generation to outrank every log that may return, so its number exceeds all that the members
//     have reserved. A generation's directories are provisional, and count as empty, until two members have reserved
//     its number, or it has only one member. The exceptions are a cluster's first generation, which succeeds
//     none, and one after an accepted loss. A provisional directory belongs to no quorum that acknowledged a write.
//  3. So if at most one member lacks its log, the highest remaining log is complete. This also covers one disk that
//     was rolled back undetectably. If two lack theirs, the rest may be stale, and only Recover continues.
//  4. A recovery omits a member only if all voters are waiting, and each intact log ends with its marker in effect
//     and shows that marker as committed. One of those logs was not rolled back, and has every committed entry
//     before its marker. A leader that holds the marker has applied the removal, because Raft requires that before
//     it appends the marker or campaigns with it. So the absent member helped to commit no later entry. To vote again
//     in that generation, it needs the marker's removal on two disks, and one of them would show that.
//     An uncommitted marker proves nothing: a voter that lacks it may not have applied the removal, and can win an
//     election and commit writes with the removed member. commitWholeLog commits such a marker only in a log that
//     a recovery has selected, which is complete.
//  5. Nor can the absent member have served in a later generation that only one of those voters knows: the second
//     voter of a generation is one whose log had a marker, if there was one. So two of them have the later log.
//  6. One member recovers at a time: all decide from the same reports, and the selected one withdraws its own first.
//     The old generation cannot continue, because all its voters have stopped.
//
// A log counts as damaged only if the system returned its bytes and they are invalid. The verdict is kept in memory,
// so a wrong one ends with the process. A directory is deleted or moved only once another is known to supersede it.
//
// # Verification
//
// Raft's argument assumes that equal logs give equal states, but etcd's database file has no checksums, and is what a
// learner copies. Values carry their own checksum. For keys and revisions the reference is etcd's index, which is in
// memory, and is built from the file only when a server starts or receives a snapshot.
//
//   - A learner checks every record of its copy, and compares its index with the leader's, before its promotion.
//     The leader checks its own file at each admission. A voter that receives a snapshot stops, and joins again.
//   - A recovery checks every record of its source, and compares them with the last checkpoint of that index.
//     After a crash, a missing record or a wrong deletion in the 30 s since the checkpoint can go unnoticed.
//     It also checks the index from which it replays the log, by the ID of the last transaction: see applied_index.go.
//   - Each member evaluates a transaction's conditions on its own file. It sends no response until it has confirmed the
//     outcome of every applied transaction, and each revision in the response, with its index: see audit.go.
//
// # Disk space
//
// A meta node preallocates the file meta/reserve, and two log segments of 4 MiB.
//
//   - For running. Size: 32 MiB. Released: As needed to keep 8 MiB of the disk free.
//   - For a second directory. Size: The database's size plus 27 MiB. Released: For a rejoin, a recovery or a
//     defragmentation.
//
// So a member keeps running, and can restart, after another program has filled its disk. It takes the space back when
// there is room. If that program also takes what the member releases, a write of etcd fails. The node then restarts
// itself under the same process ID, logs how much space it needs, and rejoins once that is free. File systems that
// cannot preallocate, such as ZFS, reserve no bytes. The directory meta/reserve-inodes likewise holds the inodes
// for a second directory.
//
// # Copies and reused addresses
//
// A cluster has a random ID, which each node saves in cluster-id-v1 and sends with every call. Nodes and members refuse
// calls with another ID, so an address that another cluster now uses counts as unreachable. A node discards its ID, and
// learns one from --join, when its meta address changes or, without the meta role, when its --join changes.
//
// An empty member whose --join lists only itself may be new, or the first member of a cluster that has grown. It waits
// for creationDelay, and joins a cluster that polls it by its address and node ID. If such a poll arrives only after
// it has created a cluster, and it is still that cluster's only member, it stops serving: see creation.go.
// Meanwhile its node answers no query, because that cluster lacks a second worker: see newFormationCheck in package node.
//
// When directories start at new addresses:
//   - All, with the same --ids and the new addresses in --join: A separate cluster with a new ID. It starts once every
//     former meta node has started, or was removed with --disk-lost.
//   - One, with the original in --join, while its node is running there: It is refused: a meta node waits and logs why,
//     and any other node exits.
//   - One, with the original in --join, while its node does not answer: The node has moved, and replaces its old
//     address. A node ID has one voter, so the original is then refused while the copy runs.
//   - A meta node's, with another --id or another cluster in --join: It is refused.
//   - Any other node's, with a cluster in --join that is neither its own nor a copy of that: It is refused.
//
// # Size
//
//   - History: Each revision stays readable for at least 2 minutes.
//   - Quota of the database file: 8 GiB. Above it, etcd refuses writes. They resume once the file is below 7.5 GiB.
//   - Defragmentation: A member rewrites its file when 1 GiB of it is free, and serves no request meanwhile.
//   - Time limit of a rejoin: 30 s, plus 1 s per 2 MiB of the file.
package member
