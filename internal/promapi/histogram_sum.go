package promapi

import (
	"fmt"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Histogram rules record no sum, so the Sum of their histograms is NaN. These are the functions that read it.
func init() {
	for _, name := range []string{"histogram_sum", "histogram_avg", "histogram_stddev", "histogram_stdvar"} {
		promql.FunctionCalls[name] = addMissingSumWarning(name, promql.FunctionCalls[name])
	}
	for _, name := range []string{"histogram_quantile", "histogram_fraction"} {
		promql.FunctionCalls[name] = recountInput(promql.FunctionCalls[name])
	}
}

func addMissingSumWarning(name string, evaluate promql.FunctionCall) promql.FunctionCall {
	warning := fmt.Errorf("%s() is NaN because a histogram_over_time rule records no sum; record a sum_over_time or avg_over_time rule", name)
	return func(vectors []promql.Vector, matrix promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		output, warnings := evaluate(vectors, matrix, arguments, helper)
		if len(output) > 0 {
			warnings.Add(warning)
		}
		return output, warnings
	}
}

// recountInput sets Count to the total of the buckets in the last argument of evaluate. With a NaN sum, the engine takes
// a rounding difference between them for NaN observations, which no rule counts, and returns NaN or an annotation.
func recountInput(evaluate promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, matrix promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		input := vectors[len(vectors)-1]
		for index, point := range input {
			if point.H != nil {
				copied := *point.H
				copied.Count, input[index].H = 0, &copied
				for buckets := point.H.AllBucketIterator(); buckets.Next(); {
					copied.Count += buckets.At().Count
				}
			}
		}
		return evaluate(vectors, matrix, arguments, helper)
	}
}
