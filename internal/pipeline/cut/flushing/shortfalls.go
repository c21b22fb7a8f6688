package flushing

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// A missing stream's share of the spans is estimated from the span counts in the recorded cuts. Its clients normally move to
// other collectors, so the shortfall ends once those have gained its rate. See journal/withheld-windows.md.
const (
	// minRateInterval is the shortest time over which a rate is measured.
	minRateInterval   = 10 * time.Second
	maxShortfallCount = 16
	// A cut is prompt if each stream that was not missing had answered a poll begun within maxAnswerAge.
	maxAnswerAge = 3 * state.Tick
)

// measureRate returns the spans per second of all streams between two cuts.
func measureRate(first, last *state.Cut) float64 {
	var spanCount int64
	for id, lastCount := range last.SpanCounts {
		spanCount += lastCount - first.SpanCounts[id]
	}
	return float64(spanCount) / max(last.Uptime-first.Uptime, state.Tick).Seconds()
}

// estimateStreamRate returns the highest rate of a stream since any recorded cut, because it may have become the active
// one just before it failed at failureUptime.
func estimateStreamRate(next *state.Coordinator, snapshot *state.Snapshot, id state.StreamID, failureUptime time.Duration) (rate float64) {
	for _, cut := range snapshot.Cuts {
		spanCount := next.Latest.SpanCounts[id] - cut.SpanCounts[id]
		rate = max(rate, float64(spanCount)/max(failureUptime-cut.Uptime, minRateInterval).Seconds())
	}
	return rate
}

// findPromptCut returns the newest recorded cut up to maxUptime whose positions were current, or an empty cut.
func findPromptCut(snapshot *state.Snapshot, maxUptime time.Duration) *state.Cut {
	for _, cut := range slices.Backward(snapshot.Cuts) {
		if cut.Uptime <= maxUptime && cut.Uptime-cut.ResponsiveUptime <= maxAnswerAge {
			return cut
		}
	}
	return &state.Cut{}
}

// findLastCutBeforeFailure also returns the latest uptime at which the newly missing streams can have failed. That can
// be long before state.MissingTimeout, which does not run while all streams are silent.
func findLastCutBeforeFailure(next *state.Coordinator, snapshot *state.Snapshot) (last *state.Cut, failureUptime time.Duration) {
	failureUptime = next.Latest.Uptime - state.MissingTimeout
	if last = findPromptCut(snapshot, failureUptime); last.Cut == 0 || last == snapshot.Cuts[0] {
		return findDueCut(snapshot, next.Latest.Cut, failureUptime), failureUptime
	}
	return last, min(failureUptime, last.Uptime+snapshot.Settings.FlushInterval+maxRecordDelay)
}

// findNewShortfall returns that of the streams that next is the first to call missing, if there are any.
func findNewShortfall(next *state.Coordinator, snapshot *state.Snapshot) (shortfall state.Shortfall, isFound bool) {
	last, failureUptime := findLastCutBeforeFailure(next, snapshot)
	var missingRate float64
	for _, stream := range snapshot.Streams {
		if next.IsMissing(stream.ID) && !snapshot.Coordinator.IsMissing(stream.ID) {
			missingRate, isFound = missingRate+estimateStreamRate(next, snapshot, stream.ID, failureUptime), true
		}
	}
	if !isFound {
		return shortfall, false
	}
	// Clients export a span some time after its end.
	start := max(snapshot.FindEvaluatedCut().GetProgress().CoveredTime-state.SettleDelaySeconds, snapshot.FindSettledBoundary())
	shortfall = state.Shortfall{Share: 1, MeasuredFrom: next.Latest.Uptime}
	shortfall.Start, shortfall.End = min(start, next.ClusterTime), next.ClusterTime
	if last.Cut != 0 {
		shortfall.BaselineRate = measureRate(snapshot.Cuts[0], last)
	}
	if shortfall.BaselineRate > 0 { // Otherwise the streams may hold all spans.
		shortfall.Share = min(missingRate/shortfall.BaselineRate, 1)
	}
	return shortfall, true
}

// inflatesRate reports whether the poll adds enough spans from earlier times to distort a comparison with
// baselineRate: those of late streams that have returned, or of uptime that a change of coordinator has lost.
func inflatesRate(snapshot *state.Snapshot, poll *polling.Result, baselineRate float64) bool {
	var spanCount int64
	for id := range snapshot.Coordinator.LateStreams {
		spanCount += poll.CountAddedSpans(id)
	}
	return poll.StartsTerm || float64(spanCount) > state.MaxLackingShare/2*baselineRate*minRateInterval.Seconds()
}

// hasRateRecovered ignores the time until the streams were missing, in which a burst of retries inflates the rate.
func hasRateRecovered(next *state.Coordinator, snapshot *state.Snapshot, shortfall state.Shortfall) bool {
	first := findDueCut(snapshot, next.Latest.Cut, next.Latest.Uptime-minRateInterval)
	return first.Uptime >= shortfall.MeasuredFrom &&
		measureRate(first, &next.Latest) >= (1-state.MaxLackingShare)*shortfall.BaselineRate
}

// updateShortfalls adds to next's entry for the missing streams, if it has one.
func updateShortfalls(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) {
	entry := next.FindMissingEntry()
	if entry == nil {
		return
	}
	shortfalls := slices.Clone(entry.Shortfalls)
	for index := range shortfalls {
		if shortfall := &shortfalls[index]; shortfall.BaselineRate > 0 {
			shortfall.End = max(shortfall.End, entry.End)
			if inflatesRate(snapshot, poll, shortfall.BaselineRate) {
				shortfall.MeasuredFrom = next.Latest.Uptime
			} else if hasRateRecovered(next, snapshot, *shortfall) {
				shortfall.BaselineRate = 0
			}
		}
	}
	if added, isFound := findNewShortfall(next, snapshot); isFound {
		for _, earlier := range shortfalls { // The return of its streams does not replace the spans of the added ones.
			added.BaselineRate = max(added.BaselineRate, earlier.BaselineRate)
		}
		shortfalls = append(shortfalls, added)
	}
	if len(shortfalls) > maxShortfallCount {
		oldest, joined := shortfalls[0], &shortfalls[1]
		joined.Start, joined.End = min(joined.Start, oldest.Start), max(joined.End, oldest.End)
		joined.Share, joined.BaselineRate = min(joined.Share+oldest.Share, 1), max(joined.BaselineRate, oldest.BaselineRate)
		shortfalls = shortfalls[1:]
	}
	entry.Shortfalls = shortfalls
}
