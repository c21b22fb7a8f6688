package state

import "time"

// FloorLag keeps the admission floor back after a confirmed forward ClockStep. A vote allows for late requests, so it
// also confirms clocks that are somewhat ahead. Their error is the amount by which the requests' delay has grown.
// The zero value means no lag.
type FloorLag struct {
	// MaxSeconds bounds the error. Only another step raises it.
	MaxSeconds int64 `json:"max_seconds"`
	// UsualDelaySeconds is the median delay before the step, or 0 if that is unknown.
	UsualDelaySeconds int64 `json:"usual_delay_seconds,omitempty"`
	// IsActive is true from the first request after the step, so windows close on time in an idle cluster.
	IsActive bool `json:"is_active,omitempty"`
	// Delays counts the requests of the current sample, which ends at the coordinator uptime SampleEnd.
	Delays    RequestDelays `json:"delays,omitzero"`
	SampleEnd time.Duration `json:"sample_end,omitempty"`
}

// GetSeconds returns how much later than the lateness windows close.
func (lag FloorLag) GetSeconds() int64 {
	if !lag.IsActive {
		return 0
	}
	return lag.MaxSeconds
}
