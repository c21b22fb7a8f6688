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
