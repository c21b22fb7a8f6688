package flushing

import (
	"github.com/spanfold/spanfold/internal/state"
)

// The workers have a fraction of the collectors' CPU time, and every stream depends on their partitions. Beyond
// maxBacklogsPerWorker, a stream that loses one replica is therefore reduced by the other, from its own disk.
// A failure of many collectors thus spreads its work over as many others, and copies almost nothing.
const maxBacklogsPerWorker = 4

// mayHaveFailed is true from the first missed poll, because a replica may close its stream before the third.
func (director *Director) mayHaveFailed(snapshot *state.Snapshot, replica state.Process) bool {
	return director.previous.MissedPolls[replica.ID] > 0 || !snapshot.IsCurrent(replica)
}

func (director *Director) countAnsweringWorkers(snapshot *state.Snapshot) (workerCount int) {
	for _, node := range snapshot.Nodes {
		if node.HasRole(state.RoleWorker) && director.previous.MissedPolls[node.ID] == 0 {
			workerCount++
		}
	}
	return workerCount
}

// hasTooManyBacklogs returns the value of state.Poll.KeepsBacklog.
func (director *Director) hasTooManyBacklogs(snapshot *state.Snapshot) bool {
	var backlogCount int
	for _, stream := range snapshot.Streams {
		needsWorker := snapshot.FindReducingCollector(stream) == ""
		if !stream.HasFinalPosition() {
			needsWorker = director.mayHaveFailed(snapshot, stream.Owner) || director.mayHaveFailed(snapshot, stream.Peer)
		}
		if needsWorker && stream.ReducedPosition < snapshot.Coordinator.Latest.Positions[stream.ID] {
			backlogCount++
		}
	}
	return backlogCount > max(director.countAnsweringWorkers(snapshot), 1)*maxBacklogsPerWorker
}
