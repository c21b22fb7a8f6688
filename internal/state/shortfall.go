package state

import "time"

// MaxLackingShare is the share of its spans that a settled window may lack, and still be used with only a warning.
const MaxLackingShare = 0.01

// Shortfall estimates what the results lack because some streams have gone missing together.
type Shortfall struct {
	// The spans that end in this range may lack Share of their number.
	TimeRange
	Share float64 `json:"share"`
	// BaselineRate is the spans per second of all streams before the failure. It is 0 once End is final.
	BaselineRate float64 `json:"baseline_rate,omitempty"`
	// MeasuredFrom is the coordinator uptime from which the rate is compared with BaselineRate.
	MeasuredFrom time.Duration `json:"measured_from"`
}

func (snapshot *Snapshot) listShortfalls() []Shortfall {
	if entry := snapshot.Coordinator.FindMissingEntry(); entry != nil {
		return entry.Shortfalls
	}
	return nil
}

// IsWithheld reports whether the window [start, end) is unsealed, and may lack more than MaxLackingShare of its spans.
// That is decided before the window settles, and ends once no stream is missing and their spans are merged.
func (snapshot *Snapshot) IsWithheld(start, end int64) bool {
	return snapshot.EstimateLackingShare(start, end) > MaxLackingShare
}

// EstimateLackingShare returns the share of the spans in [start, end) that may be in missing streams.
// It is 0 if that range is empty or sealed.
func (snapshot *Snapshot) EstimateLackingShare(start, end int64) float64 {
	var lackingSeconds float64
	for _, shortfall := range snapshot.listShortfalls() {
		lackingSeconds += shortfall.Share * float64(max(min(end, shortfall.End)-max(start, shortfall.Start), 0))
	}
	if lackingSeconds == 0 || end <= snapshot.FindSealedBoundary() {
		return 0
	}
	return lackingSeconds / float64(end-start)
}

// ListWithheldTimes returns the runs of windows for which IsWithheld is true, in time order.
func (snapshot *Snapshot) ListWithheldTimes() (times []TimeRange) {
	if len(snapshot.listShortfalls()) == 0 {
		return nil
	}
	settings := snapshot.Settings
	for start := snapshot.FindSealedBoundary(); ; {
		// The windows before the one with the next change are alike.
		nextChange := int64(NoWindow)
		for _, shortfall := range snapshot.listShortfalls() {
			for _, change := range []int64{shortfall.Start, shortfall.End} {
				if change > start {
					nextChange = min(nextChange, change)
				}
			}
		}
		if nextChange == NoWindow {
			return times
		}
		end := max(settings.AlignToWindow(nextChange), start+settings.WindowSeconds())
		switch last := len(times) - 1; {
		case !snapshot.IsWithheld(start, start+settings.WindowSeconds()):
		case last >= 0 && times[last].End == start:
			times[last].End = end
		default:
			times = append(times, TimeRange{Start: start, End: end})
		}
		start = end
	}
}
