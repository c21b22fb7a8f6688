package roles

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// progressTracker measures for how long one step of one partition has had input, and made no progress.
type progressTracker struct {
	step      state.Kind
	partition int

	mutex sync.Mutex
	// isBusy is true from the start of the step until it returns without an error.
	isBusy bool
	// progressedAt is the uptime at which the step was last idle, or its cursor was first seen at revision.
	progressedAt time.Duration
	revision     meta.Revision
}

func (tracker *progressTracker) setBusy(isBusy bool, now time.Duration) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if !tracker.isBusy {
		tracker.progressedAt = now
	}
	tracker.isBusy = isBusy
}

func (tracker *progressTracker) measureStall(isAssigned bool, revision meta.Revision, now time.Duration) time.Duration {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if !tracker.isBusy || !isAssigned || revision != tracker.revision {
		tracker.progressedAt, tracker.revision = now, revision
	}
	return now - tracker.progressedAt
}

// trackProgress returns advance, as measureStall observes it. step is KindDecide, KindStore or KindMerge.
func (worker *worker) trackProgress(step state.Kind, partition int, advance func(*state.Snapshot) error) func(*state.Snapshot) error {
	tracker, scheduler := &progressTracker{step: step, partition: partition}, worker.node.environment.Scheduler
	worker.trackers.appendElement(tracker)
	return func(snapshot *state.Snapshot) error {
		tracker.setBusy(true, scheduler.Uptime())
		err := advance(snapshot)
		tracker.setBusy(err != nil, scheduler.Uptime())
		return err
	}
}

// measureStall returns the value of state.Report.StalledDuration.
func (worker *worker) measureStall(snapshot *state.Snapshot) (maxDuration time.Duration) {
	now, cursors := worker.node.environment.Scheduler.Uptime(), map[state.Kind][]*state.StepCursor{}
	for _, tracker := range worker.trackers.listElements() {
		if cursors[tracker.step] == nil {
			cursors[tracker.step] = snapshot.Cursors.ListStep(tracker.step)
		}
		if tracker.partition >= len(cursors[tracker.step]) {
			continue
		}
		revision := cursors[tracker.step][tracker.partition].Revision
		maxDuration = max(maxDuration, tracker.measureStall(worker.runsStep(snapshot, tracker.step, tracker.partition), revision, now))
	}
	return maxDuration
}
