package platform

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// failureLogInterval limits how often one loop logs a failure.
const failureLogInterval = 10 * time.Second

// ErrWaiting marks the failure of a step whose input is late. A loop logs it only after failureLogInterval of failures.
var ErrWaiting = errors.New("the step is waiting")

// LoopGroup runs the background loops of one node.
type LoopGroup struct {
	scheduler Scheduler
	logger    *slog.Logger
	stopped   atomic.Bool

	mutex sync.Mutex
	loops []*Loop
}

// Loop calls one function repeatedly.
type Loop struct {
	wake     Signal
	finished Event
	failure  atomic.Pointer[LoopFailure]
}

// LoopFailure describes a loop whose latest iteration failed.
type LoopFailure struct {
	Name string
	Err  error
	// Since is the uptime at the start of the first of the consecutive failed iterations.
	Since time.Duration
}

// NewLoopGroup returns a group with no loops.
func NewLoopGroup(scheduler Scheduler, logger *slog.Logger) *LoopGroup {
	return &LoopGroup{scheduler: scheduler, logger: logger}
}

// Start calls step whenever interval has passed since its last return, or the loop is woken.
func (group *LoopGroup) Start(name string, interval time.Duration, step func() error) *Loop {
	loop := &Loop{wake: group.scheduler.NewSignal(), finished: group.scheduler.NewEvent()}
	group.mutex.Lock()
	group.loops = append(group.loops, loop)
	group.mutex.Unlock()
	group.scheduler.Go(func() {
		var nextLogTime time.Duration
		for !group.IsStopped() {
			if loop.wake.Wait(interval); group.IsStopped() {
				break
			}
			since := group.scheduler.Uptime()
			err := step()
			if err == nil {
				loop.failure.Store(nil)
				continue
			}
			startTime := since
			if previous := loop.failure.Load(); previous != nil {
				since = previous.Since
			}
			isShortWait := errors.Is(err, ErrWaiting) && startTime-since < failureLogInterval
			if startTime >= nextLogTime && !isShortWait {
				nextLogTime = startTime + failureLogInterval
				group.logger.Warn("background step failed and will be retried", "step", name, "error", err)
			}
			loop.failure.Store(&LoopFailure{Name: name, Err: err, Since: since})
		}
		loop.finished.Set()
	})
	return loop
}

// Wake starts the next iteration without waiting for the interval.
func (loop *Loop) Wake() { loop.wake.Notify() }

// Failure returns nil unless the latest iteration failed.
func (loop *Loop) Failure() *LoopFailure { return loop.failure.Load() }

func (group *LoopGroup) listLoops() []*Loop {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return slices.Clone(group.loops)
}

// ListFailures returns the loops that have been failing for at least minDuration.
func (group *LoopGroup) ListFailures(minDuration time.Duration) []LoopFailure {
	var failures []LoopFailure
	for _, loop := range group.listLoops() {
		if failure := loop.Failure(); failure != nil && group.scheduler.Uptime()-failure.Since >= minDuration {
			failures = append(failures, *failure)
		}
	}
	return failures
}

// IsStopped reports whether Stop has been called.
func (group *LoopGroup) IsStopped() bool { return group.stopped.Load() }

// Stop ends all loops, and waits up to timeout for iterations that are in progress.
func (group *LoopGroup) Stop(timeout time.Duration) {
	group.stopped.Store(true)
	deadline := group.scheduler.Uptime() + timeout
	for _, loop := range group.listLoops() {
		loop.Wake()
		loop.finished.Wait(max(deadline-group.scheduler.Uptime(), 0))
	}
}
