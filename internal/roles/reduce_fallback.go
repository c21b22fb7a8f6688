package roles

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// reduceStallTimeout is how long a finalized stream needs a flush and has no commit, before a second worker reduces it.
// Both commit against the stream's revision, so each range counts once. Every commit restarts the timeout, so the work
// of a worker that makes progress is not repeated.
const reduceStallTimeout = time.Minute

// streamStall says since when a stream has needed a flush at one revision.
type streamStall struct {
	revision    meta.Revision
	startUptime time.Duration
}

// isFallbackReducer reports whether this is the next available worker after that of partition, in the order of IDs.
func (worker *worker) isFallbackReducer(snapshot *state.Snapshot, partition int) bool {
	assignments, self := snapshot.Coordinator.Assignments, worker.node.environment.Self.Process
	if partition >= len(assignments) || !snapshot.IsCurrent(self) {
		return false
	}
	index := slices.IndexFunc(snapshot.Nodes, func(node *state.Node) bool { return node.ID == assignments[partition] })
	for offset := range snapshot.Nodes {
		node := snapshot.Nodes[(index+1+offset)%len(snapshot.Nodes)]
		if node.HasRole(state.RoleWorker) && snapshot.IsReachable(node.ID) && !snapshot.IsDraining(node.ID) {
			return node.ID == self.ID
		}
	}
	return false
}

// selectStalledStreams returns the records that every call for reduceStallTimeout has had with the same revision.
func (worker *worker) selectStalledStreams(records []*state.Stream) (stalled []*state.Stream) {
	previous, now := worker.stalls, worker.node.environment.Scheduler.Uptime()
	worker.stalls = make(map[state.StreamID]streamStall, len(records))
	for _, record := range records {
		stall := previous[record.ID]
		if stall.revision != record.Revision {
			stall = streamStall{revision: record.Revision, startUptime: now}
		}
		if worker.stalls[record.ID] = stall; now-stall.startUptime >= reduceStallTimeout {
			stalled = append(stalled, record)
		}
	}
	return stalled
}
