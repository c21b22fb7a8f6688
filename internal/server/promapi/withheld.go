package promapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/state"
)

// A step whose value depends on a withheld window is removed from the query's result, not from a selector's input.
// Removing input would lower a sum further, and would change the result of `or`, `unless` and absent().
// Each step of a selector has a lacking share: the estimated share of its spans that are in missing streams.
// See journal/withheld-steps.md.
const (
	withheldText = "results are incomplete: values that may lack over 1% of their spans are withheld " +
		"until the missing collectors return"
	// unusableShare is the lacking share of a value that one withheld window can determine.
	unusableShare = 1
)

// isAveragingCall reports whether node gives all samples of its range equal weight, so that their shares average.
func isAveragingCall(node parser.Node) bool {
	call, isCall := node.(*parser.Call)
	return isCall && slices.Contains([]string{"sum_over_time", "avg_over_time", "count_over_time"}, call.Func.Name)
}

// isPresenceTest reports whether the query uses only the existence of the selector's series.
func (selected plannedSelector) isPresenceTest() bool {
	call, isCall := selected.path.parent.node.(*parser.Call)
	return isCall && call.Func.Name == "absent" || selected.function != nil && selected.function.isPresence
}

func (path *nodePath) isInSubtraction() bool {
	for ; path != nil; path = path.parent {
		if binary, isBinary := path.node.(*parser.BinaryExpr); isBinary && binary.Op == parser.SUB {
			return true
		}
	}
	return false
}

// shareEstimator estimates the lacking shares of one family of a selector.
type shareEstimator struct {
	*seriesLoader
	selected plannedSelector
	// withheld holds the rule's settled, withheld windows, in time order.
	withheld []period
	// historyStart is the result of loadRestarts, for a counter that no window function reads.
	historyStart int64
}

// visitWindows calls visit in time order for the family's settled windows that end in windows.
func (estimator *shareEstimator) visitWindows(ctx context.Context, windows windowRange, visit func(period)) error {
	windows = estimator.limitToVisible(estimator.family, windows)
	if windows.first > windows.last {
		return nil
	}
	segments, err := estimator.listSegments(ctx, estimator.family, windows)
	for _, part := range segments {
		limited, interval := part.limitWindows(windows), part.Rule.IntervalSeconds
		for end := limited.first; end <= limited.last; end += interval {
			visit(period{start: end - interval, end: end})
		}
	}
	return cmp.Or(err, ctx.Err())
}

// findWorstShare returns unusableShare if a withheld window ends in selected, or is the newest at its end. Otherwise, 0.
func (estimator *shareEstimator) findWorstShare(selected period) float64 {
	count, _ := slices.BinarySearchFunc(estimator.withheld, selected.end+1,
		func(window period, end int64) int { return cmp.Compare(window.end, end) })
	if count > 0 {
		if window := estimator.withheld[count-1]; window.end > selected.start || selected.end-window.end < window.end-window.start {
			return unusableShare
		}
	}
	return 0
}

// estimateSampleShare is for the samples in (endMillis-rangeMillis, endMillis], or the newest if rangeMillis is 0.
func (estimator *shareEstimator) estimateSampleShare(endMillis, rangeMillis int64) float64 {
	if estimator.isRepeated(endMillis) {
		endMillis = estimator.SettledBoundary * 1000
	}
	selected := period{start: (endMillis - rangeMillis) / 1000, end: endMillis / 1000}
	if node := estimator.selected.node; node.Anchored || node.Smoothed {
		selected.start -= estimator.family.maxIntervalSeconds
		if node.Smoothed {
			selected.end += estimator.family.maxIntervalSeconds
		}
	}
	if !estimator.family.view.IsCounter {
		return estimator.findWorstShare(selected)
	}
	var share float64
	// Just after a restart, the newest sample is still the total before it.
	end := min(selected.end, estimator.SettledBoundary)
	for _, end := range []int64{end, end - end%estimator.family.maxIntervalSeconds} {
		start := max(estimator.historyStart, estimator.restarts.findStart(end))
		share = max(share, estimator.EstimateLackingShare(start, end))
		if estimator.selected.path.isInSubtraction() { // A difference of counters can consist of any of their windows.
			selected.start = min(selected.start, start)
		}
	}
	return max(share, estimator.findWorstShare(selected))
}

func (estimator *shareEstimator) estimateStepShare(stepMillis int64) float64 {
	function := estimator.plan.function
	if function == nil {
		return estimator.estimateSampleShare(stepMillis, estimator.plan.rangeMillis)
	}
	covered := findExtent(estimator.segments, estimator.findPeriod(stepMillis)).period
	switch {
	case function.isPerSecond && estimator.group.measureInterrupted(covered) < covered.end-covered.start:
		return 0 // A rate omits the withheld windows.
	case function.isPerSecond:
		return estimator.estimateSampleShare(stepMillis, estimator.plan.rangeMillis)
	case function.aggregate == nil || isAveragingCall(estimator.selected.call):
		return estimator.EstimateLackingShare(covered.start, covered.end)
	default:
		return estimator.findWorstShare(covered)
	}
}

