package promapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
)

const (
	// admittedPerSlot times Limits.MaxConcurrency requests may be past the queue.
	admittedPerSlot = 16
	// Up to longWaitsPerSlot times Limits.MaxConcurrency of them may wait for large windows. Each holds no slot if it has
	// loaded at most maxWaitingSampleBytes.
	longWaitsPerSlot      = admittedPerSlot * 3 / 4
	maxWaitingSampleBytes = 256 << 10
)

// slotPool bounds the requests that hold samples. An admitted request that has none yet holds no slot while it waits for
// other nodes, so the latency of etcd or of a worker does not limit the throughput.
type slotPool struct {
	slotCount         int
	admitted, running *semaphore.Weighted
	// requestCount includes the queued requests.
	requestCount  atomic.Int64
	longWaitCount atomic.Int64
}

func newSlotPool(slotCount int) *slotPool {
	return &slotPool{
		slotCount: slotCount, running: semaphore.NewWeighted(int64(slotCount)), admitted: semaphore.NewWeighted(int64(admittedPerSlot * slotCount)),
	}
}

// slot belongs to the goroutine of one request.
type slot struct {
	pool   *slotPool
	isHeld bool
}

// admitRequest returns a slot that is not held yet. It fails at once if the queue is full.
func (pool *slotPool) admitRequest(ctx context.Context) (*slot, error) {
	var err error
	if pool.requestCount.Add(1) > int64(pool.slotCount+maxQueuedRequestCount) {
		err = wrapStorageError(fmt.Errorf("%d requests are running (--promql-max-concurrency) and %d are queued", pool.slotCount, maxQueuedRequestCount))
	} else if err = pool.acquireSemaphore(ctx, pool.admitted); err == nil {
		return &slot{pool: pool}, nil
	}
	pool.requestCount.Add(-1)
	return nil, err
}

func (pool *slotPool) acquireSemaphore(ctx context.Context, permits *semaphore.Weighted) (err error) {
	if cpulimit.Exclude(ctx, func() { err = permits.Acquire(ctx, 1) }); err != nil {
		return fmt.Errorf("wait for one of %d running requests: %w", pool.slotCount, err)
	}
	return nil
}

func (held *slot) releaseIfHeld() {
	if held.isHeld {
		held.isHeld = false
		held.pool.running.Release(1)
	}
}

// endRequest must be called once.
func (held *slot) endRequest() {
	held.releaseIfHeld()
	held.pool.admitted.Release(1)
	held.pool.requestCount.Add(-1)
}

// acquireAfter calls wait without the slot, and then acquires it. After an error the request must load nothing more.
func (held *slot) acquireAfter(ctx context.Context, wait func() error) error {
	held.releaseIfHeld()
	waitErr := wait()
	err := held.pool.acquireSemaphore(ctx, held.pool.running)
	held.isHeld = err == nil
	return cmp.Or(err, waitErr)
}

// acquireAfterLongWait is acquireAfter for a wait of seconds. It fails at once rather than take the admissions of other requests.
func (held *slot) acquireAfterLongWait(ctx context.Context, wait func() error) error {
	return held.acquireAfter(ctx, func() error {
		defer held.pool.longWaitCount.Add(-1)
		if limit := int64(longWaitsPerSlot * held.pool.slotCount); held.pool.longWaitCount.Add(1) > limit {
			return fmt.Errorf("%d requests are waiting for the results of large rules (%d times --promql-max-concurrency); retry later", limit, longWaitsPerSlot)
		}
		return wait()
	})
}
