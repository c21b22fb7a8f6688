package promapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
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

// listHalvedValues has one span per second, but a stream with half of them is missing until its clients move at 1020.
func listHalvedValues(minuteEnd int64) []int64 {
	if minuteEnd <= 900 || minuteEnd > 1020 {
		return make([]int64, 60)
	}
	return make([]int64, 30)
}

// See journal/bug-withholding-ends-early.md.
func TestRangeFunctionsUseNoWithheldWindow(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 7200))
	source.Coverage = buildWithheldCoverage(1150, 1020)
	path, recorder := PathPrefix+"api/v1/"+formatInstantQuery("increase(calls_total[5m])", 1150), httptest.NewRecorder()
	newTestHandler(source, defaultLimits).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	var violation error
	if strings.Contains(recorder.Body.String(), `,"240"]`) {
		violation = fmt.Errorf("the response is %s, expected the value 300 or none", recorder.Body)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestWithheldWindowsResolveNoAlert(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 7200))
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
