package state

import "slices"

// InterruptionCause says why clients could not deliver spans.
type InterruptionCause string

// The causes that affect single collectors.
const (
	// CauseRefused is a retryable error for a request whose end times the collector has read.
	CauseRefused InterruptionCause = "refused"
	// CauseOverloaded is a retryable error for an unread request, which may hold spans of any open window.
	CauseOverloaded InterruptionCause = "overloaded"
)

// The causes of an outage, which is an interruption of all collectors.
const (
	// CauseWorkersFull means that Coordinator.Refusal was set.
	CauseWorkersFull InterruptionCause = "workers_full"
	// CauseNoCollector means that each collector was unreachable or refusing.
	CauseNoCollector InterruptionCause = "no_collector"
	// CauseDowntime means that no coordinator was running either.
	CauseDowntime InterruptionCause = "downtime"
)

// MaxRetryDelaySeconds is the default max_interval between two attempts of the OpenTelemetry Collector.
const MaxRetryDelaySeconds = 30

// Interruption says that clients may hold, or may have dropped, spans that end in [Start, End].
type Interruption struct {
	Cause InterruptionCause `json:"cause"`
	// Collectors holds the sorted IDs of the first few affected collectors. It is empty for an outage.
	Collectors []string `json:"collectors,omitempty"`
	// Start lies in the first affected window. End is the latest cluster time at which a delivery may have failed.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// IsOngoing is true for an outage after which no collector has accepted spans yet.
	IsOngoing bool `json:"is_ongoing,omitempty"`
}

// IsOutage reports whether the interruption affects all collectors.
func (interruption Interruption) IsOutage() bool { return len(interruption.Collectors) == 0 }

// IsOpen reports whether results that hold the spans acknowledged before mergedTime may still lack clients' retries.
func (interruption Interruption) IsOpen(mergedTime int64) bool {
	if interruption.IsOutage() { // Its windows keep their warning, so it need not wait for the slowest retry.
		return interruption.IsOngoing || mergedTime < interruption.End+SettleDelaySeconds
	}
	return mergedTime < interruption.End+MaxRetryDelaySeconds
}

// FindOngoingOutage returns the element of Interruptions that is ongoing, or nil.
func (coordinator *Coordinator) FindOngoingOutage() *Interruption {
	index := slices.IndexFunc(coordinator.Interruptions, func(entry Interruption) bool { return entry.IsOngoing })
	if index < 0 {
		return nil
	}
	return &coordinator.Interruptions[index]
}
