package query

import (
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const gapExplanation = "nothing: the restored backup may lack acknowledged spans of this window, so it stays partial"

// applyGaps marks the windows of each backup's gap as not settled, and appends the selected windows
// that neither cluster has a record of. Omitting those would suggest that they had no spans.
func applyGaps(snapshot *state.Snapshot, selected timeRange, windows []api.Window) []api.Window {
	windowSeconds := snapshot.Settings.WindowSeconds()
	isListed := map[int64]bool{}
	for index, window := range windows {
		if snapshot.HasGap(window.WindowStart, window.WindowStart+windowSeconds) {
			windows[index].Settled = false
			isListed[window.WindowStart] = true
		}
	}
	firstSelected := snapshot.Settings.AlignToWindow(max(selected.start, snapshot.FindLastExpiredWindowEnd()))
	for _, gap := range snapshot.ListGaps() {
		end := min(gap.WindowsEnd, snapshot.Coordinator.FirstWindow, selected.end)
		for start := max(gap.FirstWindow, firstSelected); start < end; start += windowSeconds {
			if isListed[start] || start < selected.start {
				continue
			}
			isListed[start] = true
			windows = append(windows, api.Window{
				WindowStart: start, State: api.StatePartial, WaitingFor: []string{gapExplanation},
				Audit: formatAudit(state.Counts{}),
			})
		}
	}
	return windows
}
