package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// getHeldObjectCounts returns nil without the coordinator's report, or before its audits. Neither is redundant.
func getHeldObjectCounts(snapshot *state.Snapshot, reports map[string]*state.Report) map[string]int {
	return cmp.Or(reports[snapshot.Coordinator.Leader.ID], &state.Report{}).HeldObjectCounts
}

// addCatalogStatus adds the catalog, which snapshot omits, to status.
func addCatalogStatus(status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report) (removedHolderCount int) {
	if report := reports[snapshot.Coordinator.Leader.ID]; report != nil {
		status.MetadataKeyCount += report.ObjectCount
	}
	objectCounts := getHeldObjectCounts(snapshot, reports)
	status.Redundant = status.Redundant && objectCounts != nil
	problems, removedHolderCount := listHolderProblems(snapshot, objectCounts)
	if len(problems) == 0 {
		return 0
	}
	status.Redundant, status.CopiesVerifiedAt = false, 0
	const remedy = "wait for the copies; if no worker has room, " + addWorkerRemedy
	status.Problems = append(status.Problems, api.AddRemedies(problems, remedy)...)
	return removedHolderCount
}

// listHolderProblems describes each holder in the catalog that is not a worker.
func listHolderProblems(snapshot *state.Snapshot, objectCounts map[string]int) (problems []string, removedCount int) {
	for _, id := range slices.Sorted(maps.Keys(objectCounts)) {
		count := "an unknown number"
		if objectCounts[id] > 0 {
			count = strconv.Itoa(objectCounts[id])
		}
		if node := snapshot.FindNode(id); node == nil {
			removedCount++
			problems = append(problems, fmt.Sprintf(
				"%s: was removed, and %s of its objects have not been copied to another worker yet", id, count))
		} else if !node.HasRole(state.RoleWorker) {
			problems = append(problems, fmt.Sprintf(
				"%s: runs without the worker role, and %s of its copies have not moved to a worker yet",
				id, count))
		}
	}
	return problems, removedCount
}
