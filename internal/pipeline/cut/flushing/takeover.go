package flushing

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/state"
)

// While more than maxTakeoverCount streams are late, the cause is a common one, and the workers have a fraction of the
// collectors' CPU time and memory (journal/whole-brief.md). Takeovers are then throttled, as they are during a refusal:
// a slow stream waits for throttledTakeoverDelay, and at most one finalized stream per worker needs a flush.
const (
	maxTakeoverCount       = 32
	throttledTakeoverDelay = time.Minute
)

// findStuckCollectors returns the collectors whose reduce fails although decide has since committed all that it
// needed when it first failed. It does not use the newest cut, which may always be ahead of decide's commits.
func (director *Director) findStuckCollectors(snapshot *state.Snapshot) map[string]bool {
	failureCuts, isStuck := map[string]int64{}, map[string]bool{}
	coordinator, decidedCut := &snapshot.Coordinator, snapshot.FindProgress(state.KindDecide).Cut
	for id, report := range director.previous.LastReports {
		if report.ReduceIsFailing && !director.storageIsFull {
			failureCuts[id] = cmp.Or(director.reduceFailureCuts[id], max(coordinator.ReleasingCut, coordinator.FlushCut))
			isStuck[id] = decidedCut >= failureCuts[id]
		}
	}
	director.reduceFailureCuts = failureCuts
	return isStuck
}

// selectTakeovers returns the streams that live collectors lose, because their reduce is slow or fails.
func (director *Director) selectTakeovers(snapshot *state.Snapshot) map[state.StreamID]bool {
	stuckCollectors, lateness := director.findStuckCollectors(snapshot), snapshot.Coordinator.LateStreams
	if director.storageIsFull || failpoint.HasDefect(failpoint.NoTakeover) {
		return nil
	}
	delay, maxCount := takeoverDelay, len(snapshot.Streams)
	if len(lateness) > maxTakeoverCount || snapshot.Coordinator.Refusal != "" {
		delay, maxCount = throttledTakeoverDelay, max(director.countAnsweringWorkers(snapshot)-countWorkerFlushes(snapshot), 0)
	}
	flushed, released := snapshot.FindFlushCut(), snapshot.FindReleasedCut()
	var ids []state.StreamID
	for _, stream := range snapshot.Streams {
		isStuck := stuckCollectors[stream.Owner.ID] && stream.BuildDirective(flushed, released).NeedsFlush()
		isSlow := lateness[stream.ID] >= delay && !isUnreadable(snapshot, stream)
		if (isStuck || isSlow) && !stream.Closed && !director.mustPeerClose(snapshot, stream) {
			ids = append(ids, stream.ID)
		}
	}
	// The latest streams go first, so sealing advances even if each collector's next stream is slow too.
	slices.SortStableFunc(ids, func(left, right state.StreamID) int { return cmp.Compare(lateness[right], lateness[left]) })
	isSelected := map[state.StreamID]bool{}
	for _, id := range ids[:min(len(ids), maxCount)] {
		isSelected[id] = true
	}
	return isSelected
}

// countWorkerFlushes returns the number of streams that need a flush which a worker can perform.
func countWorkerFlushes(snapshot *state.Snapshot) (streamCount int) {
	flushed, released := snapshot.FindFlushCut(), snapshot.FindReleasedCut()
	for _, stream := range snapshot.Streams {
		if snapshot.CanWorkerReduce(stream) && stream.BuildDirective(flushed, released).NeedsFlush() {
			streamCount++
		}
	}
	return streamCount
}
