package export

import "github.com/spanfold/spanfold/internal/state"

// findPartialBoundary returns the end of the newest window whose partial samples may be sent. An alert rule reads only
// the newest sample, so the windows of an outage wait until a whole window after it has settled too.
func findPartialBoundary(snapshot *state.Snapshot) int64 {
	settings, settledBoundary := snapshot.Settings, snapshot.FindSettledBoundary()
	boundary := settledBoundary
	for _, entry := range snapshot.Coordinator.Interruptions {
		if entry.IsOutage() && settledBoundary-settings.WindowSeconds() <= entry.End {
			boundary = min(boundary, entry.FindFirstInterruptedWindow(settings))
		}
	}
	return boundary
}
