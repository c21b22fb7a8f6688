package cut

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// maxFinalizedBytesPerWorker bounds the unreduced records of finalized streams, which no collector's backlog counts.
const maxFinalizedBytesPerWorker = 4 << 30

// assignPartitions returns each partition's worker. Moving a partition makes decide reload its
// memory, so it moves those of unavailable workers, and at most one other to balance the load.
func assignPartitions(snapshot *state.Snapshot, poll *pollResult) []string {
	assignments := make([]string, snapshot.Settings.PartitionCount)
	copy(assignments, snapshot.Coordinator.Assignments)
	var available []string
	for _, node := range snapshot.Nodes {
		report := poll.lastReports[node.ID]
		isHealthy := node.ID != poll.excludedNode && !slices.Contains(poll.unreachable, node.ID) && (report == nil || report.CanRunTasks)
		if isHealthy && node.HasRole(state.RoleWorker) && !snapshot.IsDraining(node.ID) {
			available = append(available, node.ID)
		}
	}
	if len(available) == 0 {
		return assignments
	}
	loads := map[string]int{}
	for _, id := range assignments {
		loads[id]++
	}
	compareLoads := func(left, right string) int { return cmp.Compare(loads[left], loads[right]) }
	for partition, id := range assignments {
		if !slices.Contains(available, id) {
			assignments[partition] = slices.MinFunc(available, compareLoads)
			loads[assignments[partition]]++
		}
	}
	if idlest, busiest := slices.MinFunc(available, compareLoads), slices.MaxFunc(available, compareLoads); loads[busiest] > loads[idlest]+1 {
		assignments[slices.Index(assignments, busiest)] = idlest
	}
	return assignments
}

// findRefusal returns the reason why the workers can take no more data, or "".
func findRefusal(snapshot *state.Snapshot, poll *pollResult) string {
	if refusal := findDiskRefusal(snapshot, poll); refusal != "" {
		return refusal
	}
	var workerCount, finalizedBytes int64
	for _, node := range snapshot.Nodes {
		if node.HasRole(state.RoleWorker) && poll.lastReports[node.ID] != nil {
			workerCount++
		}
	}
	for _, stream := range snapshot.Streams {
		finalizedBytes += max(stream.FinalPosition-stream.ReducedPosition, 0)
	}
	if finalizedBytes > max(workerCount, 1)*maxFinalizedBytesPerWorker {
		return fmt.Sprintf("the workers have %d bytes of finalized streams to reduce", finalizedBytes)
	}
	return ""
}
