package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// buildOffer makes progress urgent while any span awaits its evaluation, because windows may wait for that to settle.
func buildOffer(snapshot *state.Snapshot, outputs []*state.Output) task.Offer {
	return task.Offer{
		Watermark: snapshot.FindReducedWatermark(), Outputs: outputs, OwnCollection: state.CollectionDeferred,
		Progress:         snapshot.FindEvaluatedCut().GetProgress(),
		IsProgressUrgent: snapshot.FindFirstDeferredWindow() != state.NoWindow,
	}
}

// collectDeferred returns, by window, the length-prefixed records of the spans that await
// evaluation: those of the batch, and those of earlier batches for which a window is now fixed.
func (partition *Partition) collectDeferred(batch *task.Batch, fixedBefore int64) (map[int64][]byte, error) {
	records := map[int64][]byte{}
	for _, item := range batch.Items {
		if item.Time != 0 {
			records[item.Time] = codec.AppendBytes(records[item.Time], item.Data)
		}
	}
	var objectCount, totalBytes int64
	batch.Cursor.FirstDeferredWindow = state.NoWindow
	for _, waiting := range batch.Own {
		if waiting.MinTime >= fixedBefore || objectCount == task.MaxDeletedObjects || totalBytes >= maxInputBytes {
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

// evaluateDeferred adds an output with the aggregates of the raw spans of fixed windows, and saves the others.
func (partition *Partition) evaluateDeferred(batch *task.Batch, view *state.View) error {
	records, err := partition.collectDeferred(batch, view.FixedBefore)
	if err != nil || len(records) == 0 {
		return err
	}
	if err := partition.rules.Load(view.Schedule.Activations); err != nil {
		return err
	}
	aggregator := fold.NewAggregator(partition.rules)
	aggregator.Begin(view)
	var waiting []task.Item
	for _, window := range slices.Sorted(maps.Keys(records)) {
		if !aggregator.SelectWindow(window) {
			batch.Cursor.FirstDeferredWindow = min(batch.Cursor.FirstDeferredWindow, window)
			waiting = append(waiting, task.Item{Time: window, Data: records[window]})
		} else if err := evaluateRecords(aggregator, window, records[window]); err != nil {
			return fmt.Errorf("window %d: %w", window, err)
		}
	}
	if len(waiting) < len(records) {
		output := aggregator.Finish(partition.Environment.Settings.PartitionCount)
		output.FromStore = true
		if err := batch.AddOutput(output); err != nil {
			return err
		}
	}
	return batch.AddSections(state.CollectionDeferred.SelectPartition(partition.Partition), waiting)
}

func evaluateRecords(aggregator *fold.Aggregator, window int64, records []byte) error {
	var reader digest.RecordReader
	spans := digest.NewSpans()
	for decoder := codec.NewDecoder(records); decoder.HasMore(); spans.Reset() {
		if err := reader.ReadDeferredSpans(decoder.ReadBytes(), window, spans); err != nil {
			return err
		}
		inputs := make([]fold.Input, len(spans.Admissions))
		for index, admission := range spans.Admissions {
			isTraceKept := admission.Flags&digest.FlagTraceKept != 0
			inputs[index] = fold.Input{RowIndex: uint32(index), IsTraceKept: isTraceKept, Window: window}
		}
		if _, err := aggregator.AddBatch(spans.Batch, inputs, false); err != nil {
			return err
		}
	}
	return nil
}
