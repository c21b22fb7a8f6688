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
		if current.hasFailed(id) || current.snapshot.IsDraining(id) {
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

// isCatchingUp reports whether any partition but exemptPartition may lag, so that a move would add to a backlog.
func (current *placement) isCatchingUp(exemptPartition int) bool {
	for partition, id := range current.assignments {
		report := current.poll.LastReports[id]
		if partition != exemptPartition && (report == nil || !slices.Contains(report.CurrentPartitions, partition)) {
			return true
		}
	}
	return false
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
	if partition := current.lags.findSlowPartition(current.snapshot, current.poll); partition >= 0 && !current.isCatchingUp(partition) {
		current.moveSlowPartition(partition)
	}
	if current.isCatchingUp(-1) {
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

// startMove does nothing, and returns false, unless targetID is idle. Waiting for the best target saves a second move.
func (current *placement) startMove(partition int, targetID string) bool {
	isIdle := slices.ContainsFunc(current.listIdleTargets(true), func(node *state.Node) bool { return node.ID == targetID })
	if isIdle {
		current.followers[partition] = targetID
	}
	return isIdle
}

func (current *placement) moveSlowPartition(partition int) {
	ownerID := current.assignments[partition]
	targets := slices.DeleteFunc(current.listIdleTargets(false), func(node *state.Node) bool { return node.ID == ownerID })
	if current.followers[partition] == "" && current.startMove(partition, current.selectTarget(targets)) {
		current.avoidedUntil[ownerID] = current.poll.EndUptime + avoidanceDuration
		current.lags.recordMove(partition, current.poll.EndUptime)
	}
}

// startBalancingMove takes a partition from the busiest worker if another has two fewer, or from the coordinator if
// another has none.
func (current *placement) startBalancingMove() bool {
	targetID := current.selectTarget(current.listIdleTargets(false))
	if targetID == "" {
		return false
	}
	targetCount, selected, maxCount := current.countPartitions(targetID), -1, 0
	for partition, id := range current.assignments {
		partitionCount := current.countPartitions(id)
		isSurplus := partitionCount > targetCount+1 || id == current.poll.Leader.ID && targetCount == 0
		if isSurplus && current.followers[partition] == "" && partitionCount > maxCount {
			selected, maxCount = partition, partitionCount
		}
	}
	return selected >= 0 && current.startMove(selected, targetID)
}
