package join

import (
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// The windows of one pass share these limits. Spans are already folded when they are joined, so no budget can defer them:
// residuals above maxResidualBytes are written to objects instead.
const (
	maxBatchSpanCount = 48 << 10
	maxBatchBytes     = 32 << 20
	maxResidualBytes  = 64 << 20
)

// fixedProgram is a fold.ProgramSource with the same rules for all windows.
type fixedProgram struct{ program *match.Program }

func (source fixedProgram) FindProgram(*state.View, int64) *match.Program { return source.program }

// windowWriter builds the objects of one window in state.CollectionJoined.
type windowWriter struct {
	window     int64
	aggregator *fold.Aggregator
	output     *neighborhood.Output
	inputs     []fold.Input
	data       []byte
	contents   state.Contents
}

// windowWriters evaluates the joined spans of consecutive windows.
type windowWriters struct {
	attempt    *task.Attempt
	settings   state.Settings
	collection state.Collection
	writers    []*windowWriter
}

func newWindowWriters(attempt *task.Attempt, plan *neighborhood.Plan, settings state.Settings, partition int, windows []int64) *windowWriters {
	set := &windowWriters{attempt: attempt, settings: settings, collection: state.CollectionJoined.SelectPartition(partition)}
	for _, window := range windows {
		writer := &windowWriter{window: window, aggregator: fold.NewAggregator(fixedProgram{plan.Program}), output: plan.NewOutput()}
		writer.aggregator.Begin(&state.View{})
		set.writers = append(set.writers, writer)
	}
	return set
}

// buildRequest returns a request without inputs that selects the windows.
func (set *windowWriters) buildRequest() neighborhood.Request {
	var selected *windowWriter
	first, windowSeconds := set.writers[0].window, set.settings.WindowSeconds()
	return neighborhood.Request{
		Start: first, End: first + int64(len(set.writers))*windowSeconds, WindowSeconds: windowSeconds,
		SelectOutput: func(window int64) *neighborhood.Output {
			selected = set.writers[(window-first)/windowSeconds]
			return selected.output
		},
		Visit: func(_ int64, isTraceKept bool) error { return set.addRow(selected, isTraceKept) },
	}
}

func (set *windowWriters) addRow(writer *windowWriter, isTraceKept bool) error {
	shareCount := len(set.writers)
	writer.inputs = append(writer.inputs, fold.Input{RowIndex: uint32(len(writer.inputs)), IsTraceKept: isTraceKept, Window: writer.window})
	if len(writer.inputs) < min(maxBatchSpanCount, writer.aggregator.EstimateMaxRowCount()) && writer.output.Batch.Size()*shareCount < maxBatchBytes {
		return nil
	}
	if err := set.foldBatch(writer); err != nil || writer.aggregator.Size()*shareCount < maxResidualBytes {
		return err
	}
	if set.flushResiduals(writer); len(writer.data) < maxObjectBytes {
		return nil
	}
	return set.addObject(writer)
}

func (set *windowWriters) foldBatch(writer *windowWriter) error {
	if len(writer.inputs) == 0 {
		return nil
	}
	writer.aggregator.SelectWindow(writer.window)
	overflows, err := writer.aggregator.AddBatch(writer.output.Batch, writer.inputs, false)
	for index := 0; err == nil && index < len(overflows); index++ { // The aggregator has no MaxBytes, so each is large.
		if _, err = writer.aggregator.AddLargeSpan(writer.output.Batch, writer.inputs[overflows[index].RowIndex], 0); writer.aggregator.Size() >= maxResidualBytes {
			set.flushResiduals(writer)
		}
	}
	writer.inputs = writer.inputs[:0]
	writer.output.Reset()
	return err
}

// flushResiduals moves the residuals to data, with one section for each partition of groups and rule window.
func (set *windowWriters) flushResiduals(writer *windowWriter) {
	for partition, items := range writer.aggregator.Finish(set.settings.CountMergePartitions()).MergeItems {
		for _, item := range items {
			writer.contents.IncludeTime(item.Time)
			writer.contents.Sections = append(writer.contents.Sections, state.Section{
				Time: item.Time, Offset: int64(len(writer.data)), Size: int64(len(item.Data)), Partition: partition,
			})
			writer.data = append(writer.data, item.Data...)
		}
	}
	writer.aggregator.Begin(&state.View{})
}

func (set *windowWriters) addObject(writer *windowWriter) (err error) {
	if len(writer.data) > 0 {
		writer.contents.FirstWindow = writer.window
		_, err = set.attempt.AddObject(set.collection, writer.data, writer.contents)
	}
	writer.data, writer.contents = nil, state.Contents{}
	return err
}

func (set *windowWriters) finish() error {
	for _, writer := range set.writers {
		if err := set.foldBatch(writer); err != nil {
			return err
		}
		set.flushResiduals(writer)
		if err := set.addObject(writer); err != nil {
			return err
		}
	}
	return nil
}
