package promapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// buildWithheldCoverage returns that of a cluster whose results lack half of the spans from 900 to shortfallEnd.
func buildWithheldCoverage(now, shortfallEnd int64) *query.Coverage {
	cursor := state.MergeCursor{SealedBefore: midnight + 300}
	cursor.CoveredTime = midnight + now - 5
	snapshot := &state.Snapshot{
		Settings: state.Settings{
			Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second,
		},
		Cursors: state.Cursors{Merge: []state.MergeCursor{cursor}},
	}
	times := state.TimeRange{Start: midnight + 900, End: midnight + min(now, shortfallEnd)}
	snapshot.Coordinator.Interruptions = state.Interruptions{{
		Cause: state.CauseMissing, Collectors: []string{"a"}, Start: times.Start, End: midnight + now,
		Shortfalls: []state.Shortfall{{TimeRange: times, Share: 0.5}},
	}}
	return query.NewCoverage(snapshot, midnight+now)
}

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
		source.Coverage = buildWithheldCoverage(now, 1020)
		for _, expression := range []string{"sum(rate(calls_total[1m]))", "calls / 60"} {
			checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, now), http.StatusOK, `,"1"]`)
		}
		checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery("rate(calls_total[5m])", now), http.StatusOK, `,"1"]`)
	}
}

// One withheld minute is a tenth of the rule's window, which lacks 5% of its spans. See journal/bug-withholding-ends-early.md.
func TestRateOmitsLongWindowThatLacksOverOnePercent(t *testing.T) {
	listValues := func(minuteEnd int64) []int64 {
		if minuteEnd == 960 {
			return make([]int64, 30)
		}
		return make([]int64, 60)
	}
	source := makeSpanResults(t, listValues, makePeriod(t, countFunction, 600, 0, 7200))
	source.Coverage = buildWithheldCoverage(2000, 960)
	checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery("rate(calls_total[30m])", 2000), http.StatusOK, `,"1"]`)
}
