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

func (holder *Holder) setSharesHost(name string, sharesHost bool) {
	holder.copies.updateEntry(name, func(entry *copyEntry) { entry.sharesHost = sharesHost })
}

// recordSharedHosts updates the copies from the catalog. One that may yet be committed stays as Put has marked it.
func (holder *Holder) recordSharedHosts(snapshot *state.Snapshot, view *state.View) {
	for _, name := range holder.copies.listSameHostCopies() {
		if guard, _ := state.ParseObjectGuard(name); snapshot.FindObject(name) == nil && !snapshot.CanCommit(guard) {
			holder.setSharesHost(name, false)
		}
	}
	for _, object := range snapshot.Objects {
		isHeld := slices.Contains(object.Holders, holder.environment.Self.ID)
		holder.setSharesHost(object.Name, isHeld && hasSameHostHolders(view, object))
	}
}

// awaitsSeparation reports whether a worker on another host can take over a copy that shares this one.
func (holder *Holder) awaitsSeparation() bool {
	isOnOtherHost := func(worker *state.Worker) bool { return !worker.SharesHost(&holder.environment.Self) }
	return holder.copies.hasSameHostCopies() &&
		slices.ContainsFunc(listWorkersWithSpace(holder.environment.View.Get()), isOnOtherHost)
}

// shouldSeparate reports whether this worker should replace object.Holders[index], which shares the other's host.
func (planner *takeoverPlanner) shouldSeparate(object *state.Object, index int) bool {
	if !hasSameHostHolders(planner.view, object) {
		return false
	}
	other := planner.findOtherHolder(object, index)
	receivers := slices.DeleteFunc(planner.listReceivers(object), func(worker *state.Worker) bool {
		return worker.SharesHost(other)
	})
	return planner.isBestReceiver(receivers, object, index)
}
