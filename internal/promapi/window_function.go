package promapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// windowFunction is a range function that the querier computes from the windows that end in each range.
// The engine's versions difference and extrapolate a float counter, and need two samples in the range.
type windowFunction struct {
	isPerSecond  bool // The sum is divided by the duration of the windows.
	isNewestOnly bool // Only the range's last window counts.
	isPresence   bool // The value is 1 if the series exists. Only such a function applies to every view.
}

var windowFunctions = map[string]*windowFunction{
	"increase":          {},
	"delta":             {},
	"rate":              {isPerSecond: true},
	"idelta":            {isNewestOnly: true},
	"irate":             {isPerSecond: true, isNewestOnly: true},
	"absent_over_time":  {isPresence: true},
	"present_over_time": {isPresence: true},
}

func isCounterFunction(name string) bool {
	return windowFunctions[name] != nil && !windowFunctions[name].isPresence
}

// isAdditive reports whether users add up the values of adjacent ranges, which must then share no window.
func (function *windowFunction) isAdditive() bool {
	return !function.isPerSecond && !function.isPresence
}

// rewriteWindowFunction narrows the range to the evaluation time itself, at which the querier will put the function's
// value. The call remains, so the engine removes the metric name or tests for absence as usual.
func (selected plannedSelector) rewriteWindowFunction(call *parser.Call, matrix *parser.MatrixSelector) {
	function := windowFunctions[call.Func.Name]
	hasOtherView := slices.ContainsFunc(selected.families, func(member *family) bool { return !member.view.IsCounter })
	if function == nil || hasOtherView && !function.isPresence {
		return
	}
	if !function.isPresence {
		call.Func = parser.Functions["sum_over_time"]
	}
	matrix.Range, matrix.RangeExpr = time.Millisecond, nil
	selected.node.Anchored, selected.node.Smoothed = false, false
	hasDisjointRanges := selected.times.countTimes() > 1 && selected.rangeMillis <= selected.times.step
	selected.function, selected.repeatsNewest = function, !function.isAdditive() || !hasDisjointRanges
}

// stepWindows is the windows that a function reads at one step. It has at least one.
type stepWindows struct {
	windowRange // Both bounds are the ends of windows.
	stepMillis  int64
	// seconds is the duration of the windows. It excludes the times at which the rule was not evaluated.
	seconds int64
	newest  *segment
	// isMixed says that the windows are of versions whose values differ in type, unit or bounds.
	isMixed bool
}

const stepWindowsBytes = 48

// findCurrentWindowEnd returns the end of the window whose sample is visible at a time, or that time if none is.
func findCurrentWindowEnd(segments []*segment, seconds int64) int64 {
	for _, part := range slices.Backward(segments) {
		limited := part.limitWindows(windowRange{first: seconds - part.Rule.IntervalSeconds + 1, last: seconds})
		if limited.first <= limited.last {
			return limited.first
		}
	}
	return seconds
}

// findStepWindows returns the windows of a step within visible. Its newest is nil if there are none.
func (loader *seriesLoader) findStepWindows(segments []*segment, visible windowRange, stepMillis int64) stepWindows {
	function, endMillis := loader.plan.function, stepMillis
	if loader.isRepeated(stepMillis) {
		endMillis = loader.SettledBoundary * 1000
	}
	windows := selectWindows(endMillis-loader.plan.rangeMillis+1, endMillis)
	if !function.isAdditive() { // A range between two window ends means the window before it.
		windows.first = min(windows.first, findCurrentWindowEnd(segments, windows.last))
	}
	windows = windowRange{first: max(windows.first, visible.first), last: min(windows.last, visible.last)}
	step := stepWindows{stepMillis: stepMillis}
	for _, part := range segments {
		limited, interval := part.limitWindows(windows), part.Rule.IntervalSeconds
		if limited.first > limited.last {
			continue
		}
		limited.last -= limited.last % interval
		switch {
		case function.isNewestOnly:
			limited.first, step.first, step.seconds = limited.last, limited.last, 0
		case step.newest == nil:
			step.first = limited.first
		default:
			step.isMixed = step.isMixed || !part.hasSameLayout(step.newest)
		}
		step.last, step.newest = limited.last, part
		step.seconds += limited.last - limited.first + interval
	}
	return step
}

