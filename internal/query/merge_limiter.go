package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
)

// These are shares of the node's memory.
const (
	// A merge of up to 1/exemptMergeDivisor needs no reservation. The concurrency of requests bounds those.
	exemptMergeDivisor = 1000
	// The merges of up to 1/smallMergeDivisor share one pool, so they never wait for larger ones, which share another.
	smallMergeDivisor = 40
	mergePoolDivisor  = 10
	// shardMemoryDivisor is for merge.LargeReader.LimitMemory.
	shardMemoryDivisor = 5
	// A merge that exceeds its pool runs alone in it. One above maxMergePercent is refused.
	maxMergePercent = 50
)

const (
	mergeWaitTimeout  = 30 * time.Second
	mergePollInterval = 50 * time.Millisecond
)

// mergeLimiter bounds the memory of all merges that a node's requests run on demand.
type mergeLimiter struct {
	memoryBytes  int64
	small, large memoryPool
}

// newMergeLimiter returns a limiter without a limit if memoryBytes is 0.
func newMergeLimiter(scheduler platform.Scheduler, memoryBytes int64) *mergeLimiter {
	if memoryBytes <= 0 {
		memoryBytes = math.MaxInt64
	}
	capacityBytes := memoryBytes / mergePoolDivisor
	return &mergeLimiter{
		memoryBytes: memoryBytes,
		small:       memoryPool{scheduler: scheduler, capacityBytes: capacityBytes},
		large:       memoryPool{scheduler: scheduler, capacityBytes: capacityBytes},
	}
}

func (limiter *mergeLimiter) isExempt(byteCount int64) bool {
	return byteCount <= limiter.memoryBytes/exemptMergeDivisor
}

func (limiter *mergeLimiter) isSmall(byteCount int64) bool {
	return byteCount <= limiter.memoryBytes/smallMergeDivisor
}

func (limiter *mergeLimiter) selectPool(byteCount int64) *memoryPool {
	if limiter.isSmall(byteCount) {
		return &limiter.small
	}
	return &limiter.large
}

// reserveMemory waits until a merge of byteCount may run. A caller must hold no other reservation.
func (limiter *mergeLimiter) reserveMemory(ctx context.Context, byteCount int64) (release func(), err error) {
	switch {
	case limiter.isExempt(byteCount):
		return func() {}, nil
	case byteCount <= limiter.memoryBytes/100*maxMergePercent:
		return limiter.selectPool(byteCount).reserveMemory(ctx, byteCount)
	default:
		return nil, fmt.Errorf("merging an unfinished window needs %d MiB, above the limit of %d%% of the node's %d MiB of memory; "+
			"retry after it has sealed, or query a node with more memory", byteCount>>20, maxMergePercent, limiter.memoryBytes>>20)
	}
}

// memoryPool is a weighted FIFO semaphore that blocks through a platform.Scheduler.
type memoryPool struct {
	scheduler     platform.Scheduler
	capacityBytes int64
	mutex         sync.Mutex
	// queue is in order of arrival. Its longest prefix that fits in capacityBytes is granted, and at least its first entry.
	queue        []*reservation
	grantedCount int
}

type reservation struct {
	byteCount int64
	granted   platform.Event
}

func (pool *memoryPool) updateQueue(update func()) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	update()
	pool.grantedCount = 0
	var totalBytes int64
	for index, entry := range pool.queue {
		if totalBytes += entry.byteCount; index > 0 && totalBytes > pool.capacityBytes {
			return
		}
		entry.granted.Set()
		pool.grantedCount++
	}
}

func (pool *memoryPool) countWaiters() int {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return len(pool.queue) - pool.grantedCount
}

func (pool *memoryPool) reserveMemory(ctx context.Context, byteCount int64) (release func(), err error) {
	entry := &reservation{byteCount: byteCount, granted: pool.scheduler.NewEvent()}
	pool.updateQueue(func() { pool.queue = append(pool.queue, entry) })
	release = func() {
		pool.updateQueue(func() {
			pool.queue = slices.DeleteFunc(pool.queue, func(other *reservation) bool { return other == entry })
		})
	}
	deadline := pool.scheduler.Uptime() + mergeWaitTimeout
	cpulimit.Exclude(ctx, func() {
		for err == nil && !entry.granted.Wait(mergePollInterval) {
			if err = ctx.Err(); err == nil && pool.scheduler.Uptime() >= deadline {
				err = fmt.Errorf("merging an unfinished window needs %d MiB, which other requests have held for %s; retry", byteCount>>20, mergeWaitTimeout)
			}
		}
	})
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
