package benchmark

import (
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// AttemptStatistics describes attempts at healthy collectors.
type AttemptStatistics struct {
	FirstAttemptCount int64
	Latencies         load.LatencyHistogram // Of first attempts, from the due time to any reply or timeout.
	// Retries included.
	RefusedCount, InDoubtCount int64
}

func (statistics *AttemptStatistics) addAttempt(attempt *load.Attempt) {
	if attempt.RetryCount == 0 {
		statistics.FirstAttemptCount++
		statistics.Latencies.AddLatency(attempt.ComputeLatency())
	}
	switch attempt.Outcome {
	case load.OutcomeRefused:
		statistics.RefusedCount++
	case load.OutcomeInDoubt:
		statistics.InDoubtCount++
	default:
	}
}

// FaultReport describes the attempts that were due in the faultObservationPeriod after a fault began.
type FaultReport struct {
	Fault
	AttemptStatistics
}

// attemptTracker condenses the attempts of all sources. It is safe for concurrent use.
type attemptTracker struct {
	start        time.Time
	nodeIDsByURL map[string]string

	mutex                 sync.Mutex
	acknowledgedSpanCount int64
	healthy               AttemptStatistics
	faults                []*FaultReport
}

func newAttemptTracker(start time.Time, nodes []localcluster.Node, faults []Fault) *attemptTracker {
	tracker := &attemptTracker{start: start, nodeIDsByURL: map[string]string{}}
	for _, node := range nodes {
		tracker.nodeIDsByURL[node.FormatGRPCURL()], tracker.nodeIDsByURL[node.OTLPHTTP] = node.ID, node.ID
	}
	for _, fault := range faults {
		tracker.faults = append(tracker.faults, &FaultReport{Fault: fault})
	}
	return tracker
}

func (tracker *attemptTracker) addAttempt(attempt load.Attempt) {
	computeOffset := func(unixNanos int64) time.Duration { return time.Duration(unixNanos - tracker.start.UnixNano()) }
	due, sent, replied := computeOffset(attempt.DueUnixNanos), computeOffset(attempt.SentUnixNanos), computeOffset(attempt.RepliedUnixNanos)
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if attempt.Outcome == load.OutcomeAcknowledged && !attempt.IsDuplicate {
		tracker.acknowledgedSpanCount += attempt.SpanCount - attempt.RejectedSpanCount
	}
	if slices.ContainsFunc(tracker.faults, func(fault *FaultReport) bool {
		return fault.overlapsPeriod(tracker.nodeIDsByURL[attempt.Endpoint], sent-faultObservationPeriod, replied)
	}) {
		return
	}
	tracker.healthy.addAttempt(&attempt)
	for _, fault := range tracker.faults {
		if due >= fault.offset && due < fault.offset+faultObservationPeriod {
			fault.addAttempt(&attempt)
		}
	}
}

func (tracker *attemptTracker) countAcknowledgedSpans() int64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.acknowledgedSpanCount
}
