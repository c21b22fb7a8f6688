package promapi

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/promview"
)

// In sum by (service) (rate(calls_total[5m])), the scan can already add up the groups of each service, window by window.
// The function and the engine then see one series per service, and the engine's sum has nothing left to add. That gives
// the same result if the function is linear, and a sum has a value exactly when one of its terms does. The values must be
// counts, whose sums are exact in any order.

// grouping is the by or without clause of a sum.
type grouping struct {
	names     []string
	isWithout bool
}

// findEnclosingSum returns the sum that the selector's scan can compute, or nil.
func (selected plannedSelector) findEnclosingSum() *parser.AggregateExpr {
	// Without their other labels, the series of two metrics could collide in a function that drops the name.
	if len(selected.families) != 1 || selected.node.Anchored || selected.node.Smoothed {
		return nil
	}
	for _, metric := range selected.families[0].metrics {
		if !metric.CountsSpans() && metric.SeriesLabels[0].Name != promview.BucketLabel {
			return nil
		}
	}
	operand := selected.path
	switch function := selected.function; {
	case selected.rangeMillis == 0 && !selected.families[0].view.IsCounter:
	case function != nil && (isCounterFunction(selected.call.Func.Name) || selected.call.Func.Name == "sum_over_time"):
		operand = operand.parent.parent
	default:
		return nil
	}
	for parent := operand.parent; ; parent = parent.parent {
		switch node := parent.node.(type) {
		case *parser.ParenExpr:
			continue
		case *parser.AggregateExpr:
			if node.Op == parser.SUM && !slices.Contains(node.Grouping, model.MetricNameLabel) {
				return node
			}
		}
		return nil
	}
}

// appendProjectedKey appends groupKey with an empty label for each field that the sum drops.
func (clause *grouping) appendProjectedKey(buffer []byte, metric *promview.Metric, groupKey []byte) []byte {
	decoder := codec.NewDecoder(groupKey)
	for _, name := range metric.GroupLabelNames {
		label := decoder.ReadBytes()
		if slices.Contains(clause.names, name) == clause.isWithout {
			label = nil
		}
		buffer = codec.AppendBytes(buffer, label)
	}
	return buffer
}

// windowSums adds up the samples that a series has in one window.
type windowSums[Data any] struct {
	sums []windowSum[Data]
	// indexes is nil while the samples have arrived in time order, as cached ones do.
	indexes map[windowSumKey[Data]]int
}

type windowSum[Data any] struct {
	series *labeled[Data]
	sample
}

type windowSumKey[Data any] struct {
	series    *labeled[Data]
	windowEnd int64
}

func (table *windowSums[Data]) addSample(series *labeled[Data], next sample) {
	index := series.lastSumIndex
	if index >= len(table.sums) || table.sums[index].series != series || table.sums[index].windowEnd != next.windowEnd {
		index = table.getOrAddSum(series, next)
		series.lastSumIndex = index
	}
	table.sums[index].float += next.float
}

func (table *windowSums[Data]) getOrAddSum(series *labeled[Data], next sample) (index int) {
	if count := len(table.sums); table.indexes == nil && count > 0 && next.windowEnd < table.sums[count-1].windowEnd {
		table.indexes = make(map[windowSumKey[Data]]int, count)
		for index, sum := range table.sums {
			table.indexes[windowSumKey[Data]{series: sum.series, windowEnd: sum.windowEnd}] = index
		}
	}
	if table.indexes != nil {
		key := windowSumKey[Data]{series: series, windowEnd: next.windowEnd}
		if index, exists := table.indexes[key]; exists {
			return index
		}
		table.indexes[key] = len(table.sums)
	}
	table.sums = append(table.sums, windowSum[Data]{series: series, sample: sample{windowEnd: next.windowEnd, segment: next.segment}})
	return len(table.sums) - 1
}
