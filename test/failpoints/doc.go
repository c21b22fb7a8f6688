// Package failpoints crashes real processes at every failpoint, and shows that the history check
// reports each deliberate defect.
//
//	make failpoints
//	make failpoints FAILPOINT_FLAGS="-run TestCrashes/streams -artifacts -outputdir /tmp"   # Keeps logs and data.
//
// These tests run real processes built with -tags failpoints. A release build has no defect and no clock offset, and
// ignores the points unless a node has --enable-failpoints. A node with the data directory DIR is controlled by the
// files in DIR.failpoints.
//
//   - A point's name, such as reduce-before-commit: At that point the node deletes the file and sends itself SIGKILL,
//     or SIGSTOP if the file holds pause.
//   - A defect's name, present at the start: The node runs with that defect.
//   - clock-offset: Its content, a Go duration, is added to the wall clock.
//
// # Crashes
//
// TestCrashes crashes a node at every point of failpoint.ListPoints, one after another in five clusters. Each gets 100
// spans/s from clients that retry in other batches at the other collector, and that read results meanwhile. A point
// counts only once the node's log names it and the process has exited. The node is then restarted. At the end, the
// history check must report no violation, and the cluster must be redundant again.
//
// The clusters have these points:
//   - streams: Before the append, after each fsync and before the reply; node and stream registration; before reduce's
//     commit; before and after a close's commit; segment deletion.
//   - tasks: After reduce's commit; before and after the commits of store, merge and seal; output deletion.
//   - combiners: Before and after a combiner's commit, and after it has received a flush.
//   - cuts and objects: Before and after the commits of cut and decide; before an object's rename, after its first
//     copy, and after a deletion.
//   - metadata: Before and after a rule set's commit; a learner's admission and promotion; both steps of a recovery; a
//     repair after an emptied disk.
//
// SIGKILL leaves unsynced writes in the page cache, so only the simulator covers their loss.
//
// # Defects
//
// TestDefects shows that the history check can fail. Each scenario runs twice: with the defect, the named check must
// report a violation, and without it no check may. Both runs must seal every window, so a stall does not count.
//
//   - acknowledge-after-one-fsync. Scenario: A collector's disk is emptied after an acknowledgment, before the next
//     cut. Check: result: rows are missing.
//   - no-deduplication. Scenario: A collector crashes between the fsyncs and its reply, and the client retries. Check:
//     result: counts are too high.
//   - early-release. Scenario: Error spans arrive 25 s after their roots, at another collector. Check: kept_trace: the
//     roots were folded.
//   - early-seal. Scenario: Spans arrive 20 s after their end time, with a lateness of 25 s. Check: result: counts are
//     too low.
//   - commit-without-compare-and-swap. Scenario: A worker pauses before its merge commit, and resumes after another has
//     merged the same input. Check: result: counts are doubled.
package failpoints
