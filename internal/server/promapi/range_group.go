package promapi

import (
	"slices"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// period is the time (start, end] in Unix seconds. It selects the windows that end in it.
type period struct{ start, end int64 }

func (selected period) toWindows() windowRange {
	return windowRange{first: selected.start + 1, last: selected.end}
}

func (selected period) measureOverlap(other period) int64 {
	return max(min(selected.end, other.end)-max(selected.start, other.start), 0)
}

// isInterrupted reports whether the period, which is one window, is withheld, or outages cover at least a fifth of it.
// A restart of two minutes must not invalidate the window of a daily rule. outages is coverage.ListOutageTimes().
func (selected period) isInterrupted(coverage *query.Coverage, outages []state.TimeRange) bool {
	var seconds int64
	for _, outage := range outages {
		seconds += selected.measureOverlap(period{start: outage.Start, end: outage.End})
	}
	return state.InterruptedShareDivisor*seconds >= selected.end-selected.start || coverage.IsWithheld(selected.start, selected.end)
}

// rangeKey is equal for the range selectors of a query that have the same range, offset and @.
type rangeKey struct {
	times        timeGrid
	rangeMillis  int64
	isSealedOnly bool
	sparseSet    int // See findSparseOperandSets.
}

// rangeGroup converts the ranges of the families with one rangeKey to periods. All get the same period at each
// step, so that their ratio is right whatever their intervals, versions and outages are.
//
// A boundary is a time that is inside no member's window. A shared window lies between two successive boundaries.
type rangeGroup struct {
	// grids holds the members' segments, joined where they overlap with one interval. Only their Period is set.
	grids []*segment
	// intervals holds those of all segments, including the ones that are in no grid.
	intervals map[int64]bool
	// layoutChanges is ordered by the start of the later segment.
	layoutChanges []layoutChange
	// interrupted holds the runs of interrupted shared windows. They are sorted, and neither overlap nor touch.
	interrupted []period
}

// layoutChange is two successive segments of a family, whose values cannot be combined.
type layoutChange struct{ before, after *segment }

// isWithin reports whether selected has windows of both segments.
func (change layoutChange) isWithin(selected period) bool {
	return selected.start < change.before.End && change.after.Start+change.after.Rule.IntervalSeconds <= selected.end
}

func (group *rangeGroup) addGrid(part *segment) {
	for _, grid := range group.grids {
		if grid.Rule.IntervalSeconds == part.Rule.IntervalSeconds && grid.Start <= part.End && part.Start <= grid.End {
			grid.Start, grid.End = min(grid.Start, part.Start), max(grid.End, part.End)
			return
		}
	}
	group.grids = append(group.grids, &segment{Period: part.Period})
}

// addOutages must be called after the last addGrid.
func (group *rangeGroup) addOutages(coverage *query.Coverage, windows windowRange) {
	outages := coverage.ListOutageTimes()
	for _, outage := range outages {
		if outage.End <= windows.first || windows.last <= outage.Start {
			continue
		}
		run := period{start: group.alignDown(outage.Start), end: group.alignUp(outage.End)}
		first := period{start: run.start, end: group.alignUp(run.start + 1)}
		last := period{start: group.alignDown(run.end - 1), end: run.end}
		if !first.isInterrupted(coverage, outages) {
			run.start = first.end
		}
		if !last.isInterrupted(coverage, outages) {
			run.end = last.start
		}
		switch count := len(group.interrupted); {
		case run.start >= run.end:
		case count > 0 && run.start <= group.interrupted[count-1].end:
			group.interrupted[count-1].end = max(group.interrupted[count-1].end, run.end)
		default:
			group.interrupted = append(group.interrupted, run)
		}
	}
}

// isUniform reports whether every period selects the same windows as its range, outages aside.
func (group *rangeGroup) isUniform() bool {
	return len(group.layoutChanges) == 0 && len(group.intervals) <= 1
}

// findSplitInterval returns the interval of a window that has seconds inside it, or 0 if seconds is a boundary.
func (group *rangeGroup) findSplitInterval(seconds int64) int64 {
	for _, grid := range group.grids {
		if grid.Start < seconds && seconds < grid.End && seconds%grid.Rule.IntervalSeconds != 0 {
			return grid.Rule.IntervalSeconds
		}
	}
	return 0
}

// alignDown returns the last boundary at or before seconds.
func (group *rangeGroup) alignDown(seconds int64) int64 {
	for interval := group.findSplitInterval(seconds); interval != 0; interval = group.findSplitInterval(seconds) {
		seconds -= seconds % interval
	}
	return seconds
}

// alignUp returns the first boundary at or after seconds.
func (group *rangeGroup) alignUp(seconds int64) int64 {
	for interval := group.findSplitInterval(seconds); interval != 0; interval = group.findSplitInterval(seconds) {
		seconds += interval - seconds%interval
	}
	return seconds
}

// alignRange returns the shared windows that end in requested and in visible.
func (group *rangeGroup) alignRange(requested, visible period, function *windowFunction) period {
	start := requested.start
	if !function.isAdditive() { // A range between two boundaries means the window before it.
		start = min(start, group.alignDown(requested.end)-1)
	}
	start, end := max(start, visible.start), min(requested.end, visible.end)
	return period{start: group.alignDown(start), end: group.alignDown(end)}
}

// selectNewestWindow returns the last shared window of aligned. For a rate, that is not an interrupted one.
func (group *rangeGroup) selectNewestWindow(aligned period, function *windowFunction) period {
	end := findExtent(group.grids, aligned).end
	for _, run := range slices.Backward(group.interrupted) {
		if function.isPerSecond && run.start < end && end <= run.end {
			end = findExtent(group.grids, period{start: aligned.start, end: run.start}).end
		}
	}
	return period{start: max(aligned.start, group.alignDown(end-1)), end: end}
}

// selectNewestLayout returns the last shared windows of aligned in which no member changes its layout.
func (group *rangeGroup) selectNewestLayout(aligned period, function *windowFunction) period {
	for _, change := range slices.Backward(group.layoutChanges) {
		if !change.isWithin(aligned) {
			continue
		}
		if start := group.alignUp(change.after.Start); start < aligned.end {
			return period{start: start, end: aligned.end}
		}
		// The change is inside the last shared window.
		aligned.end = change.after.Start
		aligned = group.alignRange(aligned, period{end: aligned.end}, function)
	}
	return aligned
}

// measureInterrupted returns the duration of the interrupted windows in selected.
func (group *rangeGroup) measureInterrupted(selected period) (seconds int64) {
	for _, run := range group.interrupted {
		seconds += selected.measureOverlap(run)
	}
	return seconds
}

// roundToWindows returns the time that selected would cover if the members had been evaluated throughout.
// Every second is a boundary while none is, so their longest interval continues there.
func (group *rangeGroup) roundToWindows(selected period) period {
	covered := findExtent(group.grids, selected)
	if interval := covered.maxIntervalSeconds; interval > 0 {
		covered.start -= (covered.start - selected.start + interval - 1) / interval * interval
		covered.end += (selected.end - covered.end) / interval * interval
	}
	return covered.period
}

// extent describes the windows of some segments that a period selects. It is zero if there are none.
type extent struct {
	period             // From the start of the first window to the end of the last.
	maxIntervalSeconds int64
	// first and last are the segments of the first and the last window.
	first, last *segment
}

func findExtent(segments []*segment, selected period) (found extent) {
	for _, part := range segments {
		windows, interval := part.limitWindows(selected.toWindows()), part.Rule.IntervalSeconds
		if windows.first > windows.last {
			continue
		}
		start, end := windows.first-interval, windows.last-windows.last%interval
		if found.first == nil || start < found.start {
			found.start, found.first = start, part
		}
		if end > found.end {
			found.end, found.last = end, part
		}
		found.maxIntervalSeconds = max(found.maxIntervalSeconds, interval)
	}
	return found
}