// listStepWindows returns the steps that have windows, and a range that holds all of those.
func (loader *seriesLoader) listStepWindows(ctx context.Context) (steps []stepWindows, all windowRange, err error) {
	times, unfiltered := loader.plan.times, loader.family
	if !unfiltered.matchers.namesVersion() { // The duration of a range must not depend on the label matchers.
		unfiltered = loader.buildFamily(nil, unfiltered.ruleName, unfiltered.view)
	}
	reachMillis := max(loader.plan.rangeMillis, unfiltered.maxIntervalSeconds*1000)
	visible := selectWindows(min(times.first, loader.SettledBoundary*1000)-reachMillis, times.last)
	segments, err := loader.listSegments(ctx, unfiltered, visible)
	visible = loader.limitToVisible(loader.family, visible)
	visible.first = max(visible.first, loader.ExpiredBoundary+1)
	all.first = times.last/1000 + 1
	for stepMillis := times.first; err == nil && stepMillis <= times.last; stepMillis += times.step {
		if step := loader.findStepWindows(segments, visible, stepMillis); step.newest != nil {
			steps = append(steps, step)
			all = windowRange{first: min(all.first, step.first), last: max(all.last, step.last)}
			err = loader.budget.chargeBytes(stepWindowsBytes)
		}
		err = cmp.Or(err, ctx.Err())
	}
	return steps, all, err
}

// loadFunctionValues loads series whose samples are the values of the plan's function at its steps.
func (loader *seriesLoader) loadFunctionValues(ctx context.Context) error {
	steps, windows, err := loader.listStepWindows(ctx)
	if err != nil {
		return err
	}
	requested := selectWindows(loader.plan.times.first-loader.plan.rangeMillis+1, loader.plan.times.last)
	requested.first = min(requested.first, windows.first)
	if err := loader.reportWindows(ctx, loader.family, requested); err != nil || len(steps) == 0 {
		return err
	}
	if slices.ContainsFunc(steps, func(step stepWindows) bool { return step.isMixed }) {
		loader.notes.addWarning(fmt.Sprintf("the type, unit or bounds of %q change within a range, "+
			"whose value may be missing or inconsistent", loader.family.metricName))
	}
	inputs, _, err := loader.readCounterInputs(ctx, windows)
	for _, input := range inputs {
		slices.SortFunc(input.data.samples, compareWindowEnds)
		// The engine reads one series at a time, so the values of only one are in memory, however small the step.
		iterateValues := func(reused chunkenc.Iterator) chunkenc.Iterator {
			series, err := loader.computeValues(input, steps)
			if err != nil {
				return failedIterator{Iterator: chunkenc.NewNopIterator(), err: err}
			}
			return promql.NewStorageSeries(series).Iterator(reused)
		}
		series := &storage.SeriesEntry{Lset: input.labels, SampleIteratorFn: iterateValues}
		loader.output.unread = append(loader.output.unread, series)
	}
	return err
}

// failedIterator has no samples.
type failedIterator struct {
	chunkenc.Iterator
	err error
}

func (iterator failedIterator) Err() error { return iterator.err }

// computeValues returns the function's values for one series.
func (loader *seriesLoader) computeValues(input *labeled[counterInput], steps []stepWindows) (promql.Series, error) {
	temporaryBudget := *loader.budget
	series, function := promql.Series{Metric: input.labels}, loader.plan.function
	sum := slidingSum{samples: input.data.samples}
	for _, step := range steps {
		sum.selectWindows(step.windowRange)
		// A counter that exists but does not grow has the value 0.
		isZero := sum.isEmpty() && loader.family.view.IsCounter &&
			input.data.findPreviousWindowEnd(sum.start) > findDayStart(step.first) &&
			step.newest.canContinue(input.labels)
		value, hasValue := sample{float: 1}, isZero || !sum.isEmpty()
		switch {
		case !hasValue || function.isPresence:
		case isZero:
			value = step.newest.zero
		default:
			value, hasValue = sum.computeTotal(step.isMixed)
			if function.isPerSecond {
				value.divideBy(float64(step.seconds))
			}
		}
		if !hasValue {
			continue
		}
		if err := temporaryBudget.chargeBytes(value.measureBytes()); err != nil {
			return series, err
		}
		if value.histogram == nil && series.Floats == nil {
			series.Floats = make([]promql.FPoint, 0, len(steps))
		}
		appendPoint(&series, step.stepMillis, value)
	}
	return series, nil
}
