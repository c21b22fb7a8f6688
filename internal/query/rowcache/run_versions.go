package rowcache

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
)

// maxListedRunBytes is the size up to which a run is read for its versions. A larger one has rows of most rules anyway.
const maxListedRunBytes = 256 << 10

// runVersions holds the rule versions of one run, which all queries share. A run of late spans has few of them, so most
// parts stay valid without a call.
type runVersions struct {
	isStarted atomic.Bool
	// finished is set after the other fields.
	finished platform.Event
	isKnown  bool
	versions []rules.Version // Ascending.
}

// isUnchanged reports whether load is an update, and none of its new runs has a row of its rule.
func (view *View) isUnchanged(ctx context.Context, load *Load) bool {
	if load.KnownRunCount == 0 {
		return false
	}
	for index := load.KnownRunCount; index < len(load.Runs); index++ {
		listed, run := load.result.source.runVersions[index], load.Runs[index]
		if run.Section.Size > maxListedRunBytes {
			return false
		}
		if !listed.isStarted.Swap(true) {
			versions, err := view.loader.ListVersions(context.WithoutCancel(ctx), run)
			listed.versions, listed.isKnown = versions, err == nil
			listed.finished.Set()
		} else if !listed.finished.Wait(0) {
			cpulimit.Exclude(ctx, func() { listed.finished.Wait(platform.NoTimeout) })
		}
		if _, hasVersion := slices.BinarySearch(listed.versions, load.Rule.Version); hasVersion || !listed.isKnown {
			return false
		}
	}
	return true
}

// storeUnchanged completes the unchanged ones of loads, and returns the others.
func (view *View) storeUnchanged(ctx context.Context, partition int, loads []*Load) (remaining []*Load) {
	for _, load := range loads {
		if ctx.Err() == nil && view.isUnchanged(ctx, load) {
			load.entry.storePart(load.WindowEnd, partition, load.result)
		} else {
			remaining = append(remaining, load)
		}
	}
	return remaining
}
