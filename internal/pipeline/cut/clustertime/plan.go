// Package clustertime derives the cluster time, the admission floor, interruptions and losses from the polls.
package clustertime

import (
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// AdvanceTime sets the cluster time, the interruptions and the floor of next, whose latest cut is final.
func AdvanceTime(next, previous *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, clockTime int64) {
	updateClusterTime(next, previous, snapshot, poll, clockTime)
	next.Interruptions = correctOutageTimes(previous.Interruptions, previous, clockTime)
	recordInterruptions(next, snapshot, poll, previous.ClusterTime)
	updateFloor(next, snapshot, previous.Latest.Uptime)
	skipRequestedWindows(next, snapshot)
}

// UpdateBounds updates what depends on the final times and interruptions of next.
func UpdateBounds(next *state.Coordinator, snapshot *state.Snapshot) {
	pruneInterruptions(next, snapshot)
	next.AdvanceRetentionClocks(snapshot.FindRetention())
	fixWindows(next, snapshot)
	updateAdmissionPeak(next, snapshot)
}
