package roles

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// dispatchInterval is the least time between two snapshots of a worker's tasks. The first commit of a burst is
// dispatched at once, and the others in groups.
const dispatchInterval = 25 * time.Millisecond

// workerTask is a loop that runs once per tick while the metadata is readable.
type workerTask struct {
	loop *platform.Loop
	// hasNewInput, unless nil, also wakes the loop between ticks.
	hasNewInput func(previous, current *state.Snapshot) bool
}

func hasNewCut(previous, current *state.Snapshot) bool {
	return current.Coordinator.Revision != previous.Coordinator.Revision
}

// startTask must precede startDispatch, or be called by its loop.
func (worker *worker) startTask(name string, advance func(*state.Snapshot) error) *workerTask {
	task := &workerTask{
		loop: worker.node.loops.Start(name, platform.NoTimeout, func() error { return advance(worker.latest.Load().Snapshot) }),
	}
	worker.tasks = append(worker.tasks, task)
	return task
}

func (worker *worker) startPartitionTask(step string, partition int, advance func(*state.Snapshot) error) {
	worker.startTask(fmt.Sprint(step, " partition ", partition), func(snapshot *state.Snapshot) error {
		if !worker.isAssigned(snapshot, partition) || snapshot.AwaitsFork(partition) {
			return nil
		}
		return advance(snapshot)
	})
}

// consumer is a partition of store or merge.
type consumer interface {
	Advance(*state.Snapshot) error
	ReleaseInputs()
}

// startConsumerTask is startPartitionTask for a step that any commit may give input.
func (worker *worker) startConsumerTask(step string, partition int, consumer consumer) {
	timer := state.RunTimer{Environment: worker.node.environment, Step: steptime.Step(step)}
	advance := worker.trackProgress(state.Kind(step), partition, consumer.Advance)
	worker.startTask(fmt.Sprint(step, " partition ", partition), func(snapshot *state.Snapshot) error {
		if !worker.runsStep(snapshot, state.Kind(step), partition) || snapshot.AwaitsFork(partition) {
			consumer.ReleaseInputs()
			return nil
		}
		defer timer.StartRun()()
		return advance(snapshot)
	}).hasNewInput = func(previous, current *state.Snapshot) bool {
		return current.Revision != previous.Revision && worker.runsStep(current, state.Kind(step), partition)
	}
}

// startDispatch passes the follower's snapshots to the tasks. A failed task waits for the next tick.
func (worker *worker) startDispatch() {
	environment := worker.node.environment
	var tickTime time.Duration
	delays := delayTracker{environment: environment}
	transport.HandleJSON(environment.Network, transport.MethodGetStepDelays, delays.getDelays)
	worker.node.loops.Start("wake tasks", dispatchInterval, func() error {
		environment.Follower.Changed.Wait(max(tickTime+state.Tick-environment.Scheduler.Uptime(), state.Tick/10))
		snapshot, confirmedAt := environment.Follower.GetLatest()
		if confirmedAt == 0 {
			return nil
		}
		current, now := &timedSnapshot{Snapshot: snapshot.WithOutputs(), readAt: confirmedAt}, environment.Scheduler.Uptime()
		previous := worker.latest.Swap(current)
		worker.startPartitionTasks(snapshot.Settings)
		isTick := previous == nil || now >= tickTime+state.Tick && confirmedAt > tickTime
		if isTick {
			tickTime = now
			worker.startConfiguredTasks(snapshot)
		}
		for _, task := range worker.tasks {
			if isTick || task.hasNewInput != nil && task.loop.Failure() == nil && task.hasNewInput(previous.Snapshot, snapshot) {
				task.loop.Wake()
			}
		}
		delays.observeSnapshot(snapshot, worker.isAssigned)
		return nil
	}).Wake()
}
