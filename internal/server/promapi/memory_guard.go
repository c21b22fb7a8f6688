package promapi

import (
	"context"
	"fmt"
	"runtime/metrics"
	"sync"
	"time"
)

// The limits of a request are estimates that ignore the node's size, the other requests, and the spare capacity of the
// slices that the engine recycles. So requests are also canceled before they exhaust the memory of the node's other roles.
const (
	memoryCheckInterval = 10 * time.Millisecond
	// maxLiveHeapPercent is below the runtime's soft limit of 90%, so a collection measures the live heap in time.
	maxLiveHeapPercent = 65
	// minHeapGrowthPercent lets small requests run on a node whose other roles exceed maxLiveHeapPercent.
	minHeapGrowthPercent = 5
)

// readLiveHeapBytes returns the heap that the last garbage collection retained.
func readLiveHeapBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// startMemoryGuard calls cancel once the live heap exceeds maxLiveHeapPercent of memoryBytes, and has grown by
// minHeapGrowthPercent of it since the start. stop ends the guard, and returns an error if it called cancel.
func startMemoryGuard(memoryBytes int64, readLiveBytes func() int64, cancel context.CancelFunc) (stop func() error) {
	if memoryBytes <= 0 {
		return func() error { return nil }
	}
	minLiveBytes, stopped, result := readLiveBytes(), make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(result)
		for ticks := time.Tick(memoryCheckInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			liveBytes := readLiveBytes()
			minLiveBytes = min(minLiveBytes, liveBytes)
			if liveBytes > max(memoryBytes/100*maxLiveHeapPercent, minLiveBytes+memoryBytes/100*minHeapGrowthPercent) {
				cancel()
				result <- wrapStorageError(fmt.Errorf("the node's live heap grew to %d MiB during the request, above the limit of %d%% of its "+
					"%d MiB of memory; retry, narrow the query, or lower --promql-max-concurrency", liveBytes>>20, maxLiveHeapPercent, memoryBytes>>20))
				return
			}
		}
	}()
	return sync.OnceValue(func() error {
		close(stopped)
		return <-result
	})
}
