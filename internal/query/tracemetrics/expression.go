package tracemetrics

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Evaluate applies the rankings, comparisons and arithmetic of expression to results, which it overwrites.
func Evaluate(expression traceql.SeriesExpression, results map[*traceql.Aggregation][]Series, grid Grid) []Series {
	switch typed := expression.(type) {
	case *traceql.Aggregation:
		return results[typed]
	case traceql.SeriesConstant:
		return []Series{{Points: slices.Repeat([]Point{{Value: float64(typed)}}, grid.CountSteps())}}
	case traceql.Ranking:
		return selectRanked(Evaluate(typed.Operand, results, grid), typed, grid)
	case traceql.SeriesOperation:
		return combineSeries(typed.Operator, Evaluate(typed.Left, results, grid), Evaluate(typed.Right, results, grid))
	}
	return nil
}

func deleteEmptySeries(series []Series) []Series {
	return slices.DeleteFunc(series, func(target Series) bool {
		return !slices.ContainsFunc(target.Points, func(point Point) bool { return !point.IsAbsent() })
	})
}

// selectRanked ranks each step by itself. Of equal values, the earlier series is preferred.
func selectRanked(series []Series, ranking traceql.Ranking, grid Grid) []Series {
	var ranked []int
	for step := range grid.CountSteps() {
		ranked = ranked[:0]
		for index := range series {
			if !series[index].Points[step].IsAbsent() {
				ranked = append(ranked, index)
			}
		}
		slices.SortFunc(ranked, func(left, right int) int {
			order := cmp.Compare(series[right].Points[step].Value, series[left].Points[step].Value)
			if ranking.IsBottom {
				order = -order
			}
			return cmp.Or(order, left-right)
		})
		for _, index := range ranked[min(ranking.Count, len(ranked)):] {
			series[index].Points[step] = absentPoint
		}
	}
	return deleteEmptySeries(series)
}

func isUnlabeled(series []Series) bool {
	return len(series) == 1 && (len(series[0].Labels) == 0 || series[0].Labels[0].Key == NameLabel)
}

func formatLabelSet(labels []Label) string {
	return fmt.Sprintf("%#v", slices.SortedFunc(slices.Values(labels), compareLabels))
}

// combineSeries pairs the series with equal labels, or a single one without labels with each of the other side.
func combineSeries(operator traceql.Operator, left, right []Series) []Series {
	targets, others, isSwapped := left, right, isUnlabeled(left) && (!isUnlabeled(right) || len(left[0].Labels) == 0)
	if isSwapped = isSwapped && !operator.IsComparison(); isSwapped {
		targets, others = right, left
	}
	othersByLabels := map[string][]Point{}
	for _, other := range others {
		othersByLabels[formatLabelSet(other.Labels)] = other.Points
	}
	for _, target := range targets {
		operands := othersByLabels[formatLabelSet(target.Labels)]
		if isUnlabeled(others) {
			operands = others[0].Points
		}
		for step, point := range target.Points {
			switch {
			case operands == nil:
				target.Points[step] = absentPoint
			case isSwapped:
				target.Points[step] = combinePoints(operator, operands[step], point)
			default:
				target.Points[step] = combinePoints(operator, point, operands[step])
			}
		}
	}
	for index := 0; index < len(targets) && operator.IsArithmetic(); index++ { // An exemplar's value has another unit.
		for position := range targets[index].Exemplars {
			targets[index].Exemplars[position].Value = math.NaN()
		}
	}
	return deleteEmptySeries(targets)
}

// combinePoints gives no margin to the result of two estimates, which may be correlated.
func combinePoints(operator traceql.Operator, left, right Point) Point {
	if operator.IsComparison() {
		if !satisfiesComparison(operator, left.Value, right.Value) {
			return absentPoint
		}
		return left
	}
	result := Point{Value: computeArithmetic(operator, left.Value, right.Value), Margin: math.NaN()}
	if left.Margin != 0 && right.Margin != 0 || operator == traceql.OperatorDivide && !(right.Margin < math.Abs(right.Value)) {
		return result
	}
	lower, upper := computeArithmetic(operator, left.Value-left.Margin, right.Value-right.Margin), computeArithmetic(operator, left.Value+left.Margin, right.Value+right.Margin)
	result.Margin = max(math.Abs(lower-result.Value), math.Abs(upper-result.Value))
	return result
}

func satisfiesComparison(operator traceql.Operator, left, right float64) bool {
	switch operator {
	case traceql.OperatorEqual:
		return left == right
	case traceql.OperatorNotEqual:
		return left != right
	case traceql.OperatorLess:
		return left < right
	case traceql.OperatorLessOrEqual:
		return left <= right
	case traceql.OperatorGreater:
		return left > right
	default:
		return left >= right
	}
}

// computeArithmetic returns NaN for a division by zero.
func computeArithmetic(operator traceql.Operator, left, right float64) float64 {
	switch {
	case operator == traceql.OperatorAdd:
		return left + right
	case operator == traceql.OperatorSubtract:
		return left - right
	case operator == traceql.OperatorMultiply:
		return left * right
	case right == 0:
		return math.NaN()
	}
	return left / right
}
