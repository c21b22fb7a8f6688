// Package fold evaluates the active rule versions over spans. Reduce and store share it.
package fold

import (
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// ProgramSource provides the rule versions of windows. ruleset.Cache implements it.
type ProgramSource interface {
	// FindProgram returns nil if they are unavailable.
	FindProgram(view *state.View, window int64) *match.Program
}

// compiledRules holds the long-lived evaluators of a program.
type compiledRules struct {
	program         *match.Program
	batchEvaluators []*match.BatchEvaluator // By index in the parts of AddBatches.
	spanEvaluator   *match.Evaluator
}

// Aggregator builds the residuals of one output at a time. It is not safe for concurrent use.
type Aggregator struct {
	// MaxBytes is the Size from which AddBatch evaluates no further row. It is unlimited at first. Size can exceed it by
	// the matches of one call of an evaluator.
	MaxBytes int

	cache           ProgramSource
	workers         platform.Workers
	table           *aggregate.ShardedTable
	evaluators      map[*match.Program]*compiledRules
	parts           []*partState // Reusable, by index in the parts of AddBatches.
	tuples          tupleState
	earlyEvaluators [earlyShareDivisor - 1]earlyEvaluator
	// bytesPerRow is the growth of table in the previous batch, in the window where that was highest.
	bytesPerRow int
	// nanosPerRow is the estimated cost of a row of the previous batch.
	nanosPerRow int

	view    *state.View              // Nil between Finish and Begin.
	windows map[int64]*compiledRules // Nil if the window's rule versions are unavailable.
	counts  state.WindowCounts
	// Consecutive spans mostly share a window.
	lastWindow int64
	lastRules  *compiledRules
	lastCounts *state.Counts
}

// NewAggregator returns an aggregator that takes its rule sets from cache.
func NewAggregator(cache ProgramSource) *Aggregator {
	return &Aggregator{
		cache: cache, table: aggregate.NewShardedTable(platform.Workers{}), evaluators: map[*match.Program]*compiledRules{},
		bytesPerRow: initialBytesPerRow, nanosPerRow: evaluatedRowNanos, MaxBytes: math.MaxInt,
	}
}

// Begin starts an output, and discards the residuals of one that was not finished.
func (aggregator *Aggregator) Begin(view *state.View) {
	aggregator.BeginParallel(view, platform.Workers{})
}

// BeginParallel is Begin for an output that workers build. It has a run of each partition and window end per worker.
func (aggregator *Aggregator) BeginParallel(view *state.View, workers platform.Workers) {
	if aggregator.view != nil || workers.Count != aggregator.workers.Count {
		aggregator.workers, aggregator.table, aggregator.parts = workers, aggregate.NewShardedTable(workers), nil
	}
	for _, compiled := range aggregator.evaluators {
		if count := max(workers.Count, 1); len(compiled.batchEvaluators) > count {
			compiled.batchEvaluators = slices.Clone(compiled.batchEvaluators[:count])
		}
	}
	if used := slices.Collect(maps.Values(aggregator.windows)); len(used) > 0 {
		maps.DeleteFunc(aggregator.evaluators, func(_ *match.Program, compiled *compiledRules) bool {
			return !slices.Contains(used, compiled)
		})
	}
	aggregator.tuples.reset()
	aggregator.view, aggregator.lastWindow = view, -1
	aggregator.windows, aggregator.counts = map[int64]*compiledRules{}, state.WindowCounts{}
}

// SelectWindow sets the window of the following spans, and reports whether its rule versions are available.
func (aggregator *Aggregator) SelectWindow(window int64) bool {
	if window != aggregator.lastWindow {
		aggregator.lastWindow, aggregator.lastRules = window, aggregator.findRules(window)
		aggregator.lastCounts = aggregator.counts.GetOrCreate(window)
	}
	return aggregator.lastRules != nil
}

// HasRules reports whether the rule versions of window are available. Once it has been called for a window, further
// calls for that window may be concurrent.
func (aggregator *Aggregator) HasRules(window int64) bool { return aggregator.findRules(window) != nil }

func (aggregator *Aggregator) findRules(window int64) *compiledRules {
	found, isKnown := aggregator.windows[window]
	if isKnown {
		return found
	}
	if program := aggregator.cache.FindProgram(aggregator.view, window); program != nil && aggregator.tuples.loadPlan(aggregator.view, window) {
		if aggregator.evaluators[program] == nil {
			created := &compiledRules{program: program, spanEvaluator: match.NewEvaluator(program)}
			created.spanEvaluator.MaxLabelBytes = aggregator.getMaxLabelBytes()
			aggregator.evaluators[program] = created
		}
		found = aggregator.evaluators[program]
	}
	aggregator.windows[window] = found
	return found
}

// Size returns the memory that the residuals and tuples occupy, in bytes.
func (aggregator *Aggregator) Size() int {
	return aggregator.table.Size() + aggregator.tuples.measureSize()
}

// IsFull reports whether Size has reached MaxBytes.
func (aggregator *Aggregator) IsFull() bool { return aggregator.Size() >= aggregator.MaxBytes }

// Finish returns an output with the residuals and counts of the spans added since Begin.
func (aggregator *Aggregator) Finish(partitionCount int) *task.OutputBuilder {
	output := task.NewOutputBuilder(partitionCount)
	for _, run := range aggregator.table.Flush(partitionCount) {
		item := task.Item{Time: run.WindowEnd, Data: run.Data}
		output.MergeItems[run.Partition] = append(output.MergeItems[run.Partition], item)
	}
	aggregator.flushTuples(output)
	output.Counts, aggregator.view = aggregator.counts, nil
	return output
}
