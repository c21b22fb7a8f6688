// Package placement assigns the partitions to workers.
package placement

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// memoryBytesPerOpenSpan is a partition's typical memory, without garbage, for each span in an unsealed window.
const memoryBytesPerOpenSpan = 32

// A worker that answers, but cannot run tasks, keeps its partitions for maxUnreadyPolls.
const maxUnreadyPolls = 5

// placement is the assignment of partitions that one tick is building.
type placement struct {
	snapshot    *state.Snapshot
	poll        *polling.Result
	assignments []string
}

func (current placement) countPartitions(id string) (partitionCount int) {
	for _, assigned := range current.assignments {
		if assigned == id {
			partitionCount++
		}
	}
	return partitionCount
}

func (current placement) compareLoads(left, right string) int {
	return cmp.Compare(current.countPartitions(left), current.countPartitions(right))
}

// hasMemory reports whether partitionCount partitions of the largest size fit a worker's memory limit.
func (current placement) hasMemory(id string, partitionCount int) bool {
	report := current.poll.LastReports[id]
	return report == nil || report.MemoryLimitBytes == 0 ||
		int64(partitionCount)*int64(countOpenSpans(current.snapshot))*memoryBytesPerOpenSpan <= report.MemoryLimitBytes
}

// selectTarget returns the least loaded of ids that has no partition, or memory for another. It returns "" if none has.
func (current placement) selectTarget(ids []string) string {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		partitionCount := current.countPartitions(id)
		return partitionCount > 0 && !current.hasMemory(id, partitionCount+1)
	})
	if len(ids) == 0 {
		return ""
	}
	return slices.MinFunc(ids, current.compareLoads)
}

// listWorkers returns the workers that keep their partitions, and those of them that also take others. After an outage
// of the metadata store, no worker can run tasks until its next read, so that alone moves no partition at once.
func (current placement) listWorkers() (keeping, available []string) {
	snapshot, poll := current.snapshot, current.poll
	for _, node := range snapshot.Nodes {
		isHealthy := node.ID != poll.ExcludedNode && !slices.Contains(poll.Unreachable, node.ID)
		if !isHealthy || !node.HasRole(state.RoleWorker) || snapshot.IsDraining(node.ID) {
			continue
		}
		if report := poll.LastReports[node.ID]; report == nil || report.CanRunTasks {
			keeping, available = append(keeping, node.ID), append(available, node.ID)
		} else if !report.IsStopping && poll.UnreadyPolls[node.ID] < maxUnreadyPolls {
			keeping = append(keeping, node.ID)
		}
	}
	return keeping, available
}

// AssignPartitions returns each partition's worker. A partition that fits no worker's memory stays where it is, because
// a worker that is killed for its memory would pass more partitions to the next.
func AssignPartitions(snapshot *state.Snapshot, poll *polling.Result) []string {
	current := placement{snapshot, poll, make([]string, snapshot.Settings.PartitionCount)}
	copy(current.assignments, snapshot.Coordinator.Assignments)
	keeping, available := current.listWorkers()
	for partition, id := range current.assignments {
		if !slices.Contains(keeping, id) {
			current.assignments[partition] = cmp.Or(current.selectTarget(available), id)
		}
	}
	// No stream is evaluated while a partition loads, so balancing waits until the previous move has ended.
	if idlest := current.selectTarget(available); idlest != "" && poll.IsDecideServing(snapshot) {
		busiest := slices.MaxFunc(available, current.compareLoads)
		if current.countPartitions(busiest) > current.countPartitions(idlest)+1 {
			current.assignments[slices.Index(current.assignments, busiest)] = idlest
		}
	}
	return current.assignments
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
