package promapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// The backup's rule sets end at second 300, and the restored cluster's first window starts at second 900.
func TestGapWarnsInWindowsWithoutRuleSet(t *testing.T) {
	hasRow := func(windowEnd int64) bool { return windowEnd <= 300 || windowEnd > 900 }
	source := makeResults(t, 1, hasRow, makePeriod(t, countFunction+" by (name)", 60, 0, 300),
		makePeriod(t, countFunction+" by (name)", 60, 900, secondsPerDay))
	cursor := state.MergeCursor{SealedBefore: midnight + 3000}
	source.Coverage = query.NewCoverage(&state.Snapshot{
		Settings: state.Settings{Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{cursor}},
		Gaps:     []*state.Gap{{FirstWindow: midnight + 300, WindowsEnd: midnight + 1200}},
	}, midnight+3050)
	handler := newTestHandler(source, defaultLimits)
	for _, pathAndQuery := range append(listRequests(660, 840), formatInstantQuery("sum(calls)", 780),
		formatInstantQuery("absent_over_time(calls[2m])", 780), formatInstantQuery("increase(calls_total[5m])", 420)) {
		checkResponse(t, handler, pathAndQuery, http.StatusOK, "the restored backup may lack spans")
	}
	for _, pathAndQuery := range append(listRequests(60, 300), formatInstantQuery("calls", 330),
		formatInstantQuery("increase(calls_total[1m])", 1260)) {
		checkWithoutWarning(t, handler, pathAndQuery, "success")
	}
}
