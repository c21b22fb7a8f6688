// Package tuning adapts Go's runtime to a process that does many small pieces of work with idle
// time between them. journal/runtime-cost.md has the gain of each measure.
package tuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// The process is sampled once per cpuTimePerSample that it uses, within the two intervals.
	minInterval      = 50 * time.Millisecond
	maxInterval      = 500 * time.Millisecond
	cpuTimePerSample = 15 * time.Millisecond

	// Between collections the heap may grow by a quarter of the live data up to smallHeapBytes, by half of the rest, and
	// at least by minGarbageBytes. The quarter keeps a light collector under 200 MiB.
	smallHeapBytes  = 128 << 20
	minGarbageBytes = 14 << 20
	// garbageBytesPerCore is added to minGarbageBytes for each core in use.
	garbageBytesPerCore = 256 << 20
)

// RunGovernor keeps GOMAXPROCS near the number of cores in use until ctx ends. With an idle
// processor, every goroutine handoff wakes a thread, which costs more than the work that is handed
// off. It also scales GOGC to the load. The variables GOMAXPROCS and GOGC turn either off.
func RunGovernor(ctx context.Context) {
	processors, liveHeap := newProcessorController(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	sampleTime, cpuTime := time.Now(), platform.MeasureCPUTime()
	var cores, averageCores float64
	for garbagePercent := 100; ctx.Err() == nil; {
		interval := max(time.Duration(min(float64(cpuTimePerSample)/cores, float64(maxInterval))), minInterval)
		if processors.isSaturated() {
			interval = minInterval
		}
		processors.serveRequests(interval)
		now, used := time.Now(), platform.MeasureCPUTime()
		cores = float64(used-cpuTime) / float64(now.Sub(sampleTime))
		processors.addSample(cores, countReadyGoroutines(), now.Sub(sampleTime))
		sampleTime, cpuTime, averageCores = now, used, 0.99*averageCores+0.01*cores
		platform.HasIdleCores.Store(processors.hasIdleCores())
		processors.applyCount()
		metrics.Read(liveHeap)
		target := computeGarbagePercent(max(float64(liveHeap[0].Value.Uint64()), 4<<20), averageCores)
		// A change stops the world, so small ones are skipped.
		if os.Getenv("GOGC") == "" && 4*max(target, garbagePercent) > 5*min(target, garbagePercent) {
			garbagePercent = target
			debug.SetGCPercent(garbagePercent)
		}
	}
}

// computeGarbagePercent returns GOGC for a process that uses usedCores.
func computeGarbagePercent(liveBytes, usedCores float64) int {
	garbageBytes := max(minGarbageBytes+usedCores*garbageBytesPerCore, liveBytes/2-min(liveBytes, smallHeapBytes)/4)
	return int(100 * garbageBytes / liveBytes)
}
