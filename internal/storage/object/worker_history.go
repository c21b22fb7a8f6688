package object

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// workerHistory is what a process has seen of the workers, by node ID. It is immutable.
type workerHistory struct {
	// unavailableSince holds the uptime since which a worker is unreachable or has a failing disk.
	unavailableSince map[string]time.Duration
	// retiredAt holds a revision from which no commit adds an object to a node. It is notRetired for a worker that is
	// not draining. A node is omitted once all audits have reached that revision.
	retiredAt map[string]meta.Revision
}

const notRetired = math.MaxInt64

func (maintainer *Maintainer) getWorkerHistory() *workerHistory {
	return cmp.Or(maintainer.workerHistory.Load(), &workerHistory{})
}

// findAuditedRevision returns the lowest revision of results, or 0 if one is nil.
func findAuditedRevision(results []*auditResult) meta.Revision {
	revision := meta.Revision(notRetired)
	for _, result := range results {
		revision = min(revision, cmp.Or(result, &auditResult{}).Revision)
	}
	return revision
}

// TrackWorkers is called at each tick on every worker, because each may become an auditor or the coordinator.
func (maintainer *Maintainer) TrackWorkers(*state.Snapshot) error {
	environment, previous := maintainer.client.environment, maintainer.getWorkerHistory()
	view, retiredAt := environment.View.Get(), map[string]meta.Revision{}
	for id, revision := range previous.retiredAt {
		retiredAt[id] = min(revision, view.Revision)
	}
	var unavailableIDs []string
	for _, worker := range view.Workers {
		if worker.Unreachable || worker.Disk.IsFailing {
			unavailableIDs = append(unavailableIDs, worker.ID)
		}
		if !worker.Draining {
			retiredAt[worker.ID] = notRetired
		}
	}
	auditedRevision := findAuditedRevision(maintainer.getResults())
	maps.DeleteFunc(retiredAt, func(_ string, revision meta.Revision) bool { return revision <= auditedRevision })
	maintainer.workerHistory.Store(&workerHistory{
		unavailableSince: trackSince(previous.unavailableSince, unavailableIDs, environment.Scheduler.Uptime()), retiredAt: retiredAt,
	})
	return nil
}

// CountHeldObjects returns state.Report.HeldObjectCounts, or nil while a scope lacks an audit. Only the coordinator gets
// every audit.
func (maintainer *Maintainer) CountHeldObjects() map[string]int {
	history, results := maintainer.getWorkerHistory(), maintainer.getResults()
	if slices.Contains(results, nil) {
		return nil
	}
	counts := map[string]int{}
	for id := range history.retiredAt {
		counts[id] = 0
	}
	for _, result := range results {
		for id, count := range result.Summary.HeldCounts {
			counts[id] += count
		}
	}
	return counts
}
