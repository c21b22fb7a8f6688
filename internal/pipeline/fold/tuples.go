package fold

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// TuplePlanSource provides what the rules across spans need of each window. ruleset.Cache implements it.
type TuplePlanSource interface {
	// FindTuplePlan returns a nil plan if they need nothing.
	FindTuplePlan(view *state.View, window, windowSeconds int64) (plan *neighborhood.Plan, isAvailable bool)
}

// tupleState holds the tuples of one output. A span gets its tuple exactly when it counts as evaluated, so the audit that
// lets a window seal also proves that merge has all its tuples.
type tupleState struct {
	source        TuplePlanSource
	windowSeconds int64
	plans         map[int64]*neighborhood.Plan // By window. None is nil.
	builders      []*neighborhood.Builder      // By index in the parts of AddBatches.
}

// EnableTuples makes the outputs hold the tuples of the evaluated spans. It returns the aggregator.
func (aggregator *Aggregator) EnableTuples(source TuplePlanSource, windowSeconds int64) *Aggregator {
	aggregator.tuples = tupleState{source: source, windowSeconds: windowSeconds, plans: map[int64]*neighborhood.Plan{}}
	return aggregator
}

func (tuples *tupleState) reset() {
	if len(tuples.plans) == 0 {
		tuples.builders = nil
	}
	clear(tuples.plans)
	for _, builder := range tuples.builders {
		builder.Reset()
	}
}

// loadPlan reports whether the plan of a fixed window is available.
func (tuples *tupleState) loadPlan(view *state.View, window int64) bool {
	if tuples.source == nil {
		return true
	}
	plan, isAvailable := tuples.source.FindTuplePlan(view, window, tuples.windowSeconds)
	if plan != nil {
		tuples.plans[window] = plan
	}
	return isAvailable
}

func (tuples *tupleState) measureSize() (size int) {
	for _, builder := range tuples.builders {
		size += builder.Size()
	}
	return size
}

// addTuples adds the tuples of the inputs of parts other than their overflows.
func (aggregator *Aggregator) addTuples(parts []*Part) error {
	tuples := &aggregator.tuples
	if len(tuples.plans) == 0 {
		return nil
	}
	for len(tuples.builders) < len(parts) {
		tuples.builders = append(tuples.builders, &neighborhood.Builder{})
	}
	failures := make([]error, len(parts))
	aggregator.workers.ForEach(len(parts), func(index int) { failures[index] = tuples.addPart(tuples.builders[index], parts[index]) })
	return errors.Join(failures...)
}

func (tuples *tupleState) addPart(builder *neighborhood.Builder, part *Part) error {
	compareRows := func(overflow Overflow, rowIndex uint32) int { return cmp.Compare(overflow.RowIndex, rowIndex) }
	rowsByWindow := map[int64][]neighborhood.Row{}
	for start, end := 0, 0; start < len(part.Inputs); start = end {
		window := part.Inputs[start].Window
		rows := rowsByWindow[window]
		for ; end < len(part.Inputs) && part.Inputs[end].Window == window; end++ {
			input := &part.Inputs[end]
			if _, isOverflow := slices.BinarySearchFunc(part.Overflows, input.RowIndex, compareRows); !isOverflow {
				rows = append(rows, neighborhood.Row{Index: input.RowIndex, IsTraceKept: input.IsTraceKept})
			}
		}
		rowsByWindow[window] = rows
	}
	for _, window := range slices.Sorted(maps.Keys(rowsByWindow)) {
		if plan := tuples.plans[window]; plan != nil {
			if err := builder.AddRows(plan, part.Batch, window, rowsByWindow[window]); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushTuples moves the tuples to the merge items of output.
func (aggregator *Aggregator) flushTuples(output *task.OutputBuilder) {
	builders := aggregator.tuples.builders
	if len(builders) == 0 {
		return
	}
	tables := make([][]neighborhood.Table, len(builders))
	aggregator.workers.ForEach(len(builders), func(index int) { tables[index] = builders[index].Finish(len(output.MergeItems)) })
	for _, table := range slices.Concat(tables...) {
		output.MergeItems[table.Partition] = append(output.MergeItems[table.Partition], task.Item{Time: -table.Window, Data: table.Data})
	}
}
