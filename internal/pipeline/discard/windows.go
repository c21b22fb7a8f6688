package discard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/state"
)

// maxSealedLossCount bounds the loss records for lost results, which every snapshot holds from then on.
const maxSealedLossCount = 32

func isInCollection(object *state.Object, collection state.Collection) bool {
	return strings.HasPrefix(object.Name, string(collection)+".")
}

// AffectsOpenWindows reports whether an unsealed window, or the status of its traces, may depend on object.
func AffectsOpenWindows(object *state.Object) bool {
	return !isInCollection(object, state.CollectionResults) && !isInCollection(object, state.CollectionBlocks) &&
		!isInCollection(object, state.CollectionCounters) && !isInCollection(object, state.CollectionRules)
}

// ListSealedLosses returns, in time order, disjoint losses that cover the sealed windows with rows in lost.
func ListSealedLosses(snapshot *state.Snapshot, lost []*state.Object) []state.Loss {
	windowSeconds, sealedBefore := snapshot.Settings.WindowSeconds(), snapshot.FindSealedBoundary()
	var losses []state.Loss
	compareTimes := func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) }
	for _, object := range slices.SortedFunc(slices.Values(lost), compareTimes) {
		start, last := object.MinTime-windowSeconds, len(losses)-1 // The object's times are the ends of windows.
		isSealedShard := isInCollection(object, state.CollectionShards) && object.MaxTime <= sealedBefore
		switch {
		case !isSealedShard && !isInCollection(object, state.CollectionResults):
		case last >= 0 && start <= losses[last].End:
			losses[last].End = max(losses[last].End, object.MaxTime)
		default:
			losses = append(losses, state.Loss{Cause: state.LossOfObjects, Start: start, End: object.MaxTime})
		}
	}
	return losses
}

// packLosses returns at most maxSealedLossCount records that affect the same windows as the result of ListSealedLosses.
// A range takes 24 bytes of a record, a tenth of the catalog entry that it replaces.
func packLosses(losses []state.Loss) (records []state.Loss) {
	rangesPerRecord := max((len(losses)+maxSealedLossCount-1)/maxSealedLossCount, 1)
	for ranges := range slices.Chunk(losses, rangesPerRecord) {
		record := ranges[0]
		for _, next := range ranges[1:] {
			record.IntactRanges, record.End = append(record.IntactRanges, [2]int64{record.End, next.Start}), next.End
		}
		records = append(records, record)
	}
	return records
}

// isRecorded reports whether one record of snapshot covers the contiguous loss.
func isRecorded(snapshot *state.Snapshot, loss state.Loss) bool {
	for _, earlier := range snapshot.Losses {
		for part := range earlier.ScanRanges(loss.Start, loss.End) {
			if part.Cause == loss.Cause && part.Start <= loss.Start && loss.End <= part.End {
				return true
			}
		}
	}
	return false
}
