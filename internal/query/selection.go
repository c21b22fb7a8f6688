package query

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const maxTopCount = 10000

func validateSelection(query api.ResultQuery, versions map[rules.Version]*rules.Rule) error {
	switch {
	case query.Top < 0 || query.Top > maxTopCount:
		return fmt.Errorf("top is %d, expected 1 to %d", query.Top, maxTopCount)
	case query.Newest < 0 || query.Newest > maxTopCount:
		return fmt.Errorf("newest is %d, expected 1 to %d", query.Newest, maxTopCount)
	case query.Newest > 0 && (query.Rule == "" || query.Top > 0):
		return errors.New("newest needs a rule name, and cannot be combined with top")
	case query.Rule == "" && (query.Top > 0 || len(query.Group) > 0):
		return errors.New("group and top need a rule name")
	}
	for _, rule := range versions {
		if _, isApplicable := selectGroupsByField(rule, query.Group); isApplicable {
			return nil
		}
	}
	if len(versions) > 0 {
		return fmt.Errorf("rule %q is not grouped by %q", query.Rule, slices.Sorted(maps.Keys(query.Group)))
	}
	return nil
}

// selectGroupsByField also reports whether the rule is grouped by every field in labels.
func selectGroupsByField(rule *rules.Rule, labels map[string]string) (groups GroupSelection, isApplicable bool) {
	groups, unused := make(GroupSelection, len(rule.Query.GroupBy)), maps.Clone(labels)
	for index, item := range rule.Query.GroupBy {
		if expected, isSelected := labels[item.Key]; isSelected {
			groups[index] = LabelCondition{Matches: func(actual string) bool { return actual == expected }, Candidates: []string{expected}}
			delete(unused, item.Key)
		}
	}
	return groups, len(unused) == 0
}

// findRankedQuantile returns the index of the quantile nearest to target, and of the higher of two.
// If target is nil, it returns the last index.
func findRankedQuantile(quantiles []traceql.Quantile, target *float64) int {
	if target == nil || len(quantiles) == 0 {
		return len(quantiles) - 1
	}
	values := make([]float64, len(quantiles))
	for index, quantile := range quantiles {
		values[index], _ = quantile.Value.Float64()
	}
	return slices.Index(values, slices.MinFunc(values, func(left, right float64) int {
		return cmp.Or(cmp.Compare(math.Abs(left-*target), math.Abs(right-*target)), cmp.Compare(right, left))
	}))
}

type rankedRow struct {
	score           traceql.Number
	groupKey, value []byte
}

// topRows keeps the rows of one rule version with the highest scores in each window. A row's score
// is its value, its quantile at quantileIndex, or the count of a histogram. Ties go to the lower group key.
type topRows struct {
	rule          *rules.Rule
	count         int
	quantileIndex int
	// windows holds the rows by window end, best first.
	windows map[int64][]rankedRow
}

func (top *topRows) addRow(key merge.ResultKey, value []byte) error {
	result, err := aggregate.DecodeResult(top.rule, value)
	row := rankedRow{score: result.Value, groupKey: key.GroupKey}
	switch {
	case len(result.Quantiles) > 0:
		row.score = result.Quantiles[top.quantileIndex]
	case len(result.Buckets) > 0:
		row.score = traceql.Number{Int: int64(result.Count)}
	case math.IsNaN(row.score.Float):
		row.score.Float = math.Inf(-1)
	}
	rows := top.windows[key.WindowEnd]
	index, _ := slices.BinarySearchFunc(rows, row, func(left, right rankedRow) int {
		return cmp.Or(traceql.CompareNumbers(right.score, left.score), bytes.Compare(left.groupKey, right.groupKey))
	})
	if index < top.count {
		row.groupKey, row.value = bytes.Clone(key.GroupKey), bytes.Clone(value)
		top.windows[key.WindowEnd] = slices.Insert(rows[:min(len(rows), top.count-1)], index, row)
	}
	return err
}

func (top *topRows) visitRows(visit rowVisitor) error {
	for _, windowEnd := range slices.Sorted(maps.Keys(top.windows)) {
		for _, row := range top.windows[windowEnd] {
			if err := visit(merge.ResultKey{Version: top.rule.Version, WindowEnd: windowEnd, GroupKey: row.groupKey}, row.value); err != nil {
				return err
			}
		}
	}
	return nil
}
