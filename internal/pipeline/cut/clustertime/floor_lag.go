package clustertime

import (
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// lagSampleDuration gives the end of a lag as much evidence as the confirmation of downtime.
const lagSampleDuration = downtimeVoteSeconds * time.Second

// raiseFloorLag adds the possible error of a step that has just been confirmed. That is at most the step, so the
// lag delays no window until the lateness has passed. By then, current requests have ended it.
func raiseFloorLag(record *state.Coordinator, settings state.Settings, step *state.ClockStep) {
	lag := &record.FloorLag
	if step.GetSeconds() <= 0 {
		return
	}
	if lag.MaxSeconds == 0 { // Otherwise the counted delays include an earlier error.
		lag.UsualDelaySeconds = record.RequestDelays.FindMedianSeconds(settings.Lateness)
	}
	errorSeconds := min(step.GetSeconds(), state.ComputeVoteToleranceSeconds(settings.Lateness))
	lag.MaxSeconds = min(lag.MaxSeconds+errorSeconds, computeMaxRefusedAgeSeconds(settings))
	lag.Delays = state.RequestDelays{}
	if lag.MaxSeconds == 0 {
		*lag = state.FloorLag{}
	}
}

// lowerFloorLag adds the requests of one tick to the sample, and limits the lag to the excess delay of a whole sample.
func lowerFloorLag(record *state.Coordinator, settings state.Settings, added state.RequestDelays) {
	lag, uptime := &record.FloorLag, record.Latest.Uptime
	if lag.MaxSeconds == 0 {
		return
	}
	if lag.Delays == (state.RequestDelays{}) {
		if added == (state.RequestDelays{}) {
			return
		}
		lag.IsActive, lag.SampleEnd = true, uptime+lagSampleDuration
	}
	lag.Delays.Add(added)
	if uptime < lag.SampleEnd {
		return
	}
	medianSeconds := lag.Delays.FindMedianSeconds(settings.Lateness)
	lag.Delays, lag.SampleEnd = state.RequestDelays{}, 0
	switch {
	case medianSeconds <= lag.UsualDelaySeconds:
		*lag = state.FloorLag{}
	case medianSeconds < state.ToSeconds(settings.Lateness): // The last bucket is unbounded.
		lag.MaxSeconds = min(lag.MaxSeconds, medianSeconds-lag.UsualDelaySeconds)
	}
}
