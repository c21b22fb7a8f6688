package clustertime

import (
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// firstRuleSetTimeout bounds the spans that await evaluation in a cluster that runs without rules.
const firstRuleSetTimeout = time.Hour

// fixWindows advances FixedBefore. The first rule set covers all earlier windows, so until it exists
// a window does not seal, for at most firstRuleSetTimeout after it has closed.
func fixWindows(next *state.Coordinator, snapshot *state.Snapshot) {
	if settings := snapshot.Settings; snapshot.Schedule.FindNewestNumber() > 0 {
		next.FixedBefore = max(next.FixedBefore, settings.AlignToWindow(next.FindConfirmedTime())+settings.WindowSeconds())
	} else if expired := settings.AlignToWindow(next.Latest.ClosedBefore - state.ToSeconds(firstRuleSetTimeout)); expired > next.FirstWindow {
		next.FixedBefore = expired
	}
}

// skipRequestedWindows serves a state.FirstWindowRequest. Decide's counts of closed windows are final.
func skipRequestedWindows(next *state.Coordinator, snapshot *state.Snapshot) {
	end := snapshot.FirstWindowRequest.Requested
	if end <= next.FirstWindow || !snapshot.CanSkipWindows(end) {
		return
	}
	if next.Floor = max(next.Floor, end); next.ExpiryFloor <= next.Floor {
		next.ExpiryFloor = 0
	}
	if snapshot.FindWatermark(state.KindDecide).ClosedBefore >= end {
		next.FirstWindow = end
	}
}
