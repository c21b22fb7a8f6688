package promapi

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/promview"
)

// rewriteHistogramFunctions adapts the functions above each selector of native histograms, whose Sum is NaN
// in the windows of releases up to 0.4.0.
func (call *request) rewriteHistogramFunctions(selectors []plannedSelector) {
	isVisited := map[*nodePath]bool{}
	for _, selected := range selectors {
		if !slices.ContainsFunc(selected.families, (*family).hasNativeHistogram) {
			continue
		}
		for path := selected.path.parent; path != nil && !isVisited[path]; path = path.parent {
			isVisited[path] = true
			function, isCall := path.node.(*parser.Call)
			if !isCall {
				continue
			}
			switch function.Func.Name {
			case "histogram_sum", "histogram_avg", "histogram_stddev", "histogram_stdvar":
				call.readsHistogramSums = true
			case "histogram_quantile", "histogram_fraction":
				if path != selected.path.parent { // The counts of a selector itself are integers.
					call.rewriteForRecount(&function.Args[len(function.Args)-1], path.findTimes())
				}
			}
		}
	}
}

// reportMissingSum warns if the query reads the sum of a window of metric that has none.
func (reader *querier) reportMissingSum(metric *promview.Metric) {
	if metric.HasHistogramSum() && (reader.readsHistogramSums || !metric.IsNativeHistogram()) {
		reader.notes.addWarning(fmt.Sprintf("sums of rule %q are NaN if they include a window that release 0.4.0 "+
			"or earlier has counted, because those recorded no sum", metric.Rule.Name))
	}
}

// rewriteForRecount replaces argument with a lookup of its value, in which each Count is the total of its buckets.
// With a NaN sum, the engine takes a rounding difference between the two for NaN observations, which no rule
// counts, and returns NaN or an annotation. No PromQL operation recounts, so argument runs as a query of its own.
func (call *request) rewriteForRecount(argument *parser.Expr, times timeGrid) {
	expression, position := *argument, (*argument).PositionRange()
	lookup := &parser.VectorSelector{PosRange: position}
	matrix := &parser.MatrixSelector{VectorSelector: lookup, Range: time.Millisecond, EndPos: position.End}
	function := parser.Functions["last_over_time"]
	*argument = &parser.Call{Func: function, Args: parser.Expressions{matrix}, PosRange: position}
	call.bindSource(lookup, func(ctx context.Context, output *seriesSet) error {
		if times.countTimes() == 0 {
			return nil
		}
		chargedBytes := call.budget.sampleBytes
		result := call.evaluateExpression(ctx, expression, times)
		// The expression's selectors hold the only references to their samples.
		expression, call.budget.sampleBytes = nil, chargedBytes
		values, err := result.Matrix()
		if err != nil {
			return err
		}
		output.warnings = result.Warnings
		for _, series := range values {
			recountHistograms(series)
			output.addSeries(series)
		}
		return call.budget.chargeBytes(values.TotalSamples() * floatSampleBytes)
	})
}

// evaluateExpression evaluates a rewritten expression. It does not close its query, which would recycle the result.
func (call *request) evaluateExpression(ctx context.Context, expression parser.Expr, times timeGrid) *promql.Result {
	start, end := time.UnixMilli(times.first), time.UnixMilli(times.last)
	step := time.Duration(times.step) * time.Millisecond
	query, err := call.engine.NewRangeQuery(ctx, &call.querier, call.buildQueryOptions(), "0", start, end, step)
	if err != nil {
		return &promql.Result{Err: err}
	}
	statement, err := getStatement(query)
	if err != nil {
		return &promql.Result{Err: err}
	}
	statement.Expr = expression
	return query.Exec(ctx)
}

func recountHistograms(series promql.Series) {
	for _, point := range series.Histograms {
		point.H.Count = 0
		for buckets := point.H.AllBucketIterator(); buckets.Next(); {
			point.H.Count += buckets.At().Count
		}
	}
}
