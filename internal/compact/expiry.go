package compact

import (
	"slices"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

// selectDeletable returns the first objects, of a list in time order, all of whose data has reached its retention.
func (partition *Partition) selectDeletable(
	snapshot *state.Snapshot, current policy, objects []*state.Object,
) ([]*state.Object, error) {
	cutoff, spanCutoff := current.findCutoff(), snapshot.FindSpanCutoff()
	expired := selectExpired(slices.DeleteFunc(slices.Clone(objects), func(stored *state.Object) bool {
		return current.hasExpiringSpans(stored) && stored.MaxTime >= spanCutoff
	}), cutoff)
	if current.collection != state.CollectionResults || len(expired) == 0 {
		return expired, nil
	}
	lastWindowEnd := expired[len(expired)-1].MaxTime
	extended, err := snapshot.ReadObjectsByTime(partition.environment.Meta, state.CollectionResults, 0, lastWindowEnd)
	if err != nil {
		return nil, err
	}
	// A deletion hides all windows up to the object's last one, in every partition.
	return slices.DeleteFunc(expired, func(stored *state.Object) bool {
		return !wasSealedBefore(extended, stored.MaxTime, cutoff)
	}), nil
}

// wasSealedBefore reports whether all partitions had stored the results of the windows up to lastWindowEnd before the
// retention time cutoff. snapshot lists their objects.
func wasSealedBefore(snapshot *state.Snapshot, lastWindowEnd, cutoff int64) bool {
	isUnfinished := func(window *state.LargeWindow) bool { return window.End <= lastWindowEnd && !window.IsLost }
	isRecent := func(stored *state.Object) bool {
		return stored.MinTime <= lastWindowEnd && min(stored.SealTime, lastWindowEnd+stored.MaxSealDelaySeconds) >= cutoff
	}
	return lastWindowEnd <= snapshot.FindJoinSealedBoundary() && !slices.ContainsFunc(snapshot.LargeWindows, isUnfinished) &&
		!slices.ContainsFunc(snapshot.ListObjects(state.CollectionResults), isRecent)
}

// computeExpiry returns the partition's Expiry after a commit that replaces objects with data described by replacement.
func (partition *Partition) computeExpiry(
	snapshot *state.Snapshot, current policy, replaced []*state.Object, replacement state.Contents,
) state.Expiry {
	expiry := export.ComputeExpiry(snapshot, current.collection, partition.index, replaced, replacement)
	for _, stored := range replaced {
		if current.collection == state.CollectionBlocks && stored.MaxTime < current.findCutoff() {
			expiry.Traces.IncludeBlock(stored, snapshot.Settings)
		}
		if current.hasExpiringSpans(stored) && stored.MaxTime < snapshot.FindSpanCutoff() {
			expiry.Traces.IncludeSingleSpans(stored, snapshot)
		}
	}
	return expiry
}
