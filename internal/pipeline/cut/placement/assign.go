// Package placement assigns the partitions to workers.
//
// Only the failure of its worker moves a partition at once, which stops all evaluation while it loads. Any other move
// is planned: a follower loads the partition while its owner serves, and becomes the owner once it is current.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// memoryBytesPerOpenSpan is a partition's typical memory, without garbage, for each span in an unsealed window.
	memoryBytesPerOpenSpan = 32
	// followTimeout ends a planned move whose follower does not become current.
	followTimeout = 5 * time.Minute
	// avoidanceDuration is how long a worker that was slow or stalled gets no partition that another can take.
	avoidanceDuration = 10 * time.Minute
	// A worker that answers no poll for pauseTickCount ticks is paused.
	pauseTickCount = 2
)

// Placer is what one term of a coordinator remembers of its moves. Its times are coordinator uptimes.
type Placer struct {
	avoidedUntil map[string]time.Duration // By worker ID.
	// followingSince holds the start of each partition's planned move.
	followingSince map[int]time.Duration
	slowness       slowDetector
	stalls         stallDetector
}

// NewPlacer returns a Placer that knows of no earlier move.
func NewPlacer() *Placer {
	return &Placer{
		avoidedUntil: map[string]time.Duration{}, followingSince: map[int]time.Duration{},
		slowness: slowDetector{
			speeds: map[string]workerSpeed{}, lastSlowAt: map[string]time.Duration{},
			delegates: delegateMonitor{blockedUntil: map[delegation]time.Duration{}},
		},
	}
}

// placement is the assignment of partitions that one tick is building.
type placement struct {
	*Placer
	snapshot    *state.Snapshot
	poll        *polling.Result
	assignments []string
	followers   map[int]string
	// available holds the workers that can take partitions.
	available     []*state.Node
	openSpanCount uint64
	// parentCount is the number of partitions that exist. Any others in assignments are those of a requested split.
	parentCount int
}

func (placer *Placer) newPlacement(snapshot *state.Snapshot, poll *polling.Result) *placement {
	current := &placement{
		Placer: placer, snapshot: snapshot, poll: poll, openSpanCount: countOpenSpans(snapshot), parentCount: snapshot.Settings.PartitionCount,
		assignments: make([]string, snapshot.Settings.PartitionCount), followers: map[int]string{},
	}
	copy(current.assignments, snapshot.Coordinator.Assignments)

	for _, node := range snapshot.Nodes {
		if report := poll.LastReports[node.ID]; report != nil && report.CanRunTasks && !current.hasFailed(node.ID) && !snapshot.IsDraining(node.ID) {
			current.available = append(current.available, node)
		}
	}
	return current
}

// PlacePartitions sets next.Assignments, next.Followers, next.Delegates and next.SlowWorkers.
func (placer *Placer) PlacePartitions(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) {
	maps.DeleteFunc(placer.avoidedUntil, func(_ string, endTime time.Duration) bool { return endTime <= poll.EndUptime })
	current := placer.newPlacement(snapshot, poll)
	slowWorkers := current.updateSlowWorkers()
	current.continueMoves()
	current.replaceFailedWorkers()
	current.startMoves()
	maps.DeleteFunc(placer.followingSince, func(partition int, _ time.Duration) bool { return current.followers[partition] == "" })
	next.Assignments, next.Followers, next.SlowWorkers = current.assignments, current.followers, slowWorkers
	next.Delegates = current.assignDelegates()
	next.AreWorkersBusy = placer.slowness.headroom.isSaturated()
}

// hasFailed reports whether a worker cannot serve its partitions, not even until a follower is current.
func (current *placement) hasFailed(id string) bool {
	node, report := current.snapshot.FindNode(id), current.poll.LastReports[id]
	return node == nil || !node.HasRole(state.RoleWorker) || current.poll.IsDead(id) || id == current.poll.ExcludedNode ||
		report != nil && report.IsStopping
}

// replaceFailedWorkers leaves a partition that fits no worker's memory where it is, because a worker that is killed for
// its memory would pass more partitions to the next.
func (current *placement) replaceFailedWorkers() {
	for partition, id := range current.assignments {
		if current.hasFailed(id) {
			current.assignments[partition] = cmp.Or(current.selectTarget(current.available), id)
		}
	}
}

// findPlannedWorker returns the worker that has a partition after its planned move, if it has one.
func (current *placement) findPlannedWorker(partition int) string {
	return cmp.Or(current.followers[partition], current.assignments[partition])
}

func (current *placement) countPartitions(id string) (partitionCount int) {
	for partition := range current.assignments {
		if current.findPlannedWorker(partition) == id {
			partitionCount++
		}
	}
	return partitionCount
}

// computeTargetLoad returns a worker's partition count after it gets one more, times slowLoadFactor if its CPU is slow.
func (current *placement) computeTargetLoad(id string) int {
	load := current.countPartitions(id) + 1
	if current.slowness.speeds[id].isSlow {
		load *= slowLoadFactor
	}
	return load
}

// hasMemory reports whether one more partition fits a worker's memory limit.
func (current *placement) hasMemory(id string) bool {
	limitBytes := current.poll.LastReports[id].MemoryLimitBytes
	return limitBytes == 0 || current.countPlannedSpans(id)*memoryBytesPerOpenSpan <= limitBytes
}

func (current *placement) isAvoided(node *state.Node) bool { return current.avoidedUntil[node.ID] != 0 }

func encodeFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

// selectTarget returns the best of workers that has no partition, or memory for another. It returns "" if none has.
// The best answers polls, is not avoided, has the lowest computeTargetLoad, has had no slow CPU recently, is not the
// coordinator, is in the zone with the fewest partitions, and is within minLoadedSlowdown, in that order.
func (current *placement) selectTarget(workers []*state.Node) (bestID string) {
	zoneCounts := map[string]int{}
	for partition := range current.assignments {
		if node := current.snapshot.FindNode(current.findPlannedWorker(partition)); node != nil {
			zoneCounts[node.Zone]++
		}
	}
	var bestRank []int
	for _, node := range workers {
		partitionCount, isSilent := current.countPartitions(node.ID), current.poll.SilentTicks[node.ID] >= pauseTickCount
		rank := []int{
			encodeFlag(isSilent), encodeFlag(current.isAvoided(node)), current.computeTargetLoad(node.ID), encodeFlag(current.slowness.wasRecentlySlow(node.ID)),
			encodeFlag(node.ID == current.poll.Leader.ID), zoneCounts[node.Zone], encodeFlag(current.slowness.hasSlowdown(current.poll.LastReports[node.ID], minLoadedSlowdown)),
		}
		if (partitionCount == 0 || current.hasMemory(node.ID)) && (bestID == "" || slices.Compare(rank, bestRank) < 0) {
			bestID, bestRank = node.ID, rank
		}
	}
	return bestID
}

// countOpenSpans returns the highest number of spans in unsealed windows that any partition of decide has.
func countOpenSpans(snapshot *state.Snapshot) (maxCount uint64) {
	for _, cursor := range snapshot.Cursors.Decide {
		var spanCount uint64
		for _, counts := range cursor.Counts {
			spanCount += counts.Unique
		}
		maxCount = max(maxCount, spanCount)
	}
	return maxCount
}
