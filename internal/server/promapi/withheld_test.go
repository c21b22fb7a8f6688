package promapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// A stream with half of the spans is missing, and its clients have moved by 1020.
func TestWithheldWindowsResolveNoAlert(t *testing.T) {
	listValues := func(minuteEnd int64) []int64 {
		if minuteEnd <= 900 || minuteEnd > 1020 {
			return make([]int64, 60)
		}
		return make([]int64, 30)
	}
	source := makeSpanResults(t, listValues, makePeriod(t, countFunction, 60, 0, 7200))
	for now := int64(920); now < 1500; now += 5 {
		cursor := state.MergeCursor{SealedBefore: midnight + 300}
		cursor.CoveredTime = midnight + now - 5
		snapshot := &state.Snapshot{
			Settings: state.Settings{
				Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second,
			},
			Cursors: state.Cursors{Merge: []state.MergeCursor{cursor}},
		}
		times := state.TimeRange{Start: midnight + 900, End: midnight + min(now, 1020)}
		snapshot.Coordinator.Interruptions = state.Interruptions{{
			Cause: state.CauseMissing, Collectors: []string{"a"}, Start: times.Start, End: midnight + now,
			Shortfalls: []state.Shortfall{{TimeRange: times, Share: 0.5}},
		}}
		source.Coverage = query.NewCoverage(snapshot, midnight+now)
		for _, expression := range []string{"sum(rate(calls_total[1m]))", "calls / 60"} {
			checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, now), http.StatusOK, `,"1"]`)
		}
		checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery("rate(calls_total[5m])", now), http.StatusOK, `,"1"]`)
	}
}
