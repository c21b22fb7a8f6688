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

// deleteGarbage deletes the files that results have proven to be garbage. snapshot was read after those had arrived, and
// the metadata has lost no writes in between. localNames are sorted.
func (maintainer *Maintainer) deleteGarbage(snapshot *state.Snapshot, results []*auditResult, localNames []string) error {
	client := maintainer.client
	var names []string
	garbage, listedAt := map[string]listedCopy{}, map[string]time.Duration{}
	for _, result := range results {
		if result == nil {
			continue
		}
		for _, listed := range result.Garbage {
			if _, exists := slices.BinarySearch(localNames, listed.Name); exists {
				names, garbage[listed.Name], listedAt[listed.Name] = append(names, listed.Name), listed, result.ListedAt
			}
		}
	}
	// Deletion continues after a failure, because it may be what frees an inode.
	failure := cmp.Or(maintainer.KnownWorkers.saveNodes(snapshot), maintainer.KnownOrigins.saveOrigins(snapshot, mergeOrigins(results)))
	deadline := client.environment.Scheduler.Uptime() + MaintenanceInterval
	for _, name := range maintainer.garbage.selectDeletable(client.local, names, snapshot.Revision) {
		// The deadline keeps holders that do not answer from delaying this pass's repairs.
		object := garbage[name].buildObject()
		if len(object.Holders) == 0 ||
			(client.environment.Scheduler.Uptime() <= deadline && client.hasAllListedCopies(client.environment.View.Get(), object)) {
			failure = cmp.Or(failure, maintainer.deleteCopy(name, listedAt[name]))
		}
	}
	return failure
}

// deleteCopy retains a copy that this worker is receiving, or has received since the audit's inventory at the uptime
// listedAt. The audit's revision may precede the commit that lists it.
func (maintainer *Maintainer) deleteCopy(name string, listedAt time.Duration) error {
	if _, isLocked := maintainer.receiver.tryLock(name, 0); !isLocked {
		return nil
	}
	defer maintainer.receiver.unlock(name)
	if holder := maintainer.client.local; holder.copies.getEntry(name).receivedAt < listedAt {
		defer failpoint.Reach(failpoint.ObjectDeleted)
		return holder.removeCopy(name)
	}
	return nil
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
