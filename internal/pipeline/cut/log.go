package cut

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// listAddedIDs returns the elements of current that the sorted previous lacks.
func listAddedIDs(previous, current []string) []string {
	return slices.DeleteFunc(slices.Clone(current), func(id string) bool {
		_, isFound := slices.BinarySearch(previous, id)
		return isFound
	})
}

// logChanges logs the failures and moves that the commit of next has recorded.
func logChanges(logger *slog.Logger, previous, next *state.Coordinator, poll *polling.Result) {
	if ids := listAddedIDs(previous.Unreachable, next.Unreachable); len(ids) > 0 {
		logger.Warn("nodes have become unreachable", "nodes", ids)
	}
	if ids := listAddedIDs(next.Unreachable, previous.Unreachable); len(ids) > 0 {
		logger.Info("nodes are no longer unreachable", "nodes", ids)
	}
	for _, id := range listAddedIDs(slices.Sorted(slices.Values(previous.SlowWorkers)), next.SlowWorkers) {
		sample := cmp.Or(poll.LastReports[id], &state.Report{}).CPU
		logger.Warn("a worker is much slower than the others", "node", id, "busy_percent", sample.BusyPercent, "load_percent", sample.LoadPercent,
			"probe_duration", sample.ProbeDuration, "median_probe_duration", poll.FindMedianProbeDuration())
	}
	for _, name := range slices.Sorted(maps.Keys(next.Delegates)) {
		if id := next.Delegates[name]; id != previous.Delegates[name] {
			logger.Info("delegated a slow worker's task", "task", name, "to", id)
		}
	}
	if count := len(previous.Assignments); count > 0 && len(next.Assignments) > count {
		logger.Info("split the partitions", "previous_count", count, "count", len(next.Assignments))
	}
	for partition, ownerID := range previous.Assignments {
		if id := next.Followers[partition]; id != "" && id != previous.Followers[partition] {
			logger.Info("starting a planned move", "partition", partition, "from", ownerID, "to", id)
		}
		if id := next.Assignments[partition]; id != ownerID && ownerID != "" {
			logger.Info("moved a partition", "partition", partition, "from", ownerID, "to", id,
				"was_followed", id == previous.Followers[partition], "owner_is_dead", poll.IsDead(ownerID),
				"owner_has_broken_links", ownerID == poll.ExcludedNode)
		}
	}
}
