package batchpoll

import (
	"sync"
	"time"
)

// batchTracker finds the end of a batch: the time at which every reader that it woke waits for input again.
// A reader that is still busy when the next batch begins is no longer awaited, so it delays only one batch.
type batchTracker struct {
	finishBatch func()
	// poller counts as a reader while it wakes the others.
	poller waiter

	mutex  sync.Mutex
	number uint64
	// dueTime is when the batch would have begun in a process with spare CPU time.
	dueTime *time.Time
	// readerCount is the number of readers whose batchNumber is number.
	readerCount int
}

func (tracker *batchTracker) beginBatch(dueTime time.Time) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.number, tracker.dueTime = tracker.number+1, &dueTime
	tracker.poller.batchNumber, tracker.readerCount = tracker.number, 1
}

func (tracker *batchTracker) finishWaking() { tracker.removeReader(&tracker.poller) }

// wakeReader adds reader to the batch.
func (tracker *batchTracker) wakeReader(reader *waiter) {
	tracker.mutex.Lock()
	reader.dueTime.CompareAndSwap(nil, tracker.dueTime)
	if reader.batchNumber != tracker.number {
		reader.batchNumber = tracker.number
		tracker.readerCount++
	}
	tracker.mutex.Unlock()
	reader.notify()
}

// removeReader records that reader has processed its input, which it may have read outside of any batch.
func (tracker *batchTracker) removeReader(reader *waiter) {
	tracker.mutex.Lock()
	if reader.batchNumber == tracker.number && tracker.readerCount > 0 {
		tracker.readerCount--
	}
	reader.batchNumber = 0
	isFinished := tracker.readerCount == 0
	tracker.mutex.Unlock()
	if isFinished {
		tracker.finishBatch()
	}
}
