package platform

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Sleep blocks for duration.
func Sleep(scheduler Scheduler, duration time.Duration) {
	scheduler.NewEvent().Wait(max(duration, 0))
}

// Lock is a mutex that may be held across blocking calls.
type Lock struct{ token Signal }

// NewLock returns a released lock.
func NewLock(scheduler Scheduler) Lock {
	lock := Lock{token: scheduler.NewSignal()}
	lock.Release()
	return lock
}

// Acquire blocks until the caller holds the lock.
func (lock Lock) Acquire() { lock.token.Wait(NoTimeout) }

// AcquireWithin is Acquire, but returns false without the lock after timeout.
func (lock Lock) AcquireWithin(timeout time.Duration) bool { return lock.token.Wait(timeout) }

// Release releases the lock.
func (lock Lock) Release() { lock.token.Notify() }

// RunParallel calls run for each index in [0, count) on at most concurrency goroutines, waits for
// all calls, and returns the error with the lowest index.
func RunParallel(scheduler Scheduler, count, concurrency int, run func(index int) error) error {
	if count == 0 {
		return nil
	}
	failures := make([]error, count)
	finished := scheduler.NewEvent()
	var startedCount, finishedCount atomic.Int64
	runRemaining := func() {
		for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
			failures[index] = run(index)
			if int(finishedCount.Add(1)) == count {
				finished.Set()
			}
		}
	}
	for range min(count, concurrency) - 1 {
		scheduler.Go(runRemaining)
	}
	runRemaining()
	finished.Wait(NoTimeout)
	return cmp.Or(failures...)
}
