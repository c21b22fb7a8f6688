package store

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A block that exceeds one sorted run is encoded twice. So that a backlog costs no more per span, one commit takes only
// the outputs that are expected to fit in a run, and a larger output takes several commits.
const (
	// targetRunBytes leaves a margin for an error of the estimate. A flush of a full partition has about 60 MB.
	targetRunBytes = traceblock.MaxRunBytes / 10 * 9
	// defaultExpansionRatio is the decoded size of typical kept spans, relative to their size in an output.
	defaultExpansionRatio = 4
	// minMeasuredBytes is the least decoded size of a block from which the ratio is measured.
	minMeasuredBytes = 1 << 20
)

// cursorBatch is a batch with the cursor that will replace the partition's.
type cursorBatch struct {
	*task.Batch
	Cursor state.StoreCursor
	// planned is nil unless the partition is hot.
	planned *plannedBuild
	// blockBytes is the size of the batch's trace block, or 0.
	blockBytes int
}

// offerMark is an earlier offer, which covered the outputs up to revision.
type offerMark struct {
	revision  meta.Revision
	watermark state.Watermark
	progress  state.Progress
}

// beginBatch returns nil if no commit is due.
func (partition *Partition) beginBatch(snapshot *state.Snapshot) (*cursorBatch, error) {
	cursor := snapshot.Cursors.Store[partition.Partition]
	outputs := slices.DeleteFunc(slices.Clone(snapshot.Outputs), func(output *state.Output) bool { return output.FromStore || cursor.HasConsumed(output) })
	offer := buildOffer(snapshot, &cursor, outputs)
	partition.recordOffer(snapshot.Revision, &cursor, offer)
	partition.MaxInputBytes = partition.selectInputBytes(&cursor, outputs)
	planned := partition.planBuilds(snapshot, &cursor, offer)
	if planned != nil {
		partition.MaxInputBytes = planned.inputBytes
		partition.SetInputs(planned.inputs)
	}
	offer.IsUrgent = offer.IsUrgent || cursor.PartialOutput != state.PartialOutput{}
	batch, err := partition.BeginBatch(snapshot, &cursor.ConsumerCursor, offer)
	if batch == nil {
		return nil, err
	}
	if len(batch.Outputs) < len(outputs) {
		partition.applyMarks(&cursor, outputs[len(batch.Outputs)].Revision)
	}
	return &cursorBatch{Batch: batch, Cursor: cursor, planned: planned}, err
}

// findMaxBlockBytes returns the size of the items that are expected to fit in a run.
func (partition *Partition) findMaxBlockBytes() int64 {
	return min(int64(targetRunBytes/cmp.Or(partition.expansionRatio, defaultExpansionRatio)), maxInputBytes)
}

// selectInputBytes returns the MaxInputBytes at which a batch ends with the last of outputs that is expected to fit in
// a run. Its first output with items is the only one if that is too large, or is partly stored.
func (partition *Partition) selectInputBytes(cursor *state.StoreCursor, outputs []*state.Output) int64 {
	maxBytes := partition.findMaxBlockBytes()
	var totalBytes int64
	for _, output := range outputs {
		size := partition.measureInput(output)
		if totalBytes > 0 && totalBytes+size > maxBytes {
			return totalBytes
		}
		if totalBytes += size; output.Revision == cursor.PartialOutput.Revision {
			return totalBytes
		}
	}
	return totalBytes + 1
}

// recordOffer remembers each new watermark, which a batch may then reach although later outputs remain.
func (partition *Partition) recordOffer(revision meta.Revision, cursor *state.StoreCursor, offer task.Offer) {
	marks := slices.DeleteFunc(partition.marks, func(mark offerMark) bool { return mark.watermark.Cut <= cursor.Cut })
	if len(marks) == 0 || offer.Watermark.Cut > marks[len(marks)-1].watermark.Cut {
		marks = append(marks, offerMark{revision: revision, watermark: offer.Watermark, progress: offer.Progress})
	}
	partition.marks = marks
}

// applyMarks advances cursor to the newest offer whose outputs all precede nextRevision.
func (partition *Partition) applyMarks(cursor *state.StoreCursor, nextRevision meta.Revision) {
	for _, mark := range partition.marks {
		if mark.revision >= nextRevision {
			return
		}
		if mark.watermark.Cut > cursor.Cut {
			cursor.Watermark = mark.watermark
		}
		if mark.progress.Cut > cursor.Responsive.Cut {
			cursor.Responsive = &mark.progress
		}
	}
}

// listKeptItems returns the items of kept spans that earlier commits have not stored.
func (batch *cursorBatch) listKeptItems() [][]byte {
	var storedBytes int
	if partial := batch.Cursor.PartialOutput; len(batch.Outputs) > 0 && batch.Outputs[0].Revision == partial.Revision {
		storedBytes = partial.StoredBytes
	}
	return listKeptItems(batch.Items, storedBytes)
}

// listKeptItems returns the items of kept spans among all, without their first storedBytes.
func listKeptItems(all []task.Item, storedBytes int) (items [][]byte) {
	for _, item := range all {
		if item.Time != 0 {
			continue
		}
		skippedBytes := min(storedBytes, len(item.Data))
		if storedBytes -= skippedBytes; skippedBytes < len(item.Data) {
			items = append(items, item.Data[skippedBytes:])
		}
	}
	return items
}

// findOnlyOutput returns the index of the only output with items for partition, or -1.
func (batch *cursorBatch) findOnlyOutput(partition int) int {
	hasItems := func(output *state.Output) bool {
		return output.MeasureStoreItems(partition) > 0
	}
	index := slices.IndexFunc(batch.Outputs, hasItems)
	if slices.ContainsFunc(batch.Outputs[index+1:], hasItems) {
		return -1
	}
	return index
}

// stopInOutput makes the batch end after addedBytes more of the kept spans of the output at index, which is the only one
// with items. Its deferred spans and rejections wait for its last batch. previous is the cursor that the batch replaces.
func (batch *cursorBatch) stopInOutput(previous *state.StoreCursor, index, addedBytes int) {
	cursor, output := &batch.Cursor, batch.Outputs[index]
	cursor.ReduceRevision, cursor.Watermark, cursor.Responsive = previous.ReduceRevision, previous.Watermark, new(previous.GetProgress())
	batch.Outputs, batch.Items = batch.Outputs[:index], nil
	for _, consumed := range batch.Outputs {
		cursor.Consume(consumed)
	}
	cursor.PartialOutput = state.PartialOutput{Revision: output.Revision, StoredBytes: addedBytes}
	if previous.PartialOutput.Revision == output.Revision {
		cursor.PartialOutput.StoredBytes += previous.PartialOutput.StoredBytes
	}
}

// countSplits returns the number of splits that precede all kept spans of partition in the batch.
func (batch *cursorBatch) countSplits(layout state.Layout, partition int) int {
	splitCount := layout.CountSplits()
	for _, output := range batch.Outputs {
		if output.MeasureStoreItems(partition) > 0 {
			splitCount = min(splitCount, max(slices.Index(layout, output.CountStorePartitions()), 0))
		}
	}
	return splitCount
}
