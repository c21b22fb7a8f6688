package object

import (
	"slices"
	"time"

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
