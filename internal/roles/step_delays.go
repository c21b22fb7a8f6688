package roles

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/state"
)

// maxAwaitedCommits bounds the memory of a delayTracker during a stall. Later cuts are then not measured.
const maxAwaitedCommits = 10_000

// delayTracker measures the time from the commit of each flush's cut until each task has committed it, as one worker's
// watch shows both. A worker measures its own partitions, and their share of the streams.
type delayTracker struct {
	environment *state.Environment
	lastCut     int64
	awaited     []awaitedCommit
	// newest holds the longest delay of each step for the newest cut that one of its tasks has committed.
	newest    map[steptime.Step]cutDelay
	published atomic.Pointer[map[steptime.Step]time.Duration]
}

type cutDelay struct{ cutUptime, delay time.Duration }

type awaitedCommit struct {
	step        steptime.Step
	cutUptime   time.Duration
	isCommitted func(*state.Snapshot) bool
}

// observeSnapshot must get the snapshots in order. isOwn selects the worker's partitions.
func (tracker *delayTracker) observeSnapshot(snapshot *state.Snapshot, isOwn func(*state.Snapshot, int) bool) {
	now := tracker.environment.Scheduler.Uptime()
	for _, cut := range snapshot.Cuts {
		// The first snapshot does not tell when its cuts were committed.
		if tracker.lastCut != 0 && cut.Cut > tracker.lastCut && !cut.IsHoldOnly && len(tracker.awaited) < maxAwaitedCommits {
			tracker.awaitCut(snapshot, cut, isOwn)
		}
	}
	tracker.lastCut = snapshot.Coordinator.Latest.Cut
	tracker.awaited = slices.DeleteFunc(tracker.awaited, func(commit awaitedCommit) bool {
		isCommitted := commit.isCommitted(snapshot)
		if isCommitted {
			tracker.environment.StepTimes.AddDelay(commit.step, now-commit.cutUptime)
			tracker.recordNewest(commit, now)
		}
		return isCommitted
	})
	tracker.publishDelays(now, time.Minute+snapshot.Settings.FlushInterval)
}

func (tracker *delayTracker) recordNewest(commit awaitedCommit, now time.Duration) {
	if tracker.newest == nil {
		tracker.newest = map[steptime.Step]cutDelay{}
	}
	if commit.cutUptime >= tracker.newest[commit.step].cutUptime {
		tracker.newest[commit.step] = cutDelay{cutUptime: commit.cutUptime, delay: now - commit.cutUptime}
	}
}

// publishDelays includes the cuts that are still awaited, so a stalled step's delay grows. It omits a step whose last
// commit is older than maxAge, as after the move of a partition.
func (tracker *delayTracker) publishDelays(now, maxAge time.Duration) {
	delays := map[steptime.Step]time.Duration{}
	for step, newest := range tracker.newest {
		if now-newest.cutUptime-newest.delay <= maxAge {
			delays[step] = newest.delay
		}
	}
	for _, commit := range tracker.awaited {
		delays[commit.step] = max(delays[commit.step], now-commit.cutUptime)
	}
	tracker.published.Store(&delays)
}

// getDelays serves transport.MethodGetStepDelays. It is safe for concurrent use.
func (tracker *delayTracker) getDelays(struct{}) (*map[steptime.Step]time.Duration, error) {
	return tracker.published.Load(), nil
}

func (tracker *delayTracker) awaitCut(snapshot *state.Snapshot, cut *state.Cut, isOwn func(*state.Snapshot, int) bool) {
	number, now := cut.Cut, tracker.environment.Scheduler.Uptime()
	await := func(step steptime.Step, isCommitted func(*state.Snapshot) bool) {
		tracker.awaited = append(tracker.awaited, awaitedCommit{step: step, cutUptime: now, isCommitted: isCommitted})
	}
	if snapshot.Coordinator.Leader == tracker.environment.Self.Process {
		await(steptime.Flush, func(later *state.Snapshot) bool { return later.Coordinator.FlushCut >= number })
	}
	for partition := range snapshot.Settings.PartitionCount {
		if !isOwn(snapshot, partition) {
			continue
		}
		await(steptime.Decide, func(later *state.Snapshot) bool {
			return later.Cursors.Decide[partition].GetProgress().Cut >= number
		})
		releasedCut := int64(-1) // Store's part of a flush is the cut that is released with it.
		await(steptime.Store, func(later *state.Snapshot) bool {
			if releasedCut < 0 && later.Coordinator.FlushCut >= number {
				releasedCut = later.Coordinator.ReleasedCut
			}
			return releasedCut >= 0 && later.Cursors.Store[partition].Cut >= releasedCut
		})
		if partition < len(snapshot.Cursors.Merge) {
			await(steptime.Merge, func(later *state.Snapshot) bool {
				return later.Cursors.Merge[partition].GetProgress().Cut >= number
			})
		}
	}
	for _, stream := range snapshot.Streams {
		id, position := stream.ID, cut.Positions[stream.ID]
		if stream.EvaluatedPosition < position && isOwn(snapshot, id.SelectPartition(snapshot.Settings.PartitionCount)) {
			await(steptime.Reduce, func(later *state.Snapshot) bool {
				record := later.FindStream(id)
				return record == nil || record.EvaluatedPosition >= position
			})
		}
	}
}
