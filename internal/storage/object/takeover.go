package object

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// replacementDelay is how long a worker is unreachable, or its disk fails, before its copies are made again elsewhere.
const replacementDelay = 5 * time.Minute

// takeoverPlanner selects the copies of one scope that move from workers that are draining, removed, unreachable,
// failing or nearly full, from former workers, and from a host that has both.
type takeoverPlanner struct {
	view *state.View
	// receivers are the workers that take new copies.
	receivers []*state.Worker
	// isUnavailable is true, by node ID, for the workers whose replacementDelay has passed.
	isUnavailable map[string]bool
	// excessBytes holds, by node ID, how much a nearly full worker has yet to lose in this scope.
	excessBytes map[string]int64
	// hasFailed is true, by node ID, for the receivers of the previous plan's failed takeovers.
	hasFailed map[string]bool
	positions map[string]int64
}

func (maintainer *Maintainer) newTakeoverPlanner(view *state.View) *takeoverPlanner {
	planner := &takeoverPlanner{view: view, receivers: listWorkersWithSpace(view), isUnavailable: map[string]bool{}}
	now := maintainer.client.environment.Scheduler.Uptime()
	for id, since := range maintainer.getWorkerHistory().unavailableSince {
		planner.isUnavailable[id] = now-since >= replacementDelay
	}
	return planner
}

// needsReplacement reports whether a node should hold no copy.
func (planner *takeoverPlanner) needsReplacement(id string) bool {
	worker := planner.view.FindWorker(id)
	return worker == nil || worker.Draining || planner.isUnavailable[id]
}

// describeWorkers returns a text that changes whenever a plan may. holderIDs are the holders at the audit.
// The receivers matter only if some copies should move.
func (planner *takeoverPlanner) describeWorkers(holderIDs []string, includesReceivers bool) string {
	var description []byte
	for _, id := range holderIDs {
		disk := cmp.Or(planner.view.FindWorker(id), &state.Worker{}).Disk
		description = fmt.Append(description, planner.needsReplacement(id), disk.IsNearlyFull, disk.IsFull)
	}
	for _, worker := range planner.view.Workers {
		description = fmt.Appendln(description, worker.ID, worker.Draining) // It may have become a holder since the audit.
	}
	if includesReceivers {
		for _, worker := range planner.receivers {
			description = fmt.Appendln(description, worker.ID, worker.Disk.IsNearlyFull)
		}
	}
	return string(description)
}

// divideExcess gives this scope its share of what each nearly full worker has to lose. scopeBytes and otherBytes hold,
// by node ID, the size of the listed copies in this scope and in the others.
func (planner *takeoverPlanner) divideExcess(scopeBytes, otherBytes map[string]int64) {
	planner.excessBytes = map[string]int64{}
	for _, worker := range planner.view.Workers {
		totalBytes := scopeBytes[worker.ID] + otherBytes[worker.ID]
		if worker.Disk.IsNearlyFull && scopeBytes[worker.ID] > 0 && totalBytes > worker.Disk.TargetBytes {
			share := float64(scopeBytes[worker.ID]) / float64(totalBytes)
			planner.excessBytes[worker.ID] = max(int64(share*float64(totalBytes-worker.Disk.TargetBytes)), 1)
		}
	}
}

// findOtherHolder returns the holder that remains when object.Holders[index] is replaced.
func (planner *takeoverPlanner) findOtherHolder(object *state.Object, index int) *state.Node {
	return &cmp.Or(planner.view.FindWorker(object.Holders[1-index]), &state.Worker{}).Node
}

// findBestReceiver returns the worker that should replace object.Holders[index], or nil.
func (planner *takeoverPlanner) findBestReceiver(object *state.Object, index int, isExcluded func(*state.Worker) bool) *state.Worker {
	receivers := slices.DeleteFunc(slices.Clone(planner.receivers), func(worker *state.Worker) bool {
		return slices.Contains(object.Holders, worker.ID) || isExcluded(worker)
	})
	if len(receivers) == 0 {
		return nil
	}
	other := planner.findOtherHolder(object, index)
	best := selectLowest(receivers, func(worker *state.Worker) int { return computePlacementPenalty(worker, other) })
	// The auditor, or the remaining holder, may be unable to reach that receiver.
	if others := slices.DeleteFunc(slices.Clone(best), func(worker *state.Worker) bool { return planner.hasFailed[worker.ID] }); len(others) > 0 {
		best = others
	}
	return selectPartner(planner.positions, other.ID, object.Name, best)
}

// findRebalancingReceiver returns the worker that should replace object.Holders[index] to free space there, or nil.
// A move never joins two copies on one host, and joins them in one zone only if the holder is full, and so may be the
// reason why collectors refuse spans.
func (planner *takeoverPlanner) findRebalancingReceiver(object *state.Object, index int) *state.Worker {
	holder, other := planner.view.FindWorker(object.Holders[index]), planner.findOtherHolder(object, index)
	return planner.findBestReceiver(object, index, func(worker *state.Worker) bool {
		joinsDomains := worker.CountSharedDomains(other) > holder.CountSharedDomains(other)
		joinsHost := worker.SharesHost(other) && !holder.SharesHost(other)
		return worker.Disk.IsNearlyFull || joinsHost || (joinsDomains && !holder.Disk.IsFull)
	})
}

// planTakeover reports whether a copy of object should move. The takeover's receiver is nil if no worker can take it.
func (planner *takeoverPlanner) planTakeover(object *state.Object) (planned takeover, shouldMove bool) {
	if len(object.Holders) != copyCount {
		return planned, false
	}
	if planned.Index = slices.IndexFunc(object.Holders, planner.needsReplacement); planned.Index >= 0 {
		planned.receiver = planner.findBestReceiver(object, planned.Index, func(*state.Worker) bool { return false })
		return planned, true
	}
	fullerIndex := 0
	if planner.excessBytes[object.Holders[1]] > planner.excessBytes[object.Holders[0]] {
		fullerIndex = 1
	}
	if shouldMove = hasSameHostHolders(planner.view, object); shouldMove {
		planned.Index, planned.receiver = fullerIndex, planner.findSeparatingReceiver(object, fullerIndex)
	}
	for _, index := range []int{fullerIndex, 1 - fullerIndex} {
		if planned.receiver == nil && planner.excessBytes[object.Holders[index]] > 0 {
			planned, shouldMove = takeover{Index: index, FreesSpace: true, receiver: planner.findRebalancingReceiver(object, index)}, true
		}
	}
	return planned, shouldMove
}
