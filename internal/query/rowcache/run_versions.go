package rowcache

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
)

// cancellationInterval is how soon a query that waits for runVersions notices its cancellation.
const cancellationInterval = 100 * time.Millisecond

// runVersions holds the rule versions of one run, which all queries share. A run of late spans has few of them, and a rule
// with few groups is in few partitions, so most parts need no call.
type runVersions struct {
	isStarted atomic.Bool
	// finished is set after versions, which stays nil after a failure.
	finished platform.Event
	versions atomic.Pointer[[]rules.Version] // Ascending.
}

// listNewRuns returns the versions of the runs whose rows the cache lacks.
func (load *Load) listNewRuns() []*runVersions {
	return load.result.source.runVersions[load.KnownRunCount:]
}

// isUnchanged reports whether it is known that none of the load's new runs has a row of its rule.
func (load *Load) isUnchanged() bool {
	return !load.isSealed() && !slices.ContainsFunc(load.listNewRuns(), func(listed *runVersions) bool {
		versions := listed.versions.Load()
		if versions == nil {
			return true
		}
		_, hasVersion := slices.BinarySearch(*versions, load.Rule.Version)
		return hasVersion
	})
}

// startListing makes one call for the new runs of loads whose versions no earlier call has requested.
func (view *View) startListing(partition int, loads []*Load) {
	var runs []merge.StoredRun
	var started []*runVersions
	for _, load := range loads {
		for index, listed := range load.listNewRuns() {
			if !listed.isStarted.Load() && !listed.isStarted.Swap(true) {
				runs, started = append(runs, load.Runs[load.KnownRunCount+index]), append(started, listed)
			}
		}
	}
	if len(runs) > 0 {
		view.cache.scheduler.Go(func() { view.listVersions(partition, runs, started) })
	}
}

func (view *View) listVersions(partition int, runs []merge.StoredRun, started []*runVersions) {
	ctx, finishTask := view.cache.limiter.StartTask(context.Background())
	defer finishTask()
	versionsByRun, err := view.loader.ListVersions(ctx, partition, runs)
	for index, listed := range started {
		if err == nil {
			listed.versions.Store(&versionsByRun[index])
		}
		listed.finished.Set()
	}
}

func (load *Load) waitForVersions(ctx context.Context) {
	for _, listed := range load.listNewRuns() {
		for isFinished := listed.versions.Load() != nil || listed.finished.Wait(0); !isFinished && ctx.Err() == nil; {
			cpulimit.Exclude(ctx, func() { isFinished = listed.finished.Wait(cancellationInterval) })
		}
	}
}

// storeUnchanged completes the unchanged ones of loads, and returns the others. A query does not wait for the versions of
// a window that it is the first to load, because listing all its runs takes longer than reading one rule.
func (view *View) storeUnchanged(ctx context.Context, partition int, loads []*Load, isPrefetch bool) (remaining []*Load) {
	view.startListing(partition, loads)
	for _, load := range loads {
		if isPrefetch || load.KnownRunCount > 0 {
			load.waitForVersions(ctx)
		}
		if load.isUnchanged() {
			load.entry.storePart(load.WindowEnd, partition, load.result)
		} else {
			remaining = append(remaining, load)
		}
	}
	return remaining
}
