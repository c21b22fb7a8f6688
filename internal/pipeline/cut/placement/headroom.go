package placement

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// The median partition is busy at a tick if a step has unconsumed input. A worker can take a second partition if
	// that is so at no more than maxBusyShare of the last longTickCount ticks.
	maxBusyShare  = 0.4
	longTickCount = 60
	// A sudden overload shows sooner in the last shortTickCount ticks, whose share varies more.
	maxShortBusyShare = 0.5
	shortTickCount    = 10
	// Above maxSustainedBusyShare of the last longTickCount ticks, status asks for more workers.
	maxSustainedBusyShare = 0.8
	// While the median partition's store is maxMedianDelay behind its usual delay, all workers are overloaded.
	maxMedianDelay = 15 * time.Second
	// Partitions catch up unevenly, so the workers have no headroom for recoveryDuration after an overload.
	recoveryDuration = 2 * time.Minute
	// A worker has spare CPU time up to maxSpareLoadPercent. Its load omits the kernel's work for the network.
	maxSpareLoadPercent = 60
)

// headroomMonitor tells whether a typical worker could take another partition. If not, a move only adds the load of
// that partition to an overload (journal/simulated-capacity.md).
type headroomMonitor struct {
	// busyTicks holds the last longTickCount ticks, oldest first.
	busyTicks       []bool
	recoveryEndTime time.Duration
	hasHeadroom     bool
	// hasSpareCPU is true if the median worker has measured spare CPU time. If the cluster is behind nevertheless, it is
	// waiting for a few workers, and a move adds to no overload.
	hasSpareCPU bool
}

func findMedianProgress(cursors []*state.StepCursor) state.Progress {
	cursors = slices.SortedFunc(slices.Values(cursors), func(left, right *state.StepCursor) int {
		return int(left.GetProgress().Cut - right.GetProgress().Cut)
	})
	return cursors[len(cursors)/2].GetProgress()
}

// observeTick must be called once per tick.
func (monitor *headroomMonitor) observeTick(snapshot *state.Snapshot, poll *polling.Result) {
	now, loadPercent := poll.EndUptime, poll.FindMedianLoadPercent()
	monitor.hasSpareCPU = loadPercent > 0 && loadPercent <= maxSpareLoadPercent
	findMedian := func(step state.Kind) state.Progress { return findMedianProgress(snapshot.Cursors.ListStep(step)) }
	settings, stored := snapshot.Settings, findMedian(state.KindStore)
	if snapshot.Coordinator.ClusterTime-stored.CoveredTime > state.ToSeconds(settings.Hold+2*settings.FlushInterval+maxMedianDelay) {
		monitor.recoveryEndTime = now + recoveryDuration
	}
	isBusy := findMedian(state.KindDecide).Cut < snapshot.Coordinator.FlushCut ||
		findMedian(state.KindMerge).Cut < snapshot.FindEvaluatedCut().Cut || hasBusyMedianStore(snapshot)
	monitor.busyTicks = append(monitor.busyTicks[max(len(monitor.busyTicks)+1-longTickCount, 0):], isBusy)
	monitor.hasHeadroom = now >= monitor.recoveryEndTime && monitor.computeBusyShare(longTickCount) <= maxBusyShare &&
		monitor.computeBusyShare(shortTickCount) <= maxShortBusyShare
}

func (monitor *headroomMonitor) isSaturated() bool {
	return float64(monitor.countBusyTicks(longTickCount)) > maxSustainedBusyShare*longTickCount
}

// computeBusyShare covers the last tickCount ticks, or all of a younger term.
func (monitor *headroomMonitor) computeBusyShare(tickCount int) float64 {
	return float64(monitor.countBusyTicks(tickCount)) / float64(min(tickCount, len(monitor.busyTicks)))
}

func (monitor *headroomMonitor) countBusyTicks(tickCount int) (busyCount int) {
	for _, isBusy := range monitor.busyTicks[max(len(monitor.busyTicks)-tickCount, 0):] {
		busyCount += encodeFlag(isBusy)
	}
	return busyCount
}

// hasBusyMedianStore compares watermarks, because the progress of store passes the released cut.
func hasBusyMedianStore(snapshot *state.Snapshot) bool {
	reducedCut, busyCount := snapshot.FindReducedWatermark().Cut, 0
	for index := range snapshot.Cursors.Store {
		busyCount += encodeFlag(snapshot.Cursors.Store[index].Cut < reducedCut)
	}
	return 2*busyCount > len(snapshot.Cursors.Store)
}
