package roles

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/cut"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

// startCoordinator makes the worker a candidate for the coordinator role.
func (worker *worker) startCoordinator() {
	coordinator := cut.NewCoordinator(worker.node.environment, worker.node.monitor)
	worker.coordinator = coordinator
	worker.node.loops.Start("coordinate", cut.ElectionInterval, func() error {
		// While nothing commits, worker.latest is up to a tick older, which would delay a takeover.
		if snapshot, confirmedAt := worker.node.environment.Follower.GetLatest(); confirmedAt != 0 {
			return coordinator.RunTick(snapshot, confirmedAt)
		}
		return nil
	})
}

func (worker *worker) isAssigned(snapshot *state.Snapshot, partition int) bool {
	assignments := snapshot.Coordinator.Assignments
	self := worker.node.environment.Self.Process
	return partition < len(assignments) && assignments[partition] == self.ID && snapshot.IsCurrent(self)
}

// runsStep is isAssigned for a step that may have a delegate.
func (worker *worker) runsStep(snapshot *state.Snapshot, step state.Kind, partition int) bool {
	self := worker.node.environment.Self.Process
	return snapshot.Coordinator.FindStepWorker(step, partition) == self.ID && snapshot.IsCurrent(self)
}

func (worker *worker) isFollower(snapshot *state.Snapshot, partition int) bool {
	self := worker.node.environment.Self.Process
	return snapshot.Coordinator.Followers[partition] == self.ID && snapshot.IsCurrent(self)
}

// startDecideTask serves, follows or releases a partition, as the coordinator has placed it.
func (worker *worker) startDecideTask(partition int) {
	decider := worker.deciders.GetPartition(partition)
	advance := worker.trackProgress(state.KindDecide, partition, decider.Advance)
	task := worker.startTask(fmt.Sprint("decide partition ", partition), func(snapshot *state.Snapshot) error {
		switch {
		case worker.isAssigned(snapshot, partition):
			return advance(snapshot)
		case worker.isFollower(snapshot, partition):
			return decider.Follow(snapshot)
		default:
			decider.Release()
			return nil
		}
	})
	task.hasNewInput = func(previous, current *state.Snapshot) bool {
		return hasNewCut(previous, current) || previous.AwaitsFork(partition) != current.AwaitsFork(partition)
	}
}

// reportPartitions sets what the coordinator needs to place partitions, and reports those that it could not move.
func (worker *worker) reportPartitions(report *state.Report) {
	report.MemoryLimitBytes = worker.node.limits.MemoryBytes
	if report.MemoryLimitBytes > 0 {
		report.RequiredMemoryBytes = decide.MeasureRequiredMemory(worker.deciders.ListPartitions())
	}
	if worker.node.sampleCPU != nil {
		report.CPU = worker.node.sampleCPU()
	}
	latest := worker.latest.Load()
	if latest == nil {
		return
	}
	report.ObservedCut, report.StalledDuration = latest.Coordinator.Latest.Cut, worker.measureStall(latest.Snapshot)
	for partition, decider := range worker.deciders.ListPartitions() {
		switch phase := decider.GetPhase(); {
		case phase == decide.PhaseFollowingCurrent && worker.isFollower(latest.Snapshot, partition):
			report.FollowedPartitions = append(report.FollowedPartitions, partition)
		case !worker.isAssigned(latest.Snapshot, partition):
		case phase == decide.PhaseServingCurrent:
			report.CurrentPartitions = append(report.CurrentPartitions, partition)
		case phase != decide.PhaseServingBehind:
			report.IsLoadingPartition = true
		}
	}
	isStranded := func(id string) bool { return !latest.IsReachable(id) }
	if worker.findCoordinatorSnapshot() != nil && slices.ContainsFunc(latest.Coordinator.Assignments, isStranded) {
		report.Problems = append(report.Problems, api.AddRemedy(
			"no window settles, because no available worker has the memory for a failed worker's partitions",
			"restart that worker, or add one"))
	}
}
