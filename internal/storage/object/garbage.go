package object

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// garbageTracker delays the deletion of garbage that a reader of an older snapshot may still use.
type garbageTracker struct {
	// Both hold, by object name, when a pass first found the object to be garbage.
	uptimes   map[string]time.Duration
	revisions map[string]meta.Revision
}

// selectDeletable receives all names that are garbage at revision, and overwrites them with those that no reader uses.
func (tracker *garbageTracker) selectDeletable(holder *Holder, names []string, revision meta.Revision) []string {
	now := holder.environment.Scheduler.Uptime()
	tracker.uptimes, tracker.revisions = trackSince(tracker.uptimes, names, now), trackSince(tracker.revisions, names, revision)
	return slices.DeleteFunc(names, func(name string) bool {
		guard, _ := state.ParseObjectGuard(name) // The object was committed after guard.Revision.
		return now-tracker.uptimes[name] < deletionDelay || holder.hasPin(guard.Revision, tracker.revisions[name])
	})
}

// deleteGarbage deletes the copies that are proven unneeded. There are two proofs:
//   - The catalog lacks the object, and the guard in its name shows that no commit can list it any more.
//   - The catalog lists the object elsewhere, and it is readable there.
//
// Both need the metadata in which this process registered. Emptied or older metadata lacks committed objects.
// So does metadata that has continued from an old state, until compact has salvaged them.
func (maintainer *Maintainer) deleteGarbage(snapshot *state.Snapshot, view *state.View, localNames []string) error {
	client, self := maintainer.client, maintainer.client.environment.Self.Process
	if !snapshot.IsCurrent(self) {
		return nil
	}
	isSalvaging := snapshot.IsSalvaging()
	garbage := slices.DeleteFunc(slices.Clone(localNames), func(name string) bool {
		if object := snapshot.FindObject(name); object != nil {
			return slices.Contains(object.Holders, self.ID) || keepsFallbackCopy(view.FindWorker(self.ID), object, view)
		}
		guard, isObject := state.ParseObjectGuard(name)
		return !isObject || snapshot.CanCommit(guard) || (isSalvaging && state.MaySalvageObject(name)) ||
			snapshot.MayAdoptBlock(name) || snapshot.MaySalvagePart(name)
	})
	// Deletion continues after a failure, because it may be what frees an inode.
	failure := cmp.Or(
		maintainer.KnownWorkers.saveNodes(snapshot), maintainer.KnownOrigins.saveOrigins(snapshot))
	deadline := client.environment.Scheduler.Uptime() + MaintenanceInterval
	for _, name := range maintainer.garbage.selectDeletable(client.local, garbage, snapshot.Revision) {
		// The deadline keeps holders that do not answer from delaying this pass's repairs.
		object := snapshot.FindObject(name)
		if object != nil && (client.environment.Scheduler.Uptime() > deadline || !client.hasAllListedCopies(view, object)) {
			continue
		}
		failure = cmp.Or(failure, client.local.removeCopy(name))
		failpoint.Reach(failpoint.ObjectDeleted)
	}
	return failure
}

// hasAllListedCopies reports whether the last chunk of object is valid on each of its holders.
// An uploaded object has none: Upload has made the same check in the bucket.
func (client *Client) hasAllListedCopies(view *state.View, object *state.Object) bool {
	offset := max(object.Size-1, 0)
	return !slices.ContainsFunc(object.Holders, func(id string) bool {
		holder := view.FindWorker(id)
		if holder == nil || holder.Unreachable {
			return true
		}
		_, err := client.readCopy(holder, object, offset, object.Size-offset)
		return err != nil
	})
}
