package placement

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// continueMoves completes or abandons the planned moves of the previous tick.
func (current *placement) continueMoves() {
	now := current.poll.EndUptime
	for partition, ownerID := range current.assignments {
		id := current.snapshot.Coordinator.Followers[partition]
		if current.hasFailed(id) || current.snapshot.IsDraining(id) || current.isFollowerTooSlow(id, ownerID) {
			delete(current.followingSince, partition)
			continue
		}
		if _, isKnown := current.followingSince[partition]; !isKnown {
			current.followingSince[partition] = now
		}
		switch report := current.poll.Reports[id]; {
		case current.hasFailed(ownerID) || report != nil && slices.Contains(report.FollowedPartitions, partition):
			current.assignments[partition] = id
		case now-current.followingSince[partition] >= followTimeout:
			current.avoidedUntil[id] = now + avoidanceDuration
			delete(current.followingSince, partition)
		default:
			current.followers[partition] = id
		}
	}
}

// isFollowerTooSlow reports whether a follower's CPU is slow, and the partition is no slower on an owner that can keep it.
func (current *placement) isFollowerTooSlow(id, ownerID string) bool {
	return current.slowness.speeds[id].isSlow && !current.hasFailed(ownerID) && !current.snapshot.IsDraining(ownerID) &&
		current.countPartitions(ownerID) <= current.computeTargetLoad(id)
}

// isCatchingUp reports whether any partition that is not exempt may lag, so that a move would add to a backlog.
func (current *placement) isCatchingUp(isExempt func(ownerID string) bool) bool {
	for partition, id := range current.assignments {
		report := current.poll.LastReports[id]
		if !isExempt(id) && (report == nil || !slices.Contains(report.CurrentPartitions, partition)) {
			return true
		}
	}
	return false
}

// canMoveWhileBehind is true if most workers have spare CPU time, and none is loading a partition that it must serve.
func (current *placement) canMoveWhileBehind() bool {
	return current.slowness.headroom.hasSpareCPU && current.poll.IsDecideServing(current.snapshot)
}

// listIdleTargets returns the available workers that follow no partition. Each loads one at a time.
func (current *placement) listIdleTargets(includesAvoided bool) []*state.Node {
	followerIDs := slices.Collect(maps.Values(current.followers))
	return slices.DeleteFunc(slices.Clone(current.available), func(node *state.Node) bool {
		return slices.Contains(followerIDs, node.ID) || !includesAvoided && current.isAvoided(node)
	})
}

// startMoves names followers: for a slow partition, for those of draining workers, and for balance.
func (current *placement) startMoves() {
	isAvoided := func(id string) bool { return current.avoidedUntil[id] != 0 }
	hasSlowCPU := func(node *state.Node) bool { return current.slowness.speeds[node.ID].isSlow }
	for partition := range current.assignments {
		if current.mustMove(partition) && current.followers[partition] == "" &&
			(current.slowness.headroom.hasHeadroom && !current.isCatchingUp(isAvoided) || current.canMoveWhileBehind()) {
			current.startMove(partition, current.selectTarget(slices.DeleteFunc(current.listIdleTargets(false), hasSlowCPU)))
		}
	}
	current.startMoveToSpareWorker()
	if current.isCatchingUp(func(string) bool { return false }) && !current.canMoveWhileBehind() {
		return
	}
	for partition, id := range current.assignments {
		if current.snapshot.IsDraining(id) && current.followers[partition] == "" {
			current.startMove(partition, current.selectTarget(current.available))
		}
	}
	for current.startBalancingMove() {
	}
}

// startMoveToSpareWorker moves one partition from a slow CPU to a worker that has none. That delays no other partition's
// worker, so it also starts while the cluster is behind, which that CPU may be causing (journal/slow-workers.md).
func (current *placement) startMoveToSpareWorker() {
	detector, now := &current.slowness, current.poll.EndUptime
	selected, highestScore := -1, spareMoveScore-1
	for partition, id := range current.assignments {
		if score := detector.speeds[id].score; score > highestScore && current.followers[partition] == "" {
			selected, highestScore = partition, score
		}
	}
	if selected < 0 || now < detector.nextMoveTime {
		return
	}
	spareWorkers := slices.DeleteFunc(current.listIdleTargets(false), func(node *state.Node) bool {
		return current.countPartitions(node.ID) > 0 || detector.wasRecentlySlow(node.ID) || node.ID == current.poll.Leader.ID ||
			current.poll.SilentTicks[node.ID] >= pauseTickCount
	})
	if current.startMove(selected, current.selectTarget(spareWorkers)) {
		detector.nextMoveTime, current.avoidedUntil[current.assignments[selected]] = now+slowMoveInterval, now+avoidanceDuration
	}
}

// startMove does nothing, and returns false, unless targetID is idle. Waiting for the best target saves a second move.
func (current *placement) startMove(partition int, targetID string) bool {
	isIdle := slices.ContainsFunc(current.listIdleTargets(true), func(node *state.Node) bool { return node.ID == targetID })
	if isIdle {
		current.followers[partition] = targetID
	}
	return isIdle
}

// startBalancingMove takes a partition from the busiest worker if that has more than another's computeTargetLoad, or
// from the coordinator if a worker without a slow CPU has none.
func (current *placement) startBalancingMove() bool {
	targetID := current.selectTarget(current.listIdleTargets(false))
	if targetID == "" {
		return false
	}
	targetLoad, selected, maxCount := current.computeTargetLoad(targetID), -1, 0
	for partition, id := range current.assignments {
		partitionCount := current.countPartitions(id)
		isSurplus := partitionCount > targetLoad || id == current.poll.Leader.ID && targetLoad == 1
		if isSurplus && current.followers[partition] == "" && partitionCount > maxCount {
			selected, maxCount = partition, partitionCount
		}
	}
	return selected >= 0 && current.startMove(selected, targetID)
}
