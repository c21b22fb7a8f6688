package overload

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	// The queue is long once most requests have waited for onsetAge throughout onsetDuration. A burst or a busy machine
	// causes less. Once there is a limit, targetAge for one period is enough.
	onsetAge      = 400 * time.Millisecond
	onsetDuration = time.Second
	targetAge     = 120 * time.Millisecond
	// A request that has waited for less than spareAge shows that there is CPU time beyond the limit.
	spareAge = 60 * time.Millisecond
	// A wait of reduce is a fault once it has lasted for minFaultDuration.
	minFaultDuration = 1500 * time.Millisecond
	// Status reports a reduce that has computed for behindFlushCount flush intervals without becoming idle.
	behindFlushCount = 2
)

// loadLevel is a detector's report on one period.
type loadLevel int

const (
	loadLow loadLevel = iota
	loadUnknown
	loadExcessive
)

// queueDetector watches the time for which requests wait before they are read.
type queueDetector struct {
	// The counts are of this period. Most requests must be late, so that one slow connection causes no refusal.
	requestCount, lateCount int
	lateDuration            time.Duration // Of consecutive periods.
	catchUpEnd              time.Duration
}

func (detector *queueDetector) addFault(duration, now time.Duration) {
	detector.catchUpEnd = max(detector.catchUpEnd, now+min(catchUpFactor*duration, maxCatchUpDuration))
}

func (detector *queueDetector) addRequest(age time.Duration, hasLimit bool) {
	detector.requestCount++
	if age > onsetAge || hasLimit && age > targetAge {
		detector.lateCount++
	}
}

func (detector *queueDetector) finishPeriod(step, now time.Duration, hasLimit bool) loadLevel {
	isLate := 2*detector.lateCount > detector.requestCount && (hasLimit || now >= detector.catchUpEnd)
	detector.requestCount, detector.lateCount = 0, 0
	if !isLate {
		detector.lateDuration = 0
		return loadLow
	}
	detector.lateDuration += step
	if hasLimit || detector.lateDuration >= onsetDuration {
		return loadExcessive
	}
	return loadUnknown
}

// ReduceState is an observation of a collector's reduce.
type ReduceState struct {
	// IsRunning is set during an attempt to reduce the backlog, whether it is computing or waiting for another node.
	IsRunning bool
	// ProgressCount rises several times in each period in which reduce computes, and FailureCount with each failure.
	ProgressCount, FailureCount int64
}

// backlogDetector finds out whether the age of the backlog grows for lack of CPU time. A flush normally covers the
// spans of one flushInterval, so that is the case once reduce has computed for longer without becoming idle. The age
// itself would not do, because it also grows while reduce waits for a worker or for the metadata store.
type backlogDetector struct {
	flushInterval time.Duration
	getState      func() ReduceState
	hasIdleCores  func() bool
	previous      ReduceState
	// computeDuration is the time for which reduce has computed since it was idle or failed.
	computeDuration time.Duration
	// waitDuration is the time for which it has been blocked without progress.
	waitDuration time.Duration
	// idleTimeout is the time until the next flush is due. Reduce is blocked if it stays idle for longer.
	idleTimeout time.Duration
	// catchUpDuration is how much longer than flushInterval reduce may compute, because it was blocked.
	catchUpDuration time.Duration
}

func (detector *backlogDetector) finishPeriod(step time.Duration, hasLimit bool) loadLevel {
	current, previous := detector.getState(), detector.previous
	detector.previous = current
	if hasLimit {
		detector.catchUpDuration = 0 // Without spare CPU time, reduce does not catch up by itself.
	}
	waitDuration := detector.waitDuration + step
	detector.waitDuration = 0
	switch {
	case current.FailureCount != previous.FailureCount:
		detector.addFault(detector.computeDuration + step)
		detector.computeDuration, detector.idleTimeout = 0, 0
	case current.ProgressCount != previous.ProgressCount, current.IsRunning && !detector.hasIdleCores():
		return detector.addComputation(step)
	case !current.IsRunning && detector.computeDuration > 0:
		detector.idleTimeout = detector.flushInterval - detector.computeDuration%detector.flushInterval
		detector.computeDuration = 0
	case current.IsRunning && hasLimit && detector.computeDuration > 0:
		return detector.addComputation(step) // The commits of an overloaded cluster are slow, but that is no fault.
	case current.IsRunning || detector.idleTimeout <= 0:
		detector.addWait(waitDuration, step)
	default:
		detector.idleTimeout -= step
		detector.catchUpDuration = max(detector.catchUpDuration-catchUpFactor*step, 0)
	}
	return loadLow
}

// addWait takes a wait that has lasted for duration, of which step is new. Every flush has short waits for other nodes,
// which together would excuse any delay.
func (detector *backlogDetector) addWait(duration, step time.Duration) {
	detector.waitDuration = duration
	if duration-step >= minFaultDuration {
		detector.addFault(step)
	} else if duration >= minFaultDuration {
		detector.addFault(duration)
	}
}

func (detector *backlogDetector) addFault(duration time.Duration) {
	detector.catchUpDuration = min(detector.catchUpDuration+catchUpFactor*duration, maxCatchUpDuration)
}

func (detector *backlogDetector) addComputation(step time.Duration) loadLevel {
	detector.computeDuration += step
	switch {
	case detector.hasIdleCores(): // A refusal would give reduce no further CPU time.
		return loadLow
	case detector.computeDuration <= detector.flushInterval:
		return loadUnknown
	case detector.catchUpDuration > 0:
		detector.catchUpDuration -= step
		return loadUnknown
	default:
		return loadExcessive
	}
}

// needsCPUTime reports whether admitting more requests would delay a running reduce.
func (detector *backlogDetector) needsCPUTime() bool {
	return detector.previous.IsRunning && !detector.hasIdleCores()
}

// listProblems reports a reduce that has fallen behind by its own computation.
func (detector *backlogDetector) listProblems() []string {
	if detector.computeDuration <= behindFlushCount*detector.flushInterval {
		return nil
	}
	problem := fmt.Sprintf("behind: it has evaluated rules for %s without catching up, so its results are late",
		detector.computeDuration.Round(time.Second))
	return []string{api.AddRemedy(problem, "give it more CPU time, add collectors, or remove costly rules")}
}
