package fold

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// maxSpanLabelBytes bounds the label texts of one span that are in memory at once. All its rules may have 400 MB.
const maxSpanLabelBytes = 8 << 20

func (aggregator *Aggregator) getMaxLabelBytes() int {
	return min(aggregator.MaxBytes, maxSpanLabelBytes)
}

// RuleCursor is the progress of AddLargeSpan. It does not depend on the order of a program's rules, and stays valid if
// a version is abandoned.
type RuleCursor struct {
	// NextVersion is the lowest rule version that may remain.
	NextVersion rules.Version
	IsComplete  bool
}

// AddLargeSpan folds an input for which AddBatch has reported Overflow.IsLarge. It evaluates the rule versions from
// firstVersion in ascending order, without budgets, until the aggregator is full. The span counts as evaluated only with
// the last of them, so its window cannot seal earlier.
func (aggregator *Aggregator) AddLargeSpan(
	batch *spanbatch.Batch, input Input, firstVersion rules.Version,
) (RuleCursor, error) {
	span, err := new(spanbatch.SpanReader).ReadSpan(batch, &batch.Rows[input.RowIndex])
	if err != nil {
		return RuleCursor{}, err
	}
	var options aggregate.FoldOptions
	if input.IsTraceKept {
		options.Exemplar, options.ExemplarIsError = &span.TraceID, span.StatusCode == otlp.StatusCodeError
	}
	aggregator.SelectWindow(input.Window)
	remaining := slices.DeleteFunc(slices.Clone(aggregator.lastRules.program.Rules()), func(rule *rules.Rule) bool {
		return rule.Version < firstVersion
	})
	slices.SortFunc(remaining, func(left, right *rules.Rule) int { return cmp.Compare(left.Version, right.Version) })
	for len(remaining) > 0 {
		if aggregator.IsFull() {
			return RuleCursor{NextVersion: remaining[0].Version}, nil
		}
		ruleCount := 0
		for labelBytes := 0; ruleCount < len(remaining) && labelBytes < aggregator.getMaxLabelBytes(); ruleCount++ {
			labelBytes += (len(remaining[ruleCount].Query.GroupBy) + 1) * match.MaxLabelBytes
		}
		program := match.Compile(remaining[:ruleCount])
		aggregator.table.Fold(program, input.Window, match.NewEvaluator(program).Evaluate(span), options)
		remaining = remaining[ruleCount:]
	}
	aggregator.lastCounts.Evaluated++
	return RuleCursor{IsComplete: true}, aggregator.addTuples([]*Part{{Batch: batch, Inputs: []Input{input}}})
}