// markWithheldSteps adds to call.withheldMillis the times of the result that depend on the selector's withheld
// windows. It must be called after planWindows, and before the selector's function is rewritten.
func (call *request) markWithheldSteps(ctx context.Context, selected plannedSelector) error {
	times := call.ListWithheldTimes()
	if len(times) == 0 || len(selected.loaders) == 0 || selected.isPresenceTest() {
		return nil
	}
	var shares []float64
	for _, loader := range selected.loaders {
		estimator := &shareEstimator{seriesLoader: loader, selected: selected}
		windows := windowRange{first: times[0].Start + 1, last: selected.times.last/1000 + loader.family.maxIntervalSeconds}
		err := estimator.visitWindows(ctx, windows, func(window period) {
			if call.IsWithheld(window.start, window.end) {
				estimator.withheld = append(estimator.withheld, window)
			}
		})
		if err == nil && loader.family.view.IsCounter && selected.function == nil {
			estimator.historyStart, err = loader.loadRestarts(ctx, loader.windows)
		}
		switch {
		case err != nil:
			return err
		case len(estimator.withheld) == 0:
		case selected.rangeMillis > 0 && selected.path.parent.isResult(): // The result has the samples at their own times.
			windows = windowRange{first: max(windows.first, loader.windows.first), last: loader.windows.last}
			err = estimator.visitWindows(ctx, windows, func(window period) {
				call.markWithheldTime(window.end*1000, estimator.estimateSampleShare(window.end*1000, 0))
			})
		default:
			if shares == nil {
				shares = make([]float64, selected.times.countTimes())
			}
			for index := 0; err == nil && index < len(shares); index++ {
				share := estimator.estimateStepShare(selected.times.first + int64(index)*selected.times.step)
				shares[index], err = max(shares[index], share), ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
	for path := selected.path; len(shares) > 0; path = path.parent {
		subquery, isSubquery := path.node.(*parser.SubqueryExpr)
		if path.parent == nil || isSubquery && path.isResult() {
			grid := path.findTimes()
			for index := range grid.countTimes() {
				call.markWithheldTime(grid.first+index*grid.step, getStepShare(shares, index))
			}
			break
		}
		if isSubquery {
			shares = combineSubqueryShares(path, subquery, shares)
		}
	}
	return nil
}

// isResult reports whether the node's value is the result of the statement.
func (path *nodePath) isResult() bool {
	switch path.parent.node.(type) {
	case *parser.EvalStmt:
		return true
	case *parser.ParenExpr, *parser.StepInvariantExpr:
		return path.parent.isResult()
	}
	return false
}

// getStepShare accepts shares of length 1 for any index, because an expression with @ has one value for all steps.
func getStepShare(shares []float64, index int64) float64 {
	return shares[min(index, int64(len(shares)-1))]
}

// combineSubqueryShares converts the shares of a subquery's steps to those of the enclosing function's steps.
func combineSubqueryShares(path *nodePath, subquery *parser.SubqueryExpr, innerShares []float64) []float64 {
	inner, isAveraging := path.findTimes(), isAveragingCall(path.parent.node)
	prefixSums := make([]float64, inner.countTimes()+1)
	for index := range inner.countTimes() {
		share := getStepShare(innerShares, index)
		if !isAveraging && share <= state.MaxLackingShare {
			share = 0
		}
		prefixSums[index+1] = prefixSums[index] + share
	}
	countStepsUntil := func(millis int64) int64 {
		return timeGrid{first: inner.first, last: min(millis, inner.last), step: inner.step}.countTimes()
	}
	ends := path.parent.findTimes().applyModifiers(subquery.Timestamp, subquery.OriginalOffset)
	shares := make([]float64, ends.countTimes())
	for index := range shares {
		endMillis := ends.first + int64(index)*ends.step
		start, end := countStepsUntil(endMillis-subquery.Range.Milliseconds()), countStepsUntil(endMillis)
		if sum := prefixSums[end] - prefixSums[start]; sum > 0 && isAveraging {
			shares[index] = sum / float64(end-start)
		} else if sum > 0 {
			shares[index] = unusableShare
		}
	}
	return shares
}

func (call *request) markWithheldTime(millis int64, lackingShare float64) {
	if lackingShare > state.MaxLackingShare {
		if call.withheldMillis == nil {
			call.withheldMillis = map[int64]bool{}
		}
		call.withheldMillis[millis] = true
	}
}

// removeWithheldPoints removes the points at call.withheldMillis from result. It fails for a result with only one
// time, because an empty result would resolve an alert.
func (call *request) removeWithheldPoints(result *promql.Result) error {
	if len(call.withheldMillis) == 0 {
		return nil
	}
	matrix, isMatrix := result.Value.(promql.Matrix)
	if !isMatrix {
		return wrapStorageError(errors.New(cmp.Or(call.notes.stall, withheldText)))
	}
	call.notes.addWarning(withheldText)
	remaining := promql.Matrix{} // The engine releases the series of matrix.
	for _, series := range matrix {
		series.Floats = slices.DeleteFunc(series.Floats, func(point promql.FPoint) bool { return call.withheldMillis[point.T] })
		series.Histograms = slices.DeleteFunc(series.Histograms, func(point promql.HPoint) bool { return call.withheldMillis[point.T] })
		if len(series.Floats)+len(series.Histograms) > 0 {
			remaining = append(remaining, series)
		}
	}
	result.Value = remaining
	return nil
}
