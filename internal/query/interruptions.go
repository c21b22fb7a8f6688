package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// Interruption is a run of windows that may lack spans, because clients could not deliver them or their
// stream is missing.
type Interruption struct {
	Cause state.InterruptionCause
	// Collectors holds sorted node IDs. It is empty if all collectors are affected.
	Collectors []string
	// The windows within [Start, End) are affected. While an outage is ongoing, End is after Coverage.Now.
	Start, End int64
	// IsOpen is true until ingest has resumed and the clients' retries are merged. Only outages are listed afterward.
	IsOpen bool
}

// IsOutage reports whether the interruption affects all collectors.
func (interruption Interruption) IsOutage() bool { return len(interruption.Collectors) == 0 }

func (interruption Interruption) buildWarning() api.Warning {
	if interruption.IsOutage() {
		reason := fmt.Sprintf("ingest was interrupted at all collectors (%s)", interruption.Cause)
		return newIncompleteWarning(api.WarningOutage, reason, interruption.Start, interruption.End)
	}
	if interruption.Cause == state.CauseMissing {
		reason := "windows settle without the spans of missing collectors: " +
			strings.Join(interruption.Collectors, ", ")
		return newIncompleteWarning(api.WarningMissingCollectors, reason, interruption.Start, interruption.End)
	}
	reason := fmt.Sprintf("a collector refuses spans, which its clients may still hold (%s: %s)",
		interruption.Cause, strings.Join(interruption.Collectors, ", "))
	return newIncompleteWarning(api.WarningRefusal, reason, interruption.Start, interruption.End)
}

// sortInterruptions returns the snapshot's interruptions, ordered by Start. An ongoing one lasts until now.
func sortInterruptions(snapshot *state.Snapshot, now int64) []state.Interruption {
	entries := slices.Concat(snapshot.ListSealedOutages(), snapshot.Coordinator.Interruptions)
	slices.SortStableFunc(entries, func(left, right state.Interruption) int {
		return cmp.Compare(left.Start, right.Start)
	})
	for index, entry := range entries {
		if entry.IsOngoing {
			entries[index].End = max(entry.End, now)
		}
	}
	return entries
}

// listInterruptions aligns the snapshot's interruptions to windows, and joins the adjacent ones of each cause.
func listInterruptions(snapshot *state.Snapshot, now int64) []Interruption {
	settings, mergedTime := snapshot.Settings, snapshot.FindProgress(state.KindMerge).CoveredTime
	var interruptions []Interruption
	lastIndexes := map[state.InterruptionCause]int{}
	for _, entry := range sortInterruptions(snapshot, now) {
		if entry.Cause == state.CauseMissing { // A sealed window has waited for every stream.
			entry.Start = max(entry.Start, snapshot.FindSealedBoundary())
			if entry.Start > entry.End {
				continue
			}
		}
		start := settings.AlignToWindow(entry.Start)
		if index, exists := lastIndexes[entry.Cause]; !exists || interruptions[index].End < start {
			lastIndexes[entry.Cause] = len(interruptions)
			interruptions = append(interruptions, Interruption{Cause: entry.Cause, Start: start})
		}
		joined := &interruptions[lastIndexes[entry.Cause]]
		joined.End = max(joined.End, settings.AlignToWindow(entry.End)+settings.WindowSeconds())
		joined.Collectors = slices.Compact(slices.Sorted(slices.Values(append(joined.Collectors, entry.Collectors...))))
		joined.IsOpen = joined.IsOpen || entry.IsOpen(mergedTime)
	}
	return interruptions
}

// ListInterruptions returns the interruptions that affect a window within [start, end), ordered by Start.
func (coverage *Coverage) ListInterruptions(start, end int64) (interruptions []Interruption) {
	for _, interruption := range coverage.interruptions {
		if interruption.Start < end && start < interruption.End {
			interruptions = append(interruptions, interruption)
		}
	}
	return interruptions
}

// ListOutages returns those of ListInterruptions that affect all collectors. Two causes may share a window.
func (coverage *Coverage) ListOutages(start, end int64) []Interruption {
	isPartial := func(interruption Interruption) bool { return !interruption.IsOutage() }
	return slices.DeleteFunc(coverage.ListInterruptions(start, end), isPartial)
}

// IsWithheld reports whether a missing stream makes the window [start, end) too incomplete to use.
func (coverage *Coverage) IsWithheld(start, end int64) bool {
	return coverage.snapshot.IsWithheld(start, end)
}

// EstimateLackingShare returns the share of the spans in [start, end) that may be in missing streams.
func (coverage *Coverage) EstimateLackingShare(start, end int64) float64 {
	return coverage.snapshot.EstimateLackingShare(start, end)
}

// ListWithheldTimes returns the runs of windows for which IsWithheld is true, in time order.
func (coverage *Coverage) ListWithheldTimes() []state.TimeRange {
	return coverage.snapshot.ListWithheldTimes()
}

// ListOutageTimes returns the exact times of all outages, and of the windows that a missing stream makes too
// incomplete to use. They are sorted, and neither overlap nor touch.
func (coverage *Coverage) ListOutageTimes() (times []state.TimeRange) {
	unsorted := coverage.snapshot.ListWithheldTimes()
	for _, entry := range sortInterruptions(coverage.snapshot, coverage.Now) {
		if entry.IsOutage() {
			unsorted = append(unsorted, state.TimeRange{Start: entry.Start, End: entry.End + 1})
		}
	}
	slices.SortFunc(unsorted, func(left, right state.TimeRange) int { return cmp.Compare(left.Start, right.Start) })
	for _, next := range unsorted {
		if last := len(times) - 1; last >= 0 && next.Start <= times[last].End {
			times[last].End = max(times[last].End, next.End)
		} else {
			times = append(times, next)
		}
	}
	return times
}
