package compact

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxKeepDistanceSeconds bounds the time between the storage of a single span and of an adopted span that retains it.
// Without a bound, each expiry would read all blocks of the loss.
const maxKeepDistanceSeconds = 3600

// awaitsAdoptedKeeps reports whether single spans must not expire yet, because an unlisted block may keep their trace.
// The adoption may itself wait for the disk space that their expiry frees.
func awaitsAdoptedKeeps(snapshot *state.Snapshot, partition int) bool {
	isAdopting := func(relative int) bool {
		return snapshot.Cursors.Compact[relative].AdoptionRevision != 0 || snapshot.AwaitsSalvage(relative)
	}
	return slices.ContainsFunc(snapshot.Settings.GetLayout().ListRelatives(partition), isAdopting) && !hasNearlyFullDisk(snapshot)
}

// findForgottenKeeps returns a predicate for those traces with a single span in expired that a stored span in the
// windows of a LossOfMetadata keeps. Decide has no summary of an adopted span. After a read error the predicate is true
// for every trace, so that expiry neither waits for the bucket nor deletes a span of a kept trace.
func (partition *Partition) findForgottenKeeps(
	snapshot *state.Snapshot, expired *state.Object, table *sortedtable.Reader,
) func(otlp.TraceID) bool {
	isKept, err := partition.readForgottenKeeps(snapshot, expired, table)
	if err != nil {
		partition.environment.Logger.Warn("retaining single spans whose traces may be kept", "object", expired.Name, "error", err)
	}
	return func(id otlp.TraceID) bool { return err != nil || isKept[id] }
}

func (partition *Partition) readForgottenKeeps(
	snapshot *state.Snapshot, expired *state.Object, table *sortedtable.Reader,
) (map[otlp.TraceID]bool, error) {
	blocks, err := partition.listBlocksOfLostWindows(snapshot, expired)
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	spans, err := readSpanKeys(table)
	if err != nil {
		return nil, err
	}
	spans = slices.DeleteFunc(spans, func(span spanKey) bool { return span.reason.KeepsTrace() })
	spans = slices.CompactFunc(spans, func(left, right spanKey) bool { return left.traceID == right.traceID })
	isKept := map[otlp.TraceID]bool{}
	for _, block := range blocks {
		if err := partition.markKeptTraces(block, spans, isKept); err != nil {
			return nil, fmt.Errorf("read object %s: %w", block.Name, err)
		}
	}
	return isKept, nil
}

// listBlocksOfLostWindows returns the blocks within maxKeepDistanceSeconds of expired that may have adopted spans.
func (partition *Partition) listBlocksOfLostWindows(snapshot *state.Snapshot, expired *state.Object) ([]*state.Object, error) {
	losses := slices.DeleteFunc(slices.Clone(snapshot.Losses), func(loss *state.Loss) bool {
		return loss.Cause != state.LossOfMetadata || expired.FirstWindow > loss.End
	})
	if len(losses) == 0 {
		return nil, nil
	}
	start, end := max(expired.MinTime-maxKeepDistanceSeconds, 0), expired.MaxTime+maxKeepDistanceSeconds
	relatives := snapshot.Settings.GetLayout().ListRelatives(partition.index)
	catalog, err := partition.environment.NewReader().Read(state.CollectionBlocks.SelectPartitionTimes(relatives, start, end)...)
	if err != nil {
		return nil, err
	}
	return selectBlocks(catalog.Objects, func(block *state.Object) bool {
		return block.MinTime <= end && start <= block.MaxTime && slices.ContainsFunc(losses, func(loss *state.Loss) bool {
			return mayHaveWindows(block, traceblock.WindowBounds{First: loss.Start, Last: loss.End - 1})
		})
	}), nil
}

// markKeptTraces sets isKept for the trace of each of spans, which are in trace ID order, that a span in block keeps.
func (partition *Partition) markKeptTraces(block *state.Object, spans []spanKey, isKept map[otlp.TraceID]bool) error {
	table, err := partition.objects.OpenTableForLookup(block, block.SelectWhole())
	if err != nil {
		return err
	}
	finder := traceblock.TraceFinder{Block: table, BlockName: block.Name}
	defer finder.Release()
	for _, span := range spans {
		err := finder.VisitTrace(span.traceID, func(batch []traceblock.StoredSpan) error {
			if slices.ContainsFunc(batch, func(stored traceblock.StoredSpan) bool { return stored.Reason.KeepsTrace() }) {
				isKept[span.traceID] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
