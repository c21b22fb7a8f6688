package placement

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A partition lags at a tick if its store or merge is behind where the median partition's was lagTickCount ticks ago.
	lagTickCount = 3
	// A partition is slow if it has lagged at maxLagShare of about lagMemoryTicks ticks: at every tick for 35 s, or
	// by 5.5 s at each flush of 10 s.
	maxLagShare    = 0.25
	lagMemoryTicks = 120
	// While the median partition's store is maxMedianDelay behind its usual delay, all workers are overloaded.
	maxMedianDelay = 15 * time.Second
	// slowMoveInterval lets the effect of one move show before the next.
	slowMoveInterval = 2 * time.Minute
)

// lagDetector finds a partition that is persistently slower than the others.
type lagDetector struct {
	// medianCuts holds the median progress of store and merge at the latest ticks, oldest first.
	medianCuts [][2]int64
	lagShares  []float64
	// movedUntil keeps a partition that is slow on any worker, such as one with a huge trace, from moving constantly.
	movedUntil   []time.Duration
	nextMoveTime time.Duration
}

func findMedianProgress(cursors []*state.StepCursor) state.Progress {
	cursors = slices.SortedFunc(slices.Values(cursors), func(left, right *state.StepCursor) int {
		return int(left.GetProgress().Cut - right.GetProgress().Cut)
	})
	return cursors[len(cursors)/2].GetProgress()
}

// findSlowPartition must be called once per tick. It returns -1 if no partition should move.
func (detector *lagDetector) findSlowPartition(snapshot *state.Snapshot, poll *polling.Result) int {
	settings, stored, merged := snapshot.Settings, snapshot.Cursors.ListStep(state.KindStore), snapshot.Cursors.ListStep(state.KindMerge)
	if len(detector.lagShares) != len(stored) {
		detector.lagShares, detector.movedUntil = make([]float64, len(stored)), make([]time.Duration, len(stored))
	}
	medianStored := findMedianProgress(stored)
	detector.medianCuts = append(detector.medianCuts, [2]int64{medianStored.Cut, findMedianProgress(merged).Cut})
	if len(detector.medianCuts) <= lagTickCount {
		return -1
	}
	dueCuts, slowest := detector.medianCuts[0], -1
	detector.medianCuts = detector.medianCuts[1:]
	isOverloaded := snapshot.Coordinator.ClusterTime-medianStored.CoveredTime > state.ToSeconds(settings.Hold+2*settings.FlushInterval+maxMedianDelay)
	for partition := range stored {
		isLagging := stored[partition].GetProgress().Cut < dueCuts[0] || merged[partition].GetProgress().Cut < dueCuts[1]
		isLagging = isLagging && !isOverloaded && poll.IsDecideServing(snapshot)
		share := &detector.lagShares[partition]
		*share += (float64(encodeFlag(isLagging)) - *share) / lagMemoryTicks
		mayMove := isLagging && poll.EndUptime >= max(detector.nextMoveTime, detector.movedUntil[partition])
		if mayMove && *share >= maxLagShare && (slowest < 0 || *share > detector.lagShares[slowest]) {
			slowest = partition
		}
	}
	return slowest
}

func (detector *lagDetector) recordMove(partition int, now time.Duration) {
	detector.nextMoveTime, detector.movedUntil[partition], detector.lagShares[partition] = now+slowMoveInterval, now+avoidanceDuration, 0
}
