package promapi

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/spanfold/spanfold/internal/promview"
)

// resultsKey is the context key of a query's *results.
type resultsKey struct{}

// The engine takes a counter without a sample for 1.1 intervals as ended, and so assumes no spans for the rest of the
// range. A window settles later than that, which would lower every rate whose range ends near the current time.
func init() {
	promql.FunctionCalls["rate"] = skipUnsettledRange(promql.FunctionCalls["rate"], false)
	promql.FunctionCalls["increase"] = skipUnsettledRange(promql.FunctionCalls["increase"], true)
}

// skipUnsettledRange ends the range of evaluate at its last sample, if the next window ends in the range but is not
// visible yet. If isIncrease, it scales the result to the whole range.
func skipUnsettledRange(evaluate promql.FunctionCall, isIncrease bool) promql.FunctionCall {
	return func(vectors []promql.Vector, matrix promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		unsettled := measureUnsettledRange(&matrix[0], arguments, helper.Ts)
		if unsettled == 0 {
			return evaluate(vectors, matrix, arguments, helper)
		}
		selector := arguments[0].(*parser.MatrixSelector)
		fullRange, evaluationMillis := selector.Range, helper.Ts
		defer func() { selector.Range, helper.Ts = fullRange, evaluationMillis }()
		selector.Range, helper.Ts = fullRange-unsettled, evaluationMillis-unsettled.Milliseconds()
		output, warnings := evaluate(vectors, matrix, arguments, helper)
		if factor := float64(fullRange) / float64(selector.Range); isIncrease && len(output) > 0 {
			if output[0].F *= factor; output[0].H != nil {
				output[0].H.Mul(factor)
			}
		}
		return output, warnings
	}
}

// measureUnsettledRange returns the duration that skipUnsettledRange removes from the range, or 0.
func measureUnsettledRange(series *promql.Series, arguments parser.Expressions, evaluationMillis int64) time.Duration {
	var previousMillis, lastMillis int64
	if count := len(series.Floats); count >= 2 {
		previousMillis, lastMillis = series.Floats[count-2].T, series.Floats[count-1].T
	} else if count = len(series.Histograms); count >= 2 {
		previousMillis, lastMillis = series.Histograms[count-2].T, series.Histograms[count-1].T
	} else {
		return 0
	}
	selector := arguments[0].(*parser.MatrixSelector)
	endMillis, nextMillis := evaluationMillis-selector.VectorSelector.(*parser.VectorSelector).Offset.Milliseconds(), 2*lastMillis-previousMillis
	if nextMillis > endMillis || endMillis-previousMillis >= selector.Range.Milliseconds() {
		return 0
	}
	stored, _ := callContexts.Load(&arguments[0])
	source := stored.(context.Context).Value(resultsKey{}).(*results)
	visibleBoundary := source.sealedBoundary
	if series.Metric.Has(promview.PartialLabel) {
		visibleBoundary = source.settledBoundary
	}
	if nextMillis <= visibleBoundary*1000 { // The counter has ended.
		return 0
	}
	return time.Duration(endMillis-lastMillis) * time.Millisecond
}
