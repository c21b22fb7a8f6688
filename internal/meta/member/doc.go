// Package member runs an embedded etcd member that never votes from the disk that it started with,
// because that disk may be empty, rolled back or corrupt.
//
// # States
//
//	inspecting  Reads its logs. A log that the system cannot read keeps it here, unless it can join a leader.
//	waiting     Publishes a logReport. Its logs do not change while the report is published.
//	joining     A leader has removed its old identity. It catches up as a learner in a new directory.
//	recovering  Applies its whole log, and copies the result into a one-member cluster of the next generation.
//	voting      Serves clients once a majority of the roster votes in its generation.
//
// A member that finds a leader joins it. Otherwise it waits until every member of the roster is waiting, and
// recovers if decideRecovery selects it. A voter without a leader stops when it finds a waiting member. Every
// failure leads back to inspecting.
//
// # Safety
//
// The invariant is that a serving generation holds every acknowledged entry, unless an operator accepted a loss.
//
//  1. With two or more members, an acknowledged entry is on at least two disks: a generation serves only with two
//     voters or more, and admitMember never leaves fewer.
//  2. Logs are ordered by (generation, term, index). By Raft's leader completeness, and because a generation starts
//     from the whole log of the one before, the highest log holds every acknowledged entry that any log holds.
//  3. So if at most one member lacks its log, the highest remaining log is complete. This also covers one disk that
//     was rolled back undetectably. If two lack theirs, the rest may be stale, and only Recover continues.
//  4. One member recovers at a time: all decide from the same reports, and the selected one withdraws its own first.
//
// A log counts as damaged only if the system returned its bytes and they are invalid. The verdict is kept in memory,
// so a wrong one ends with the process. A directory is deleted or moved only once another is known to supersede it.
package member
