package export

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// unmergedBlockCount is the number of blocks after the cursor that are not merged. If forwarding
// reached the inputs of a running merge, it would send their spans again with the merged block.
const unmergedBlockCount = 32

// DeleteUnusedCursors ends the exports for which no worker has a destination.
func DeleteUnusedCursors(environment *state.Environment, snapshot *state.Snapshot) error {
	for _, kind := range state.ExportKinds {
		for index, cursor := range snapshot.Cursors.Exports[kind] {
			if cursor.Revision == 0 || kind == state.KindWriteCounters || snapshot.IsExportEnabled(kind) {
				continue
			}
			if _, err := task.Begin(environment, nil, kind.FormatName(index), cursor.Revision).Commit(nil); err != nil {
				return err
			}
		}
	}
	return deleteEndedCounters(environment, snapshot)
}

// SplitMergeable returns two subsequences of the objects of one partition of collection. Compaction may merge within each.
// Remote write finds a window in any results object, so only trace blocks count as unsent.
func SplitMergeable(snapshot *state.Snapshot, collection state.Collection, partition int, objects []*state.Object) (sent, unsent []*state.Object) {
	if collection != state.CollectionBlocks {
		return objects, nil
	}
	var sequences []int64
	for _, block := range objects {
		if isBlockUnsent(snapshot, partition, block) {
			unsent, sequences = append(unsent, block), append(sequences, FindSequence(block))
		} else {
			sent = append(sent, block)
		}
	}
	if len(unsent) <= unmergedBlockCount {
		return sent, nil
	}
	slices.Sort(sequences)
	return sent, slices.DeleteFunc(unsent, func(block *state.Object) bool { return FindSequence(block) < sequences[unmergedBlockCount] })
}

// ComputeExpiry returns the partition's Expiry after a commit that removes objects of collection.
// replacement describes the object that the commit adds, and is zero for a deletion.
func ComputeExpiry(snapshot *state.Snapshot, collection state.Collection, partition int, removed []*state.Object, replacement state.Contents) state.Expiry {
	expiry := snapshot.Cursors.Compact[partition].Expiry
	var unsentSpanCount int64
	for _, stored := range removed {
		switch {
		case collection == state.CollectionResults && replacement.MaxTime == 0:
			expiry.LastWindowEnd = max(expiry.LastWindowEnd, stored.MaxTime)
		case collection == state.CollectionBlocks && isBlockUnsent(snapshot, partition, stored):
			unsentSpanCount += stored.SpanCount
		}
	}
	expiry.UnsentSpans.AddCount(unsentSpanCount-replacement.SpanCount, snapshot.Coordinator.ClusterTime)
	return expiry
}
