// Package fold evaluates the active rule versions over spans. Reduce and store share it.
package fold

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

type windowRules struct {
	program   *match.Program // Nil if the window's rule versions are unavailable.
	evaluator *match.Evaluator
}

// Aggregator builds the residuals of one output at a time. It is not safe for concurrent use.
type Aggregator struct {
	cache      *ruleset.Cache
	table      *aggregate.Table
	evaluators map[*match.Program]*match.Evaluator

	view    *state.View // Nil between Finish and Begin.
	windows map[int64]windowRules
	counts  state.WindowCounts
	// Consecutive spans mostly share a window.
	lastWindow int64
	lastRules  windowRules
	lastCounts *state.Counts
}

// NewAggregator returns an aggregator that takes its rule sets from cache.
func NewAggregator(cache *ruleset.Cache) *Aggregator {
	return &Aggregator{cache: cache, table: aggregate.NewTable(), evaluators: map[*match.Program]*match.Evaluator{}}
}

// Begin starts an output, and discards the residuals of one that was not finished.
func (aggregator *Aggregator) Begin(view *state.View) {
	if aggregator.view != nil {
		aggregator.table = aggregate.NewTable()
	}
	if used := slices.Collect(maps.Values(aggregator.windows)); len(used) > 0 {
		maps.DeleteFunc(aggregator.evaluators, func(program *match.Program, evaluator *match.Evaluator) bool {
			return !slices.Contains(used, windowRules{program: program, evaluator: evaluator})
		})
	}
	aggregator.view, aggregator.windows, aggregator.counts, aggregator.lastWindow = view, map[int64]windowRules{}, state.WindowCounts{}, -1
}

// SelectWindow sets the window of the following spans, and reports whether its rule versions are available.
func (aggregator *Aggregator) SelectWindow(window int64) bool {
	if window != aggregator.lastWindow {
		aggregator.lastWindow, aggregator.lastRules, aggregator.lastCounts = window, aggregator.findRules(window), aggregator.counts.GetOrCreate(window)
	}
	return aggregator.lastRules.program != nil
}

func (aggregator *Aggregator) findRules(window int64) windowRules {
	found, isKnown := aggregator.windows[window]
	if isKnown {
		return found
	}
	if found.program = aggregator.cache.FindProgram(aggregator.view, window); found.program != nil {
		if aggregator.evaluators[found.program] == nil {
			aggregator.evaluators[found.program] = match.NewEvaluator(found.program)
		}
		found.evaluator = aggregator.evaluators[found.program]
	}
	aggregator.windows[window] = found
	return found
}

// Input selects one row for evaluation.
type Input struct {
	RowIndex uint32
	// IsStored is true for a span that is also stored raw.
	IsStored bool
	// IsTraceKept lets the span be an exemplar. Other stored spans expire after the shorter span retention.
	IsTraceKept bool
	// Window is one for which SelectWindow has reported true.
	Window int64
}

// Overflow is a row that has updated no residual, because it would have exceeded the cardinality budget of Rule.
type Overflow struct {
	RowIndex uint32
	Rule     *rules.Rule
}

// AddBatch updates, for each input, the residual of every rule version of its window, or none of them.
// It retains nothing of batch.
func (aggregator *Aggregator) AddBatch(batch *spanbatch.Batch, inputs []Input, enforceBudgets bool) ([]Overflow, error) {
	var overflows []Overflow
	var reader spanbatch.SpanReader
	for _, input := range inputs {
		span, err := reader.ReadSpan(batch, &batch.Rows[input.RowIndex])
		if err != nil {
			return nil, err
		}
		aggregator.SelectWindow(input.Window)
		options := aggregate.FoldOptions{EnforceBudgets: enforceBudgets}
		if input.IsTraceKept {
			options.Exemplar, options.ExemplarIsError = &span.TraceID, span.StatusCode == otlp.StatusCodeError
		}
		matches := aggregator.lastRules.evaluator.Evaluate(span)
		if exceeded := aggregator.table.Fold(aggregator.lastRules.program, input.Window, matches, options); exceeded != nil {
			overflows = append(overflows, Overflow{RowIndex: input.RowIndex, Rule: exceeded})
			continue
		}
		aggregator.lastCounts.Evaluated++
		if !input.IsStored {
			aggregator.lastCounts.Folded++
		}
	}
	return overflows, nil
}

// Size returns the memory that the residuals occupy, in bytes.
func (aggregator *Aggregator) Size() int { return aggregator.table.Size() }

// Finish returns an output with the residuals and counts of the spans added since Begin.
func (aggregator *Aggregator) Finish(partitionCount int) *task.OutputBuilder {
	output := task.NewOutputBuilder(partitionCount)
	for _, run := range aggregator.table.Flush(partitionCount) {
		output.MergeItems[run.Partition] = append(output.MergeItems[run.Partition], task.Item{Time: run.WindowEnd, Data: run.Data})
	}
	output.Counts, aggregator.view = aggregator.counts, nil
	return output
}
