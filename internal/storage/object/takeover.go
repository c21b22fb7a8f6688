package object

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// replacementDelay is how long a worker is unreachable, or its disk fails, before its copies are made again elsewhere.
const replacementDelay = 5 * time.Minute

// takeoverPlanner selects the copies that this worker takes over in one pass. All workers rank the
// receivers of an object alike, so normally only one of them fetches it.
type takeoverPlanner struct {
	view   *state.View
	selfID string
	// receivers are the workers that take new copies.
	receivers []*state.Worker
	// isUnavailable is true, by node ID, for the workers whose replacementDelay has passed.
	isUnavailable map[string]bool
	// heldBytes holds, by node ID, the size of the copies that the catalog lists, as the pass changes it.
	heldBytes map[string]int64
	// targetBytes is how much this worker can hold without being nearly full.
	targetBytes int64
}

func (maintainer *Maintainer) newTakeoverPlanner(view *state.View, objects []*state.Object) (*takeoverPlanner, error) {
	environment := maintainer.client.environment
	usage, err := maintainer.client.local.MeasureUsage()
	planner := &takeoverPlanner{
		view: view, selfID: environment.Self.ID, receivers: listWorkersWithSpace(view),
		isUnavailable: map[string]bool{}, heldBytes: map[string]int64{}, targetBytes: usage.ComputeTargetBytes(),
	}
	var unavailableIDs []string
	for _, worker := range view.Workers {
		if worker.Unreachable || worker.Disk.IsFailing {
			unavailableIDs = append(unavailableIDs, worker.ID)
		}
	}
	now := environment.Scheduler.Uptime()
	maintainer.unavailableSince = trackSince(maintainer.unavailableSince, unavailableIDs, now)
	for id, since := range maintainer.unavailableSince {
		planner.isUnavailable[id] = now-since >= replacementDelay
	}
	for _, object := range objects {
		for _, id := range object.Holders {
			planner.heldBytes[id] += object.Size
		}
	}
	return planner, err
}

// needsReplacement reports whether a node should hold no copy.
func (planner *takeoverPlanner) needsReplacement(id string) bool {
	worker := planner.view.FindWorker(id)
	return worker == nil || worker.Draining || planner.isUnavailable[id]
}

// computeExcessBytes returns how much a worker has to lose to be no longer nearly full.
func (planner *takeoverPlanner) computeExcessBytes(id string) int64 {
	if worker := planner.view.FindWorker(id); worker != nil && worker.Disk.IsNearlyFull {
		return planner.heldBytes[id] - worker.Disk.TargetBytes
	}
	return 0
}

func (planner *takeoverPlanner) listReceivers(object *state.Object) []*state.Worker {
	return slices.DeleteFunc(slices.Clone(planner.receivers), func(worker *state.Worker) bool {
		return slices.Contains(object.Holders, worker.ID)
	})
}

// findOtherHolder returns the holder that remains when object.Holders[index] is replaced.
func (planner *takeoverPlanner) findOtherHolder(object *state.Object, index int) *state.Node {
	return &cmp.Or(planner.view.FindWorker(object.Holders[1-index]), &state.Worker{}).Node
}

// isBestReceiver reports whether this worker is the best of receivers to replace object.Holders[index].
func (planner *takeoverPlanner) isBestReceiver(receivers []*state.Worker, object *state.Object, index int) bool {
	other := planner.findOtherHolder(object, index)
	compareReceivers := func(left, right *state.Worker) int {
		order := cmp.Compare(computePlacementPenalty(left, other), computePlacementPenalty(right, other))
		return cmp.Or(order, compareByHash(object.Name, left, right))
	}
	return len(receivers) > 0 && slices.MinFunc(receivers, compareReceivers).ID == planner.selfID
}

