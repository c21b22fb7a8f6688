package tuning

import (
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// GOMAXPROCS doubles above maxUtilization, and after shrinkDelay falls to what gives targetUtilization.
	maxUtilization    = 0.8
	targetUtilization = 0.6
	shrinkDelay       = 500 * time.Millisecond
	// A sample may coincide with a batch of requests, so the demand for processors is the mean of demandSampleCount.
	demandSampleCount = 4
	// A process has idle cores below saturatedUtilization. busyAveragingDuration is the time constant of that measurement.
	saturatedUtilization  = 0.9
	busyAveragingDuration = time.Second
)

// countReadyGoroutines returns the number of goroutines other than the caller that run or wait for a processor.
func countReadyGoroutines() int {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples[:])
	return max(int(samples[0].Value.Uint64()+samples[1].Value.Uint64())-1, 0)
}

// processorController selects GOMAXPROCS.
//
// CPU time alone does not show that all processors are busy: a process whose host or neighbors take half of the time
// uses half a core per processor at most. So a processor also counts as busy while a goroutine is ready for it.
type processorController struct {
	processorCount, maxProcessorCount int
	// demands holds the latest numbers of ready goroutines, of at most processorCount. The oldest is first.
	demands       [demandSampleCount]int
	peakBusyCount float64
	// These are averaged separately, because the maximum of two varying samples overestimates both.
	averageUsedCores, averageDemand float64
	timeUntilShrink                 time.Duration
}

func newProcessorController() *processorController {
	return &processorController{processorCount: platform.CoreCount, maxProcessorCount: platform.CoreCount}
}

// addSample takes the cores that the process has used during elapsed, and its ready goroutines at the end of that.
func (controller *processorController) addSample(usedCores float64, readyCount int, elapsed time.Duration) {
	copy(controller.demands[:], controller.demands[1:])
	controller.demands[demandSampleCount-1] = min(readyCount, controller.processorCount)
	demandSum := 0
	for _, demand := range controller.demands {
		demandSum += demand
	}
	busyCount := max(usedCores, float64(demandSum)/demandSampleCount)
	controller.peakBusyCount = max(controller.peakBusyCount, busyCount)
	weight := min(float64(elapsed)/float64(busyAveragingDuration), 1)
	controller.averageUsedCores += weight * (usedCores - controller.averageUsedCores)
	controller.averageDemand += weight * (float64(demandSum)/demandSampleCount - controller.averageDemand)
	controller.timeUntilShrink -= elapsed
	if busyCount > maxUtilization*float64(controller.processorCount) {
		controller.processorCount = min(2*controller.processorCount, controller.maxProcessorCount)
	} else if controller.timeUntilShrink < 0 {
		neededCount := max(int(math.Ceil(controller.peakBusyCount/targetUtilization)), 1)
		controller.processorCount = min(controller.processorCount, neededCount)
		controller.timeUntilShrink, controller.peakBusyCount = shrinkDelay, 0
	}
}

// raiseCount gives a parallel computation its processors for at least shrinkDelay. The samples alone would take up to
// 0.7 s to find its demand in an idle process. See journal/large-rule-pace.md.
func (controller *processorController) raiseCount(requestedCount int) {
	if requestedCount > 1 && requestedCount >= controller.processorCount {
		controller.processorCount, controller.timeUntilShrink = min(requestedCount, controller.maxProcessorCount), shrinkDelay
	}
}

// applyCount sets GOMAXPROCS, unless the variable of that name does.
func (controller *processorController) applyCount() {
	controller.raiseCount(platform.CountRequestedProcessors())
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(controller.processorCount)
	}
}

// serveRequests applies platform.ProcessorRequests for duration.
func (controller *processorController) serveRequests(duration time.Duration) {
	for timeout := time.After(duration); ; {
		select {
		case <-platform.ProcessorRequests:
			controller.applyCount()
		case <-timeout:
			return
		}
	}
}

// isSaturated reports whether the latest sample has found a ready goroutine for each processor.
func (controller *processorController) isSaturated() bool {
	return controller.demands[demandSampleCount-1] >= controller.processorCount
}

func (controller *processorController) hasIdleCores() bool {
	return max(controller.averageUsedCores, controller.averageDemand) < saturatedUtilization*float64(controller.maxProcessorCount)
}
