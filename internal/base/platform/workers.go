package platform

import (
	"runtime"
	"sync/atomic"
	"time"
)

// cpuTimePerWorker leaves one worker to the flushes of a collector with up to about 24,000 spans/s. Each further one
// takes about 70 MiB.
const cpuTimePerWorker = 500 * time.Millisecond

func (systemScheduler) CountWorkers(cpuTime time.Duration) int {
	return min(1+int(cpuTime/cpuTimePerWorker), CoreCount)
}

// helperCount is the number of goroutines that the running calls of Workers.Run have added to their callers.
var helperCount atomic.Int64

// ProcessorRequests wakes the tuning governor when Workers.Run starts more goroutines than GOMAXPROCS.
var ProcessorRequests = make(chan struct{}, 1)

// CountRequestedProcessors returns the number of processors that the running calls of Workers.Run can use at least.
func CountRequestedProcessors() int { return 1 + int(helperCount.Load()) }

// Workers runs the steps of one long computation on Count goroutines. The zero value runs them on the caller's.
type Workers struct {
	Scheduler Scheduler
	Count     int
}

// Run is RunParallel for calls that mostly compute. If they occupy every processor, YieldOnlyProcessor yields.
func (workers Workers) Run(count int, run func(index int) error) error {
	if concurrency := min(workers.Count, count); concurrency > 1 {
		if helperCount.Add(int64(concurrency-1)) >= int64(runtime.GOMAXPROCS(0)) && runtime.GOMAXPROCS(0) < CoreCount {
			select {
			case ProcessorRequests <- struct{}{}:
			default:
			}
		}
		defer helperCount.Add(int64(1 - concurrency))
		return RunParallel(workers.Scheduler, count, concurrency, run)
	}
	for index := range count {
		if err := run(index); err != nil {
			return err
		}
	}
	return nil
}

// ForEach is Run for calls that cannot fail.
func (workers Workers) ForEach(count int, run func(index int)) {
	_ = workers.Run(count, func(index int) error {
		run(index)
		return nil
	})
}
