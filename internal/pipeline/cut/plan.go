package cut

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// planTick returns the writes that commit the next cut. It is a pure function of its arguments.
func planTick(snapshot *state.Snapshot, poll *polling.Result) []meta.Write {
	previous := snapshot.Coordinator
	clockTime := clustertime.ComputeClockTime(snapshot, poll)
	if previous.Revision == 0 {
		previous = clustertime.CreateRecord(snapshot.Settings, clockTime)
	}
	next := previous
	flushing.PlanCut(&next, snapshot, poll)
	next.Leader, next.Unreachable = poll.Leader, poll.Unreachable
	next.Assignments, next.Refusal = placement.AssignPartitions(snapshot, poll), flushing.FindRefusal(snapshot, poll)
	clustertime.AdvanceTime(&next, &previous, snapshot, poll, clockTime)
	flushing.RecordMissingCollectors(&next, snapshot)
	clustertime.UpdateBounds(&next, snapshot)
	writes := append(flushing.PlanFlush(&next, snapshot, poll), clustertime.PlanLosses(snapshot, poll)...)
	return append(writes, meta.Write{Key: state.CoordinatorRecord.Key(), Value: state.Encode(next)})
}
