package object

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// Put writes both copies on one host while no worker of another host answers. Their holders report that until a
// takeover has separated the copies.

// hasSameHostHolders reports whether both holders of object are workers on one host.
func hasSameHostHolders(view *state.View, object *state.Object) bool {
	if len(object.Holders) != copyCount {
		return false
	}
	first, second := view.FindWorker(object.Holders[0]), view.FindWorker(object.Holders[1])
	return first != nil && second != nil && first.SharesHost(&second.Node)
}

// updateHeldCopies sets each copy's sharesHost from results, and returns the objects that they list for this holder.
// A copy that may yet be committed stays as Put has marked it.
func (holder *Holder) updateHeldCopies(results []*auditResult) (held []*state.Object) {
	view, isHeld := holder.environment.View.Get(), map[string]bool{}
	for _, result := range results {
		if result == nil {
			continue
		}
		for _, listed := range result.Held {
			held = append(held, listed.buildObject())
			sharesHost := hasSameHostHolders(view, held[len(held)-1])
			if previous := holder.setSharesHost(listed.Name, sharesHost); previous.sharesHost || sharesHost {
				isHeld[listed.Name] = true
			}
		}
	}
	for name, entry := range holder.copies.selectEntries(func(entry copyEntry) bool { return entry.sharesHost }) {
		if !isHeld[name] && findResult(results, name).coversCopy(name, entry) {
			holder.setSharesHost(name, false)
		}
	}
	return held
}

func (holder *Holder) setSharesHost(name string, sharesHost bool) (previous copyEntry) {
	return holder.copies.updateEntry(name, func(entry *copyEntry) { entry.sharesHost = sharesHost })
}

// canSeparate reports whether a worker on another host can take over a copy that shares this one.
func (holder *Holder) canSeparate() bool {
	isOnOtherHost := func(worker *state.Worker) bool { return !worker.SharesHost(&holder.environment.Self) }
	return slices.ContainsFunc(listWorkersWithSpace(holder.environment.View.Get()), isOnOtherHost)
}

// findSeparatingReceiver returns the worker that should replace object.Holders[index], which shares the other's
// host, or nil.
func (planner *takeoverPlanner) findSeparatingReceiver(object *state.Object, index int) *state.Worker {
	other := planner.findOtherHolder(object, index)
	return planner.findBestReceiver(object, index, func(worker *state.Worker) bool { return worker.SharesHost(other) })
}
