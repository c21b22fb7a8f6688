package decide

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// flagSingleSpans is no longer set, but marks stored rows of traces that were archived for their single spans.
	// A returning trace inherits the flag from its row, so no later span is left out of the archived count.
	flagSingleSpans digest.Flags = 1 << 5
	// maxFilterCount bounds the Bloom filters that one expiry reads. Only a long trace overlaps more blocks.
	maxFilterCount = 256
)

func (trace *traceState) belongsInArchive() bool {
	return trace.flags&flagSingleSpans != 0 || findKeepReason(trace.flags, trace.sample) != traceblock.ReasonNone
}

// selectSingleSpanTraces returns the indexes of those traces of plan that are not archived and may have a stored span.
// A false positive costs a row of the span counts, so a block or catalog that is not read matches every trace.
func (partition *Partition) selectSingleSpanTraces(loaded *memory, plan expiry) map[uint32]bool {
	candidates := slices.DeleteFunc(slices.Clone(plan.traceIndexes), func(index uint32) bool {
		return !loaded.traces[index].belongsInFoldedIndex()
	})
	if len(candidates) == 0 {
		return nil
	}
	slices.SortFunc(candidates, func(left, right uint32) int {
		return cmp.Compare(loaded.traces[left].firstSeen, loaded.traces[right].firstSeen)
	})
	var lastCut int64
	for _, index := range candidates {
		lastCut = max(lastCut, int64(loaded.traces[index].lastCut))
	}
	selected := map[uint32]bool{}
	selectMatches := func(block *state.Object, table *sortedtable.Reader) {
		for _, index := range candidates {
			trace := &loaded.traces[index]
			if int64(trace.firstSeen) > block.FindMaxFirstSeen() {
				return
			}
			if block.PrecedingCut < int64(trace.lastCut) && (table == nil || traceblock.MayContainTrace(table, trace.id)) {
				selected[index] = true
			}
		}
	}
	blocks, err := partition.listSingleSpanBlocks(int64(loaded.traces[candidates[0]].firstSeen), lastCut)
	// A short span retention may have deleted blocks already, whose spans were not folded either.
	unlistedBefore := partition.environment.View.Get().SpansDeletedBefore
	if err != nil {
		unlistedBefore = state.MaxCatalogTime
	}
	selectMatches(&state.Object{Contents: state.Contents{MaxTime: unlistedBefore - 1}}, nil)
	for blockIndex, block := range blocks {
		var table *sortedtable.Reader
		// Decide must not wait for the bucket, or for more than one timeout.
		if err == nil && blockIndex < maxFilterCount && !block.IsUploaded() {
			table, err = partition.objects.OpenTableForLookup(block, block.SelectWhole())
		}
		selectMatches(block, table)
	}
	return selected
}

// listSingleSpanBlocks returns, newest first, the blocks that may hold a single span from firstSeen to lastCut.
func (partition *Partition) listSingleSpanBlocks(firstSeen, lastCut int64) ([]*state.Object, error) {
	blocks, err := partition.readLineageObjects(state.CollectionBlocks, state.Collection.SelectSingleSpanBlocks)
	if err != nil {
		return nil, err
	}
	blocks = slices.DeleteFunc(blocks, func(block *state.Object) bool {
		return block.HasOnlyKeptTraces || block.PrecedingCut >= lastCut || block.FindMaxFirstSeen() < firstSeen
	})
	slices.SortStableFunc(blocks, func(left, right *state.Object) int { return cmp.Compare(right.MaxTime, left.MaxTime) })
	return blocks, nil
}
