package cut

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// planTick returns the next record of the coordinator, and the other writes of its commit.
func planTick(snapshot *state.Snapshot, poll *polling.Result, placer *placement.Placer) (*state.Coordinator, []meta.Write) {
	previous := snapshot.Coordinator
	clockTime := clustertime.ComputeClockTime(snapshot, poll)
	if previous.Revision == 0 {
		previous = clustertime.CreateRecord(snapshot.Settings, clockTime)
	}
	next := previous
	flushing.PlanCut(&next, snapshot, poll)
	assignCutSettings(&next, snapshot)
	next.Leader, next.Unreachable = poll.Leader, poll.Unreachable
	placer.PlacePartitions(&next, snapshot, poll)
	next.Refusal = flushing.FindRefusal(snapshot, poll)
	clustertime.AdvanceTime(&next, &previous, snapshot, poll, clockTime)
	flushing.RecordMissingCollectors(&next, snapshot)
	clustertime.UpdateBounds(&next, snapshot)
	writes := append(flushing.PlanFlush(&next, snapshot, poll), clustertime.PlanLosses(snapshot, poll)...)
	applySettingsRequest(&next, snapshot, poll, writes)
	placer.AdvanceSplit(&next, snapshot, poll)
	return &next, writes
}
