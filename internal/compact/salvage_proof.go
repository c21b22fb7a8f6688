package compact

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// admittedCounts divides a number of admitted spans by whether their windows are sealed.
type admittedCounts struct{ sealed, unsealed int64 }

func (run *salvage) countAdmittedSpans(blocks []*state.Object, sealedBefore int64) (counts admittedCounts, err error) {
	for _, block := range blocks {
		table, err := run.openTable(block)
		if err != nil {
			return counts, err
		}
		spans, err := readSpanKeys(table)
		if err != nil {
			return counts, err
		}
		for _, span := range spans {
			switch {
			case span.isRejected():
			case span.window < sealedBefore:
				counts.sealed++
			default:
				counts.unsealed++
			}
		}
	}
	return counts, nil
}

// hasSalvagedAllSpans reports whether the counts prove that the salvaged blocks have all spans of the lost ones.
//
// A forgotten merge may have added later spans, but none of a sealed window. The lost blocks' spans in unsealed windows
// are those that store has counted there, less those of the intact blocks. All their other spans must have been found
// in sealed windows. Nothing counts a block's rejected spans, so the proof fails if a lost block had any.
func (run *salvage) hasSalvagedAllSpans() (bool, error) {
	lost, sealedBefore := mergeContents(run.lost), run.snapshot.FindSealedBoundary()
	// A window that has sealed after a loss may have later spans, and a restored or old entry may have no count.
	hasNoCount := func(block *state.Object) bool { return block.SpanCount == 0 }
	if run.snapshot.HasLoss(min(lost.FirstWindow, sealedBefore-1), sealedBefore) || slices.ContainsFunc(run.lost, hasNoCount) {
		return false, nil
	}
	intact, err := run.countAdmittedSpans(selectBlocks(run.intact, func(block *state.Object) bool {
		return !run.isSalvaged(block) && block.LastWindow >= sealedBefore
	}), sealedBefore)
	if err != nil {
		return false, err
	}
	lostUnsealedCount := -intact.unsealed
	for window, counts := range run.snapshot.Cursors.Store[run.index].Counts {
		if window >= sealedBefore {
			lostUnsealedCount += int64(counts.SumRaw())
		}
	}
	salvaged, err := run.countAdmittedSpans(selectBlocks(run.intact, run.isSalvaged), sealedBefore)
	return salvaged.sealed == lost.SpanCount-lostUnsealedCount && salvaged.unsealed >= lostUnsealedCount, err
}
