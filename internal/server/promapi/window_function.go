package promapi

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// windowFunction is a range function whose input is the windows of each step's period (range_group.go).
// The engine's counter functions difference and extrapolate a float counter, and need two samples in the range.
type windowFunction struct {
	isPerSecond  bool // The sum is divided by the duration of the period.
	isNewestOnly bool // Only the period's last window counts.
	isPresence   bool // The value is 1 if the series exists. Only such a function applies to every view.
	// aggregate, unless nil, is the engine's function of a view that is no counter. It replaces the sum.
	aggregate promql.FunctionCall
	// parameters holds the quantile of quantile_over_time.
	parameters []promql.Vector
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

// aggregateNames lists the engine's functions that combine the values of a range and ignore their times.
var aggregateNames = []string{
	"sum_over_time", "count_over_time", "avg_over_time", "min_over_time", "max_over_time",
	"stddev_over_time", "stdvar_over_time", "quantile_over_time",
}

func isCounterFunction(name string) bool {
	return windowFunctions[name] != nil && !windowFunctions[name].isPresence
}

// isAdditive reports whether users add up the values of adjacent ranges, which must then share no window.
func (function *windowFunction) isAdditive() bool {
	return !function.isPerSecond && !function.isPresence
}

// findWindowFunction returns nil if call, which has a range selector of families, is left to the engine.
func findWindowFunction(call *parser.Call, families []*family) *windowFunction {
	hasCounter := slices.ContainsFunc(families, func(member *family) bool { return member.view.IsCounter })
	hasOtherView := slices.ContainsFunc(families, func(member *family) bool { return !member.view.IsCounter })
	if function := windowFunctions[call.Func.Name]; function != nil && (function.isPresence || !hasOtherView) {
		return function
	}
	if hasCounter || !slices.Contains(aggregateNames, call.Func.Name) {
		return nil
	}
	function := &windowFunction{aggregate: promql.FunctionCalls[call.Func.Name]}
	for _, argument := range call.Args[:len(call.Args)-1] {
		if invariant, isInvariant := argument.(*parser.StepInvariantExpr); isInvariant {
			argument = invariant.Expr
		}
		literal, isLiteral := argument.(*parser.NumberLiteral)
		if !isLiteral {
			return nil
		}
		function.parameters = append(function.parameters, promql.Vector{{F: literal.Val}})
	}
	return function
}

// rewriteWindowFunction narrows the range to the evaluation time itself, at which the querier will put the function's
// value. A call remains, so the engine removes the metric name or tests for absence as usual.
func (selected plannedSelector) rewriteWindowFunction() {
	if !selected.function.isPresence {
		selected.call.Func = parser.Functions["sum_over_time"]
	}
	selected.call.Args = parser.Expressions{&parser.MatrixSelector{
		VectorSelector: selected.node, Range: time.Millisecond, EndPos: selected.path.parent.node.PositionRange().End,
	}}
	selected.node.Anchored, selected.node.Smoothed = false, false
}

// loadFunctionValues loads series whose samples are the values of the plan's function at its steps.
func (loader *seriesLoader) loadFunctionValues(ctx context.Context) error {
	if len(loader.steps) == 0 {
		return nil
	}
	windows := loader.steps[0].windowRange
	for _, step := range loader.steps {
		windows = windowRange{first: min(windows.first, step.first), last: max(windows.last, step.last)}
	}
	inputs, _, err := loader.readCounterInputs(ctx, windows)
	for _, input := range inputs {
		slices.SortFunc(input.data.samples, compareWindowEnds)
		if loader.plan.function.isPerSecond {
			loader.clearInterrupted(input.data.samples)
		}
		// The engine reads one series at a time, so the values of only one are in memory, however small the step.
		iterateValues := func(reused chunkenc.Iterator) chunkenc.Iterator {
			series, err := loader.computeValues(ctx, input)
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

// clearInterrupted sets the samples of interrupted windows to zero. They still show that their series exists.
func (loader *seriesLoader) clearInterrupted(samples []sample) {
	for index, point := range samples {
		if loader.group.measureInterrupted(period{start: point.windowEnd - 1, end: point.windowEnd}) > 0 {
			samples[index].float, samples[index].histogram = 0, point.segment.zero.histogram
		}
	}
}

// failedIterator has no samples.
type failedIterator struct {
	chunkenc.Iterator
	err error
}

func (iterator failedIterator) Err() error { return iterator.err }

// computeValues returns the function's values for one series.
func (loader *seriesLoader) computeValues(ctx context.Context, input *labeled[counterInput]) (promql.Series, error) {
	temporaryBudget := *loader.budget
	series, function := promql.Series{Metric: input.labels}, loader.plan.function
	sum := slidingSum{samples: input.data.samples}
	for _, step := range loader.steps {
		sum.selectWindows(step.windowRange)
		// A counter that exists but does not grow has the value 0.
		isZero := sum.isEmpty() && loader.family.view.IsCounter &&
			isCounterLive(input.data.findPreviousWindowEnd(sum.start), step.first) &&
			step.newest.canContinue(input.labels)
		value, hasValue := sample{float: 1}, isZero || !sum.isEmpty()
		switch {
		case !hasValue || function.isPresence:
		case isZero:
			value = step.newest.zero
		case function.aggregate != nil && loader.plan.summedBy == nil:
			if err := ctx.Err(); err != nil {
				return series, err
			}
			value, hasValue = function.applyAggregate(sum.samples[sum.start:sum.end])
		default:
			value = sum.computeTotal()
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
			series.Floats = make([]promql.FPoint, 0, len(loader.steps))
		}
		appendPoint(&series, step.stepMillis, value)
	}
	if loader.plan.summedBy != nil {
		series.Floats = insertStaleMarkers(series.Floats, loader.plan.times.step)
	}
	return series, nil
}

// insertStaleMarkers keeps an instant selector from repeating a point at the following steps that have none.
func insertStaleMarkers(points []promql.FPoint, stepMillis int64) []promql.FPoint {
	marked := make([]promql.FPoint, 0, len(points)+1)
	for index, point := range points {
		if marked = append(marked, point); index+1 == len(points) || points[index+1].T > point.T+stepMillis {
			marked = append(marked, promql.FPoint{T: point.T + stepMillis, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return marked
}

// applyAggregate returns no value if the function does not support the samples' type.
func (function *windowFunction) applyAggregate(samples []sample) (value sample, hasValue bool) {
	var series promql.Series
	for _, point := range samples {
		appendPoint(&series, point.windowEnd*1000, point)
	}
	// The arguments only give the positions of annotations.
	arguments := parser.Expressions{&parser.NumberLiteral{}, &parser.NumberLiteral{}}
	result, _ := function.aggregate(function.parameters, promql.Matrix{series}, arguments, &promql.EvalNodeHelper{})
	if len(result) == 0 {
		return sample{}, false
	}
	return sample{float: result[0].F, histogram: result[0].H}, true
}
