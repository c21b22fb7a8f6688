package platform

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// CPUSampleInterval is the least time that a CPUSample covers.
const CPUSampleInterval = time.Second

const (
	// probeInterval is shorter than the pauses of a CPU quota, whose period is usually 100 ms.
	probeInterval = 20 * time.Millisecond
	// maxTimerDelay is the lateness of a timer on an idle machine, with timer slack.
	maxTimerDelay = 5 * time.Millisecond
	// probeIterationCount takes about 10 µs.
	probeIterationCount = 5000
	// LoadSampleCount samples make up CPUSample.LoadPercent, and pauseSampleCount make up PausedPercent.
	LoadSampleCount, pauseSampleCount = 30, 9
	// The steal of an idle machine is the delay of its wakeups, so its busy time counts as at least minBusyCores.
	minBusyCores = 0.5
)

// CPUSample separates the speed of a process's CPU from its load. The zero value means that both are unknown.
type CPUSample struct {
	// ProbeDuration is the wall time of a fixed computation on one core, without the wait for other goroutines. It grows
	// with a slower core, and with the share of the time in which the process or its virtual machine is not scheduled.
	ProbeDuration time.Duration `json:"probe_duration,omitempty"`
	// BusyPercent is the process's CPU time, in percent of the time in which it could run. 100 is one core.
	BusyPercent int `json:"busy_percent,omitempty"`
	// LoadPercent is the CPU time of the recent samples, in percent of what CoreCount cores could have run.
	LoadPercent int `json:"load_percent,omitempty"`
	// PausedPercent is a lower bound on the share of the time in which the process is not scheduled. It is the median of
	// the recent samples, so a single pause does not show.
	PausedPercent int `json:"paused_percent,omitempty"`
}

// MeasureCPUTime returns the user and system time of this process.
func MeasureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// probeTotals adds up the probes of one CPUSample.
type probeTotals struct {
	wallTime, runnableTime, cpuTime time.Duration
	minComputeDuration              time.Duration
	// stealRatio is the time for which the machine's processors waited for their host, per unit of their busy time.
	stealRatio float64
}

// readMachineTimes returns zeros on a system without procfs.
func readMachineTimes() (stat procfs.Stat) {
	if files, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = files.Stat()
	}
	return stat
}

// setSteal records the machine's times at the start and the end of wallTime. A host takes single processors for a few
// milliseconds at a time, which addProbe does not see (journal/slow-hosts.md).
func (totals *probeTotals) setSteal(start, end procfs.CPUStat) {
	sumBusySeconds := func(times procfs.CPUStat) float64 {
		return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
	}
	if start.Idle > 0 { // Otherwise the read has failed.
		totals.stealRatio = max(end.Steal-start.Steal, 0) / max(sumBusySeconds(end)-sumBusySeconds(start), minBusyCores*totals.wallTime.Seconds())
	}
}

// computeAvailableTime is runnableTime, or less with steal. A long pause by the host shows in both, and counts once.
func (totals *probeTotals) computeAvailableTime() time.Duration {
	return min(totals.runnableTime, time.Duration(float64(totals.wallTime)/(1+totals.stealRatio)))
}

// addProbe records a sleep of probeInterval that took wallTime, during which the process used cpuTime. Other goroutines
// delay the wakeup only while they occupy all processors, so the process was not scheduled for any further time.
func (totals *probeTotals) addProbe(wallTime, cpuTime, computeDuration time.Duration, processorCount int) {
	if totals.wallTime == 0 || computeDuration < totals.minComputeDuration {
		totals.minComputeDuration = computeDuration
	}
	totals.wallTime, totals.cpuTime = totals.wallTime+wallTime, totals.cpuTime+cpuTime
	totals.runnableTime += min(wallTime, max(probeInterval+maxTimerDelay, cpuTime/time.Duration(processorCount)))
}

func (totals *probeTotals) computeSample() CPUSample {
	slowdown := float64(totals.wallTime) / float64(totals.computeAvailableTime())
	return CPUSample{
		ProbeDuration: time.Duration(float64(totals.minComputeDuration) * slowdown),
		BusyPercent:   int(100 * totals.cpuTime / totals.computeAvailableTime()),
	}
}

// summarizeHistory returns the sample of the last element of history, with the measurements that cover several.
func summarizeHistory(history []probeTotals, processorCount int) CPUSample {
	var availableTime, cpuTime time.Duration
	var pausedPercents [pauseSampleCount]int
	for index, totals := range history {
		availableTime, cpuTime = availableTime+totals.computeAvailableTime(), cpuTime+totals.cpuTime
		pausedPercents[index%pauseSampleCount] = int(100 * (totals.wallTime - totals.runnableTime) / totals.wallTime)
	}
	slices.Sort(pausedPercents[:])
	sample := history[len(history)-1].computeSample()
	sample.LoadPercent = min(int(100*cpuTime/availableTime)/processorCount, 100)
	sample.PausedPercent = pausedPercents[pauseSampleCount/2]
	return sample
}

// probeState keeps the compiler from removing the computation.
var probeState atomic.Uint64

// timeComputation runs a chain of dependent instructions, which uses no memory and hardly competes with a sibling thread.
func timeComputation() time.Duration {
	startTime, value := time.Now(), probeState.Load()
	for range probeIterationCount {
		value = (value ^ value>>29) * 0x9e3779b97f4a7c15
	}
	probeState.Store(value | 1)
	return time.Since(startTime)
}

// StartCPUProbe samples this process until ctx ends. The returned function gets the latest sample, and does not block.
func StartCPUProbe(ctx context.Context) func() CPUSample {
	var latest atomic.Pointer[CPUSample]
	latest.Store(&CPUSample{})
	coreCount := CoreCount // Not GOMAXPROCS, which the governor keeps near the cores in use.
	go func() {
		var totals probeTotals
		var history []probeTotals
		machineTimes := readMachineTimes().CPUTotal
		for previousTime, previousCPUTime := time.Now(), MeasureCPUTime(); ctx.Err() == nil; {
			time.Sleep(probeInterval)
			now, cpuTime := time.Now(), MeasureCPUTime()
			totals.addProbe(now.Sub(previousTime), cpuTime-previousCPUTime, timeComputation(), runtime.GOMAXPROCS(0))
			if previousTime, previousCPUTime = now, cpuTime; totals.wallTime >= CPUSampleInterval {
				startTimes := machineTimes
				machineTimes = readMachineTimes().CPUTotal
				totals.setSteal(startTimes, machineTimes)
				history = append(history[max(len(history)+1-LoadSampleCount, 0):], totals)
				sample := summarizeHistory(history, coreCount)
				latest.Store(&sample)
				totals = probeTotals{}
			}
		}
	}()
	return func() CPUSample { return *latest.Load() }
}
