package batchpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A batch reads at most maxBatchBytesPerProcessor times GOMAXPROCS. A backlog then waits in the sockets, where it costs
// nothing. Read at once, it delays every commit until the server refuses requests that it has
// already paid for (journal/overload.md).
const maxBatchBytesPerProcessor = 4 << 20

// throttle counts the bytes of the current batch, and queues the readers that find it full.
type throttle struct {
	batchBytes atomic.Int64
	// extraProcessorCount is GOMAXPROCS minus 1, as of the start of the batch.
	extraProcessorCount atomic.Int64

	mutex sync.Mutex
	queue []*waiter
	// isSuspended is set while the poller waits for an event, and so would resume no reader.
	isSuspended bool
}

func (throttle *throttle) isBatchFull() bool {
	return throttle.batchBytes.Load() >= (1+throttle.extraProcessorCount.Load())*maxBatchBytesPerProcessor
}

// admitReader reports whether reader may read now. Otherwise resumeReaders will notify it.
func (throttle *throttle) admitReader(reader *waiter) bool {
	if !throttle.isBatchFull() {
		return !reader.isQueued.Load()
	}
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if !throttle.isSuspended && !reader.isQueued.Swap(true) {
		throttle.queue = append(throttle.queue, reader)
	}
	return throttle.isSuspended
}

// setSuspended sets isSuspended unless a reader is queued, and returns its value.
func (throttle *throttle) setSuspended(isSuspended bool) bool {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.isSuspended = isSuspended && len(throttle.queue) == 0
	return throttle.isSuspended
}

// resumeReaders wakes the queued readers in order until the batch is full, and reports whether there were any.
func (throttle *throttle) resumeReaders(wakeReader func(*waiter)) (hasResumed bool) {
	for !throttle.isBatchFull() && throttle.resumeFirstReader(wakeReader) {
		hasResumed = true
		runtime.Gosched()
	}
	return hasResumed
}

func (throttle *throttle) resumeFirstReader(wakeReader func(*waiter)) bool {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if len(throttle.queue) == 0 {
		return false
	}
	throttle.queue[0].isQueued.Store(false)
	wakeReader(throttle.queue[0])
	throttle.queue = throttle.queue[1:]
	return true
}
