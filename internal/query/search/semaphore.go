package search

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// semaphore is a counting semaphore that blocks through a platform.Scheduler.
type semaphore struct {
	// available is notified while freeCount is positive and no acquire is in progress.
	available platform.Signal
	mutex     sync.Mutex
	freeCount int
}

func newSemaphore(scheduler platform.Scheduler, capacity int) *semaphore {
	created := &semaphore{available: scheduler.NewSignal(), freeCount: capacity}
	created.available.Notify()
	return created
}

// acquire reports whether it took a slot within timeout.
func (slots *semaphore) acquire(timeout time.Duration) bool {
	if !slots.available.Wait(max(timeout, 0)) {
		return false
	}
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	if slots.freeCount--; slots.freeCount > 0 {
		slots.available.Notify()
	}
	return true
}

func (slots *semaphore) release() {
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	if slots.freeCount++; slots.freeCount == 1 {
		slots.available.Notify()
	}
}