// shouldRebalance reports whether this worker should replace object.Holders[index] to free space there.
// A move never makes its receiver nearly full, so no copy moves back. It never joins two copies on one host, and
// joins them in one zone only if the holder is full, and so may be the reason why collectors refuse spans.
func (planner *takeoverPlanner) shouldRebalance(object *state.Object, index int) bool {
	hasSpace := planner.heldBytes[planner.selfID]+object.Size <= planner.targetBytes
	if !hasSpace || planner.computeExcessBytes(object.Holders[index]) <= 0 {
		return false
	}
	holder, other := planner.view.FindWorker(object.Holders[index]), planner.findOtherHolder(object, index)
	receivers := slices.DeleteFunc(planner.listReceivers(object), func(worker *state.Worker) bool {
		joinsDomains := worker.CountSharedDomains(other) > holder.CountSharedDomains(other)
		joinsHost := worker.SharesHost(other) && !holder.SharesHost(other)
		return worker.Disk.IsNearlyFull || joinsHost || (joinsDomains && !holder.Disk.IsFull)
	})
	return planner.isBestReceiver(receivers, object, index)
}

// selectHolder returns the index of the holder of object that this worker should replace, or -1.
func (planner *takeoverPlanner) selectHolder(object *state.Object) int {
	if len(object.Holders) != copyCount {
		return -1
	}
	if index := slices.IndexFunc(object.Holders, planner.needsReplacement); index >= 0 {
		if planner.isBestReceiver(planner.listReceivers(object), object, index) {
			return index
		}
		return -1
	}
	fullerIndex := 0
	if planner.computeExcessBytes(object.Holders[1]) > planner.computeExcessBytes(object.Holders[0]) {
		fullerIndex = 1
	}
	if planner.shouldSeparate(object, fullerIndex) {
		return fullerIndex
	}
	for _, index := range []int{fullerIndex, 1 - fullerIndex} {
		if planner.shouldRebalance(object, index) {
			return index
		}
	}
	return -1
}

// takeOverCopies makes this worker a holder of objects, within the pass's budget, and adds the blocked ones to summary.
func (maintainer *Maintainer) takeOverCopies(view *state.View, objects []*state.Object, summary *PassSummary) error {
	planner, err := maintainer.newTakeoverPlanner(view, objects)
	if err != nil {
		return err
	}
	var failure error
	for _, object := range rotateAfter(objects, maintainer.lastFailedTakeover) {
		if slices.ContainsFunc(object.Holders, planner.needsReplacement) && len(planner.listReceivers(object)) == 0 {
			summary.BlockedObjectCount++
		}
		if maintainer.remainingBytes <= 0 || maintainer.pendingEntry != nil {
			continue
		}
		if index := planner.selectHolder(object); index >= 0 {
			planner.heldBytes[object.Holders[index]] -= object.Size
			planner.heldBytes[planner.selfID] += object.Size
			if err := maintainer.replaceHolder(object, index); err != nil {
				failure, maintainer.lastFailedTakeover = cmp.Or(failure, err), object.Name
			}
		}
	}
	return failure
}

// replaceHolder makes this worker object.Holders[index]. The replaced holder deletes its copy only after the commit.
func (maintainer *Maintainer) replaceHolder(object *state.Object, index int) error {
	if err := maintainer.fetchCopy(object); err != nil {
		return err
	}
	entry := *object
	entry.Holders = slices.Clone(object.Holders)
	entry.Holders[index] = maintainer.client.environment.Self.ID
	maintainer.pendingEntry = &entry
	return maintainer.commitPendingEntry()
}

// commitPendingEntry returns nil once the outcome of the pending commit, if there is one, is known.
func (maintainer *Maintainer) commitPendingEntry() error {
	environment, entry := maintainer.client.environment, maintainer.pendingEntry
	if entry == nil {
		return nil
	}
	conditions := append(environment.Self.ListHolderConditions(), meta.Condition{Key: entry.Key, Revision: entry.Revision})
	_, err := environment.Meta.Commit(conditions, []meta.Write{{Key: entry.Key, Value: state.Encode(entry)}})
	if err != nil && !errors.Is(err, meta.ErrConflict) {
		return err
	}
	maintainer.pendingEntry = nil
	return nil
}
