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
	return !isInCollection(object, state.CollectionResults) && !isInCollection(object, state.CollectionBlocks)
}

// ListSealedLosses returns, in time order, disjoint losses that cover the sealed windows with rows in lost.
// Beyond maxSealedLossCount, it joins the closest ones.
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
	for maxGapSeconds := windowSeconds; len(losses) > maxSealedLossCount; maxGapSeconds *= 2 {
		joined := losses[:1]
		for _, loss := range losses[1:] {
			if previous := &joined[len(joined)-1]; loss.Start-previous.End <= maxGapSeconds {
				previous.End = loss.End
			} else {
				joined = append(joined, loss)
			}
		}
		losses = joined
	}
	return losses
}
