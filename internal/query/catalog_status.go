package query

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// addCatalogStatus adds the catalog, which snapshot omits, to status. A commit lists only workers as
// holders, so the catalog is read only from the time at which a node stops being a worker until all
// holders are found to be workers.
func (service *Service) addCatalogStatus(
	status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report,
) (removedHolderCount int, err error) {
	catalog := meta.SelectPrefix(state.ObjectPrefix)
	objectCount, err := service.environment.Meta.CountKeys(catalog)
	status.MetadataKeyCount += objectCount
	changeRevision := snapshot.RemovalRevision
	for _, report := range reports {
		if report.IsFormerWorker { // Release 0.1.0 did not rewrite the removal record when a node lost the role.
			changeRevision = max(changeRevision, report.Incarnation)
		}
	}
	if err != nil || int64(changeRevision) <= service.repairedRevision.Load() {
		return 0, err
	}
	if snapshot, err = service.environment.NewReader().ReadAll(catalog); err != nil {
		return 0, err
	}
	problems, removedHolderCount := listHolderProblems(snapshot)
	if len(problems) == 0 {
		service.repairedRevision.Store(int64(snapshot.Revision))
		return 0, nil
	}
	status.Redundant, status.CopiesVerifiedAt = false, 0
	const remedy = "wait for the copies; if no worker has room, " + addWorkerRemedy
	status.Problems = append(status.Problems, api.AddRemedies(problems, remedy)...)
	return removedHolderCount, nil
}

// listHolderProblems describes each holder in the catalog that is not a worker.
func listHolderProblems(snapshot *state.Snapshot) (problems []string, removedCount int) {
	objectCounts := map[string]int{}
	for _, object := range snapshot.Objects {
		for _, id := range object.Holders {
			objectCounts[id]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(objectCounts)) {
		if node := snapshot.FindNode(id); node == nil {
			removedCount++
			problems = append(problems, fmt.Sprintf(
				"%s: was removed, and %d of its objects have not been copied to another worker yet", id, objectCounts[id]))
		} else if !node.HasRole(state.RoleWorker) {
			problems = append(problems, fmt.Sprintf(
				"%s: runs without the worker role, and its copies of %d objects have not moved to a worker yet",
				id, objectCounts[id]))
		}
	}
	return problems, removedCount
}
