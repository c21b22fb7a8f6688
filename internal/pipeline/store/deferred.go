package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// buildOffer makes progress urgent while any span awaits its evaluation, because windows may wait for that to settle.
func buildOffer(snapshot *state.Snapshot, cursor *state.StoreCursor, outputs []*state.Output) task.Offer {
	return task.Offer{
		Watermark: snapshot.FindReducedWatermarkAfter(cursor.Cut), Outputs: outputs, OwnCollection: state.CollectionDeferred,
		Progress:         snapshot.FindEvaluatedCutAfter(cursor.GetProgress().Cut).GetProgress(),
		IsProgressUrgent: snapshot.FindFirstDeferredWindow() != state.NoWindow,
		IsUrgent:         cursor.FirstDeferredWindow < snapshot.Coordinator.FixedBefore,
	}
}

// deferredRecords holds, by their first window, the length-prefixed records of spans that await evaluation.
type deferredRecords map[int64][]byte

func collectNewRecords(batch *cursorBatch) deferredRecords {
	records := deferredRecords{}
	for _, item := range batch.Items {
		if item.Time != 0 {
			records[item.Time] = codec.AppendBytes(records[item.Time], item.Data)
		}
	}
	return records
}

// collectDeferred removes and returns the oldest records of earlier batches for which a window is now fixed.
func (partition *Partition) collectDeferred(batch *cursorBatch, fixedBefore int64) (deferredRecords, error) {
	records := deferredRecords{}
	var objectCount, totalBytes int64
	batch.Cursor.FirstDeferredWindow = state.NoWindow
	compareWindows := func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) }
	for _, waiting := range slices.SortedStableFunc(slices.Values(batch.Own), compareWindows) {
		isFull := objectCount == task.MaxDeletedObjects || objectCount > 0 && totalBytes+waiting.Size > maxRewrittenBytes
		if waiting.MinTime >= fixedBefore || isFull {
			batch.Cursor.FirstDeferredWindow = min(batch.Cursor.FirstDeferredWindow, waiting.MinTime)
			continue
		}
		data, err := partition.Objects.Read(waiting, 0, waiting.Size)
		if err != nil {
			return nil, err
		}
		for _, section := range waiting.Sections {
			records[section.Time] = append(records[section.Time], data[section.Offset:][:section.Size]...)
		}
		batch.DeleteObject(waiting.Name)
		objectCount, totalBytes = objectCount+1, totalBytes+waiting.Size
	}
	return records, nil
}

// evaluateDeferred adds an output with the aggregates of the raw spans of fixed windows, up to maxResidualBytes, and
// saves the other spans for later commits.
func (partition *Partition) evaluateDeferred(batch *cursorBatch, view *state.View) error {
	newRecords := collectNewRecords(batch)
	savedRecords, err := partition.collectDeferred(batch, view.FixedBefore)
	if err != nil || len(savedRecords)+len(newRecords) == 0 {
		return err
	}
	if err := partition.rules.Load(view.Schedule.Activations); err != nil {
		return err
	}
	evaluation := &deferredEvaluation{
		aggregator: fold.NewAggregator(partition.rules), spans: digest.NewSpans(),
		windowSeconds: partition.Environment.Settings.WindowSeconds(),
	}
	evaluation.aggregator.EnableTuples(partition.rules, evaluation.windowSeconds)
	evaluation.aggregator.MaxBytes = maxResidualBytes
	evaluation.aggregator.Begin(view)
	// The two remainders stay in separate objects, or else one object would grow for as long as a backlog lasts.
	for _, records := range []deferredRecords{savedRecords, newRecords} {
		remainder, err := evaluation.evaluateRecords(records)
		if err != nil {
			return err
		}
		for _, item := range remainder {
			batch.Cursor.FirstDeferredWindow = min(batch.Cursor.FirstDeferredWindow, item.Time)
		}
		if err := batch.AddSections(state.CollectionDeferred.SelectPartition(partition.Partition), remainder); err != nil {
			return err
		}
	}
	if !evaluation.hasEvaluatedSpans {
		return nil
	}
	output := evaluation.aggregator.Finish(partition.Environment.Settings.CountMergePartitions())
	output.FromStore = true
	return batch.AddOutput(output)
}

