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
		promql.FunctionCalls[name] = clearInputSums(promql.FunctionCalls[name])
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

// clearInputSums sets Sum to 0 in the last argument of evaluate. The engine takes a NaN sum for NaN observations, which
// no rule counts. It then returns NaN or an annotation wherever rounding leaves the total of the buckets below Count.
func clearInputSums(evaluate promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, matrix promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		input := vectors[len(vectors)-1]
		for index, point := range input {
			if point.H != nil {
				copied := *point.H
				copied.Sum, input[index].H = 0, &copied
			}
		}
		return evaluate(vectors, matrix, arguments, helper)
	}
}
