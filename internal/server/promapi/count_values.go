package promapi

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"
)

const (
	// maxValueSeriesBytes limits the series that count_values creates in one query. The engine counts only their samples.
	maxValueSeriesBytes = 256 << 20
	// valueSeriesBytes estimates one such series in the engine, with a float as its value and no other label.
	valueSeriesBytes = 512
)

// valueSeries identifies a result series of count_values. A collision of hashes only omits a charge.
type valueSeries struct{ groupHash, valueHash uint64 }

// limitCountValues makes the aggregation at path fail before it exceeds maxValueSeriesBytes. With one step, it has no
// more series than its operand.
func (call *request) limitCountValues(aggregation *parser.AggregateExpr, path *nodePath) {
	if aggregation.Op != parser.COUNT_VALUES || path.findTimes().countTimes() <= 1 {
		return
	}
	names, known := slices.Sorted(slices.Values(aggregation.Grouping)), map[valueSeries]bool{}
	usedBytes, isWithout := &call.budget.valueSeriesBytes, aggregation.Without
	var group []byte
	aggregation.Expr = call.wrapInHook(aggregation.Expr, func(samples promql.Vector) error {
		for _, sample := range samples {
			if isWithout {
				group = sample.Metric.BytesWithoutLabels(group, names...)
			} else {
				group = sample.Metric.BytesWithLabels(group, names...)
			}
			series, histogramText := valueSeries{groupHash: xxh3.Hash(group), valueHash: math.Float64bits(sample.F)}, ""
			if sample.H != nil {
				histogramText = sample.H.String()
				series.valueHash = xxh3.HashString(histogramText)
			}
			if !known[series] {
				known[series] = true
				*usedBytes += valueSeriesBytes + len(group) + len(histogramText)
			}
		}
		if *usedBytes <= maxValueSeriesBytes {
			return nil
		}
		return newExecutionError(fmt.Errorf("the series of count_values need more than the limit of %d MiB; "+
			"round the values, use a longer step, or group by fewer labels", maxValueSeriesBytes>>20))
	})
}
