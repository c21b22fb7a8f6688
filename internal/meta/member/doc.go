// Package member runs an embedded etcd member that never votes from the disk that it started with,
// because that disk may be empty, rolled back or corrupt.
//
// The roster lists the addresses of the members, one for each node ID. A generation is one etcd cluster, and each
// recovery starts the next. A generation's voters are the members that have caught up with it since they started.
//
// # States
//
//	inspecting  Reads its logs. A log that the system cannot read keeps it here, unless it can join a leader.
//	waiting     Publishes a logReport. Its logs do not change while the report is published.
//	joining     A leader has removed its old identity. It catches up as a learner in a new directory.
//	recovering  Applies its whole log, and copies the result into a one-member cluster of the next generation.
//	voting      Serves clients once a majority of the roster votes in its generation.
//
// A member that finds a leader joins it. Otherwise it waits until every member that is not absent is waiting, and
// recovers if decideRecovery selects it. A voter without a leader stops when all those members answer and one
// is waiting. Every failure leads back to inspecting, and so does a voter's removal.
//
// # Absent members
//
// The leader of a serving generation removes a voter that has stopped, if the others are a majority of the roster.
// It then adds an absence marker: a learner that never runs, and whose name holds that member's address. It removes
// the marker before it admits any member. See decideMembershipChange, and findAbsentMember for the marker's use.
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
//  3. So if at most one member lacks its log, the highest remaining log is complete. This also covers one disk that
//     was rolled back undetectably. If two lack theirs, the rest may be stale, and only Recover continues.
//  4. A recovery omits a member only if all voters are waiting, and each intact log ends with its marker in effect.
//     One of those logs was not rolled back. Raft appends the marker only after the leader has applied the removal,
//     so every entry that the absent member helped to commit precedes the marker. To vote again in that generation,
//     it needs the marker's removal on two disks, and one of them would show that.
//  5. Nor can the absent member have served in a later generation that only one of those voters knows: the second
//     voter of a generation is one whose log had a marker, if there was one. So two of them have the later log.
//  6. One member recovers at a time: all decide from the same reports, and the selected one withdraws its own first.
//     The old generation cannot continue, because all its voters have stopped.
//
// A log counts as damaged only if the system returned its bytes and they are invalid. The verdict is kept in memory,
// so a wrong one ends with the process. A directory is deleted or moved only once another is known to supersede it.
package member
