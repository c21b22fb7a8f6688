// Package steptime accounts for the time of the pipeline's steps on one node.
package steptime

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Step names a step of the pipeline.
type Step string

// The steps. Flush, which only has a delay, is the coordinator's permission to evaluate a cut.
const (
	Flush   Step = "flush"
	Decide  Step = "decide"
	Reduce  Step = "reduce"
	Combine Step = "combine"
	Store   Step = "store"
	Merge   Step = "merge"
)

// Activity is what a task does or waits for.
type Activity string

// The activities. Computing is the part of a task's runs that no other activity covers, including waits for a CPU.
const (
	Input     Activity = "input"
	Fetching  Activity = "fetching"
	Computing Activity = "computing"
	Copying   Activity = "copying"
	Disk      Activity = "disk"
	Metadata  Activity = "etcd"
)

var (
	waits = []Activity{Fetching, Copying, Disk, Metadata}
	// delayBoundsSeconds are the upper bounds of the histogram's buckets.
	delayBoundsSeconds = []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10, 15, 20, 30, 60, 120}
)

// Delays is a cumulative histogram.
type Delays struct {
	Count      uint64
	SumSeconds float64
	// Buckets holds the number of delays up to each bound in seconds.
	Buckets map[float64]uint64
}

// Totals are the measurements of one step. They never decrease.
type Totals struct {
	// Times is summed over the step's tasks. It is empty until one has run.
	Times  map[Activity]time.Duration
	Delays Delays

	runTime time.Duration
}

// Recorder is safe for concurrent use. The zero value is ready.
type Recorder struct {
	mutex sync.Mutex
	steps map[Step]*Totals
}

func (recorder *Recorder) updateTotals(step Step, update func(*Totals)) {
	if !slices.Contains([]Step{Flush, Decide, Reduce, Combine, Store, Merge}, step) {
		return
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.steps == nil {
		recorder.steps = map[Step]*Totals{}
	}
	if recorder.steps[step] == nil {
		recorder.steps[step] = &Totals{Times: map[Activity]time.Duration{}, Delays: Delays{Buckets: map[float64]uint64{}}}
	}
	update(recorder.steps[step])
}

// AddWait records that a run of step was blocked for duration. It ignores other steps than those of this package.
func (recorder *Recorder) AddWait(step Step, activity Activity, duration time.Duration) {
	recorder.updateTotals(step, func(totals *Totals) { totals.Times[activity] += max(duration, 0) })
}

// AddRun records a finished run of one of step's tasks, which had waited for its input for idleTime.
func (recorder *Recorder) AddRun(step Step, idleTime, runTime time.Duration) {
	recorder.updateTotals(step, func(totals *Totals) {
		totals.runTime += runTime
		computingTime := totals.runTime
		for _, activity := range waits {
			totals.Times[activity] += 0 // Every series exists from the first run on.
			computingTime -= totals.Times[activity]
		}
		// The waits include those of other tasks' unfinished runs.
		totals.Times[Computing] = max(totals.Times[Computing], computingTime)
		totals.Times[Input] += idleTime
	})
}

// AddDelay records the time from the commit of a cut until one task of step had committed it.
func (recorder *Recorder) AddDelay(step Step, delay time.Duration) {
	recorder.updateTotals(step, func(totals *Totals) {
		totals.Delays.Count++
		totals.Delays.SumSeconds += delay.Seconds()
		for _, bound := range delayBoundsSeconds {
			count := totals.Delays.Buckets[bound]
			if delay.Seconds() <= bound {
				count++
			}
			totals.Delays.Buckets[bound] = count
		}
	})
}

// GetTotals returns a copy of the totals of each step that has a measurement.
func (recorder *Recorder) GetTotals() map[Step]Totals {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	copies := make(map[Step]Totals, len(recorder.steps))
	for step, totals := range recorder.steps {
		copied := *totals
		copied.Times, copied.Delays.Buckets = maps.Clone(totals.Times), maps.Clone(totals.Delays.Buckets)
		copies[step] = copied
	}
	return copies
}