// deferredEvaluation builds the output of one commit.
type deferredEvaluation struct {
	aggregator        *fold.Aggregator
	hasEvaluatedSpans bool
	windowSeconds     int64
	reader            digest.RecordReader
	writer            digest.RecordWriter
	spans             *digest.Spans
}

// evaluateRecords returns the records of the spans that lack their rules, or do not fit in the output.
func (evaluation *deferredEvaluation) evaluateRecords(records deferredRecords) (items []task.Item, _ error) {
	remainder := deferredRecords{}
	for _, window := range slices.Sorted(maps.Keys(records)) {
		decoder := codec.NewDecoder(records[window])
		for decoder.HasMore() && !evaluation.aggregator.IsFull() && evaluation.aggregator.SelectWindow(window) {
			if err := evaluation.evaluateRecord(window, decoder.ReadBytes(), remainder); err != nil {
				return nil, fmt.Errorf("window %d: %w", window, err)
			}
		}
		if decoder.HasMore() {
			remainder[window] = append(remainder[window], decoder.ReadRemaining()...)
		}
	}
	for _, window := range slices.Sorted(maps.Keys(remainder)) {
		items = append(items, task.Item{Time: window, Data: remainder[window]})
	}
	return items, nil
}

// evaluateRecord adds the spans that it does not evaluate to remainder.
func (evaluation *deferredEvaluation) evaluateRecord(firstWindow int64, record []byte, remainder deferredRecords) error {
	spans := evaluation.spans
	defer spans.Reset()
	if err := evaluation.reader.ReadDeferredSpans(record, firstWindow, spans); err != nil {
		return err
	}
	evaluation.hasEvaluatedSpans = true
	if _, firstVersion, isContinuation := digest.SplitContinuation(record); isContinuation {
		if len(spans.Admissions) != 1 || spans.Admissions[0].Window != firstWindow {
			return fmt.Errorf("a continuation has %d spans, expected one of its window", len(spans.Admissions))
		}
		return evaluation.evaluateLargeSpan(0, rules.Version(firstVersion), remainder)
	}
	inputs := make([]fold.Input, 0, len(spans.Admissions))
	var remainingRows []uint32
	for index, admission := range spans.Admissions {
		if evaluation.aggregator.SelectWindow(admission.Window) {
			inputs = append(inputs, evaluation.buildInput(uint32(index)))
		} else {
			remainingRows = append(remainingRows, uint32(index))
		}
	}
	overflows, err := evaluation.aggregator.AddBatch(spans.Batch, inputs, false)
	for _, overflow := range overflows {
		if !overflow.IsLarge || evaluation.aggregator.IsFull() {
			remainingRows = append(remainingRows, overflow.RowIndex)
		} else if err := evaluation.evaluateLargeSpan(overflow.RowIndex, 0, remainder); err != nil {
			return err
		}
	}
	if len(remainingRows) > 0 {
		window := spans.FindFirstWindow(remainingRows)
		remaining := evaluation.writer.AppendRecord(nil, spans, remainingRows, evaluation.windowSeconds)
		remainder[window] = codec.AppendBytes(remainder[window], remaining)
	}
	return err
}

func (evaluation *deferredEvaluation) buildInput(rowIndex uint32) fold.Input {
	admission := evaluation.spans.Admissions[rowIndex]
	return fold.Input{RowIndex: rowIndex, IsTraceKept: admission.Flags&digest.FlagTraceKept != 0, Window: admission.Window}
}

// evaluateLargeSpan adds a continuation to remainder, unless all rule versions from firstVersion fit in the output.
func (evaluation *deferredEvaluation) evaluateLargeSpan(
	rowIndex uint32, firstVersion rules.Version, remainder deferredRecords,
) error {
	input := evaluation.buildInput(rowIndex)
	cursor, err := evaluation.aggregator.AddLargeSpan(evaluation.spans.Batch, input, firstVersion)
	if err != nil || cursor.IsComplete {
		return err
	}
	record := digest.AppendContinuationHeader(nil, uint64(cursor.NextVersion))
	record = evaluation.writer.AppendRecord(record, evaluation.spans, []uint32{rowIndex}, evaluation.windowSeconds)
	remainder[input.Window] = codec.AppendBytes(remainder[input.Window], record)
	return nil
}
