package promapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestQuietBucketsRestartWhenTheBoundsChange(t *testing.T) {
	const first, second = "histogram_over_time(span.v, 10, 20)", "histogram_over_time(span.v, 20, 30)"
	source := makeResults(t, 1, func(second int64) bool { return second == 60 || second == 360 },
		makePeriod(t, first, 60, 0, 120), makePeriod(t, second, 60, 120, 240), makePeriod(t, first, 60, 240, 3600))
	checkFromEveryStart(t, source, `calls_bucket{le="20"}`, 60, "20 20 0 0 0 20 20")
	checkFromEveryStart(t, source, `calls_bucket{le="10"}`, 60, "10 10 _ _ 0 10 10")
	checkFromEveryStart(t, source, `histogram_count(calls_total)`, 60, "60 60 0 0 0 60 60")
}

func TestQuietCounterExistsForOneDay(t *testing.T) {
	source := makeResults(t, 1, func(second int64) bool { return second == -600 },
		makePeriod(t, countFunction, 60, -3600, 2*secondsPerDay))
	checkFromEveryStart(t, source, "calls_total", -60, "60 60 0 0")
	checkFromEveryStart(t, source, "absent(calls_total)", -60, "_ _ _ _ _")
	checkFromEveryStart(t, source, "rate(calls_total[2m])", -60, "0 0 0 0 0")
	checkFromEveryStart(t, source, "calls_total", secondsPerDay-660, "0 0 _ _")

	// A checkpoint without the expired counter must not answer a query of an earlier time.
	setProgress(source, 2*secondsPerDay, 2*secondsPerDay, 2*secondsPerDay+50)
	handler := newTestHandler(source, defaultLimits)
	checkWithoutWarning(t, handler, formatInstantQuery("calls_total", secondsPerDay+3600), `"result":[]`)
	checkWithoutWarning(t, handler, formatInstantQuery("calls_total", secondsPerDay/2), `"0"`)
}

func TestSettlingChangesNoEarlierCounterValue(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 3600, -3600, 7200))
	for _, settled := range []int64{3000, 3600} {
		setProgress(source, settled, settled, settled+50)
		checkRangeQuery(t, source, "calls_total", 600, "60 60")
	}
}

func TestQueryDuringARestoreIsNotCached(t *testing.T) {
	isRestored := false
	source := makeResults(t, 1, func(second int64) bool { return second == 60 && isRestored || second == 3000 },
		makePeriod(t, countFunction, 60, 0, 7200))
	handler, request := newTestHandler(source, defaultLimits), formatInstantQuery("calls_total", 3000)
	setProgress(source, 2400, 3000, 3050, &state.Loss{Cause: state.LossDuringRestore, End: midnight + 600})
	checkResponse(t, handler, request, http.StatusOK, `"60"`)
	isRestored = true
	setProgress(source, 2400, 3000, 3050)
	checkResponse(t, handler, request, http.StatusOK, `"120"`)
}

func TestLabelEndpointsListEveryVisibleSeries(t *testing.T) {
	source := makeResults(t, 1, func(second int64) bool { return second == 120 },
		makePeriod(t, countFunction+" by (span.route)", 120, 0, 7200))
	handler := newTestHandler(source, defaultLimits)
	for name, start := range map[string]int64{"calls": 130, "calls_total": 1000} {
		parameters := fmt.Sprintf("?match[]=%s&start=%d&end=%d", name, midnight+start, midnight+start+100)
		checkWithoutWarning(t, handler, "series"+parameters, `"route":"0"`)
		checkWithoutWarning(t, handler, "label/route/values"+parameters, `["0"]`)
	}
	checkWithoutWarning(t, handler, "label/__name__/values", `["calls","calls_count","calls_total"]`)
}
