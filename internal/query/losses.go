package query

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const gapExplanation = "nothing: the restored backup may lack acknowledged spans of this window, so it stays partial"

var lossDescriptions = map[state.LossCause]string{
	state.LossOfStream:      "a discarded stream may have held spans",
	state.LossOfObjects:     "an operator has accepted a loss of objects or metadata",
	state.LossOfMetadata:    "an operator has accepted a loss of metadata",
	state.LossDuringRestore: "a restore has not finished",
}

// buildLossWarning returns the warning for a response that depends on a window of loss.
func buildLossWarning(loss *state.Loss) api.Warning {
	reason := lossDescriptions[loss.Cause]
	if loss.End == state.OpenEnd {
		text := fmt.Sprintf("results are incomplete from %s on: %s", FormatTime(loss.Start), reason)
		return api.Warning{Cause: api.WarningLoss, Start: loss.Start, Text: text}
	}
	return newIncompleteWarning(api.WarningLoss, reason, loss.Start, loss.End)
}

// applyLosses marks the windows of each loss and each backup's gap as not settled, and appends those
// that are selected but have no record. Omitting those would suggest that they had no spans.
func applyLosses(snapshot *state.Snapshot, selected timeRange, windows []api.Window) []api.Window {
	windowSeconds := snapshot.Settings.WindowSeconds()
	isListed := map[int64]bool{}
	for index, window := range windows {
		if snapshot.HasLoss(window.WindowStart, window.WindowStart+windowSeconds) {
			windows[index].Settled = false
			isListed[window.WindowStart] = true
		}
	}
	firstSelected := snapshot.Settings.AlignToWindow(max(selected.start, snapshot.FindLastExpiredWindowEnd()))
	// The loss of an unfinished restore has no start.
	losses := slices.DeleteFunc(slices.Clone(snapshot.Losses), func(loss *state.Loss) bool {
		return loss.Cause == state.LossDuringRestore
	})
	for _, gap := range snapshot.ListGaps() {
		losses = append(losses, &state.Loss{Start: gap.FirstWindow, End: gap.WindowsEnd})
	}
	for _, loss := range losses {
		end := min(loss.End, snapshot.FindSealedBoundary(), selected.end)
		for start := max(loss.Start, firstSelected); start < end; start += windowSeconds {
			isIntact := len(loss.IntactRanges) > 0 && !snapshot.HasLoss(start, start+windowSeconds)
			if isListed[start] || start < selected.start || isIntact {
				continue
			}
			isListed[start] = true
			windows = append(windows, api.Window{
				WindowStart: start, State: api.StatePartial, WaitingFor: explainWait(snapshot, start),
				Audit: formatAudit(state.Counts{}),
			})
		}
	}
	return windows
}
