package search

import (
	"errors"
	"sync/atomic"
	"time"
)

// These timeouts bound the delay that the bucket adds to a search of a newer range.
const (
	bucketProbeTimeout  = 500 * time.Millisecond
	optionalSlotTimeout = 100 * time.Millisecond
	// optionalScanTimeout also covers the workers' connections to the bucket, which the probe does not test.
	optionalScanTimeout = 2 * time.Second
)

// errBucketSlotRequired ends an operation that runOperation repeats once it has a bucket slot.
var errBucketSlotRequired = errors.New("all slots for scans of object storage are in use")

// bucketAccess is the state that a node's operations share about the bucket.
type bucketAccess struct {
	// slots are for the operations that read the bucket, so that its outage leaves the others theirs.
	slots *semaphore
	// overdueReadCount is the number of optional reads in progress that have exceeded their timeout.
	overdueReadCount atomic.Int64
}

// acquireBucketSlot must precede each read of the bucket. It does not wait, because the operation's memory would then
// either occupy its first slot or count against no limit.
func (current *operation) acquireBucketSlot() error {
	if current.readsBucket.CompareAndSwap(false, true) {
		if current.bucket.slots.acquire(0) {
			current.heldSlots.Swap(current.bucket.slots).release()
		} else {
			current.lacksBucketSlot.Store(true)
		}
	}
	if current.lacksBucketSlot.Load() {
		return errBucketSlotRequired
	}
	return nil
}

// runOptionalRead reports whether read succeeds within timeout. After that, read continues in the background, and
// other calls fail at once until it ends.
func (current *operation) runOptionalRead(timeout time.Duration, read func() error) bool {
	access, scheduler := current.bucket, current.environment.Scheduler
	if access.overdueReadCount.Load() > 0 {
		return false
	}
	var err error
	finished := scheduler.NewEvent()
	var hasOutcome atomic.Bool // Set by the read or by its timeout, whichever is first.
	scheduler.Go(func() {
		if err = read(); hasOutcome.Swap(true) {
			access.overdueReadCount.Add(-1)
		}
		finished.Set()
	})
	if finished.Wait(timeout) {
		return err == nil
	}
	if !hasOutcome.Swap(true) {
		access.overdueReadCount.Add(1)
	}
	return false
}
