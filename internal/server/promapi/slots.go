package promapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
)

// waitersPerSlot times Limits.MaxConcurrency requests may wait for other nodes without a slot.
const waitersPerSlot = 8

// slotPool bounds the requests that hold samples. One that has none yet releases its slot while it waits for other nodes,
// so the latency of etcd or of a worker does not limit the throughput.
type slotPool struct {
	slotCount        int
	running, waiting *semaphore.Weighted
	// requestCount counts the admitted requests.
	requestCount atomic.Int64
}

func newSlotPool(slotCount int) *slotPool {
	return &slotPool{
		slotCount: slotCount, running: semaphore.NewWeighted(int64(slotCount)), waiting: semaphore.NewWeighted(int64(waitersPerSlot * slotCount)),
	}
}

// slot belongs to the goroutine of one request.
type slot struct {
	pool   *slotPool
	isHeld bool
}

// admitRequest waits for a slot, or fails at once if the queue is full.
func (pool *slotPool) admitRequest(ctx context.Context) (*slot, error) {
	admitted := &slot{pool: pool}
	var err error
	if pool.requestCount.Add(1) > int64(pool.slotCount+maxQueuedRequestCount) {
		err = wrapStorageError(fmt.Errorf("%d requests are running (--promql-max-concurrency) and %d are queued", pool.slotCount, maxQueuedRequestCount))
	} else if err = admitted.acquire(ctx); err == nil {
		return admitted, nil
	}
	admitted.release()
	return nil, err
}

func (held *slot) acquire(ctx context.Context) error {
	if err := held.pool.running.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for one of %d running requests: %w", held.pool.slotCount, err)
	}
	held.isHeld = true
	return nil
}

// release ends the request.
func (held *slot) release() {
	if held.pool.requestCount.Add(-1); held.isHeld {
		held.pool.running.Release(1)
	}
}

// releaseDuring calls wait, without the slot unless too many requests are waiting. The request must end after an error.
func (held *slot) releaseDuring(ctx context.Context, wait func() error) error {
	if !held.isHeld || !held.pool.waiting.TryAcquire(1) {
		return wait()
	}
	defer held.pool.waiting.Release(1)
	held.pool.running.Release(1)
	held.isHeld = false
	waitErr := wait()
	var err error
	cpulimit.Exclude(ctx, func() { err = held.acquire(ctx) })
	return cmp.Or(err, waitErr)
}
