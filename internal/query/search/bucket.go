package search

import (
	"errors"
	"sync/atomic"
	"time"
)

// bucketProbeTimeout is the longest delay that an outage of the bucket adds to a search of a newer range.
const bucketProbeTimeout = 500 * time.Millisecond

// errBucketSlotRequired ends an operation that runOperation repeats once it has a bucket slot.
var errBucketSlotRequired = errors.New("all slots for scans of object storage are in use")

// bucketAccess is the state that a node's operations share about the bucket.
type bucketAccess struct {
	// slots are for the operations that read the bucket, so that its outage leaves the others theirs.
	slots *semaphore
	// overdueProbeCount is the number of probes in progress that have exceeded bucketProbeTimeout.
	overdueProbeCount atomic.Int64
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

// probeBucket reports whether a read of the marker of directory succeeds within bucketProbeTimeout.
// It fails at once while an earlier probe is overdue.
func (current *operation) probeBucket(directory string) bool {
	access, objects, scheduler := current.bucket, current.objects, current.environment.Scheduler
	if access.overdueProbeCount.Load() > 0 {
		return false
	}
	var err error
	finished := scheduler.NewEvent()
	var hasOutcome atomic.Bool // Set by the read or by its timeout, whichever is first.
	scheduler.Go(func() {
		if err = objects.CheckMarker(directory); hasOutcome.Swap(true) {
			access.overdueProbeCount.Add(-1)
		}
		finished.Set()
	})
	if finished.Wait(bucketProbeTimeout) {
		return err == nil
	}
	if !hasOutcome.Swap(true) {
		access.overdueProbeCount.Add(1)
	}
	return false
}
