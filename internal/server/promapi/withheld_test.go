package promapi

import (
	"fmt"
	"net/http"
	"strings"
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

// listHalvedValues has one span per second, but a stream with half of them is missing until its clients move at 1020.
func listHalvedValues(minuteEnd int64) []int64 {
	if minuteEnd <= 900 || minuteEnd > 1020 {
		return make([]int64, 60)
	}
	return make([]int64, 30)
}

// See journal/withheld-steps.md.
func TestRangeFunctionsUseNoWithheldWindow(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 7200))
	for expression, expected := range map[string]string{
		"increase(calls_total[5m])": "300", "sum(increase(calls_total[5m])) or vector(0)": "300",
		"sum_over_time(calls[5m])": "300", "min_over_time(calls[5m])": "60", "scalar(sum_over_time(calls[5m:1m]))": "300",
	} {
		// At 1000 the query moves back to the last usable window. At 1400 its range is after the withheld ones.
		for _, now := range []int64{1000, 1150, 1400} {
			source.Coverage = buildWithheldCoverage(now, 1020)
			expectedStatus, expectedText := http.StatusOK, `,"`+expected+`"]`
			if now == 1150 {
				expectedStatus, expectedText = http.StatusServiceUnavailable, "withheld"
			}
			checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, now), expectedStatus, expectedText)
		}
	}
}

func TestRangeQueryOmitsWithheldSteps(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 7200))
	source.Coverage = buildWithheldCoverage(2000, 1020)
	for expression, expected := range map[string]string{
		"calls":                                    "60 60 _ _ 60 60 60",
		"sum(calls) or vector(0)":                  "60 60 _ _ 60 60 60",
		"calls offset 1m":                          "60 60 60 _ _ 60 60",
		"calls_total":                              "840 900 _ _ _ _ _",
		"increase(calls_total[2m])":                "120 120 _ _ _ 120 120",
		"sum(increase(calls_total[2m]))":           "120 120 _ _ _ 120 120",
		"idelta(calls_total[2m])":                  "60 60 _ _ 60 60 60",
		"sum(sum_over_time(calls[2m]))":            "120 120 _ _ _ 120 120",
		"avg_over_time(calls[2m])":                 "60 60 _ _ _ 60 60",
		"min_over_time(calls[2m])":                 "60 60 _ _ _ 60 60",
		"last_over_time(calls[1m])":                "60 60 _ _ 60 60 60",
		"sum_over_time(sum(calls)[2m:1m])":         "120 120 _ _ _ 120 120",
		"min_over_time(calls[2m:1m] offset 1m)":    "60 60 60 _ _ _ 60",
		"rate(calls_total[2m])":                    "1 1 1 _ 1 1 1",
		"sum(irate(calls_total[2m])) or vector(0)": "1 1 1 _ 1 1 1",
		"present_over_time(calls[1m])":             "1 1 1 1 1 1 1",
		"absent(calls)":                            "_ _ _ _ _ _ _",
		"absent(increase(calls_total[2m]))":        "_ _ _ _ _ _ _",
		fmt.Sprintf("calls @ %d", midnight+960):    "_ _ _ _ _ _ _",
		fmt.Sprintf("calls @ %d", midnight+900):    "60 60 60 60 60 60 60",
	} {
		checkFromEveryStart(t, source, expression, 840, expected, "missing collectors")
	}
	for _, expression := range []string{"calls[4m]", "calls[4m:1m]"} {
		checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, 1080), http.StatusOK,
			fmt.Sprintf(`"values":[[%d,"60"],[%d,"60"]]`, midnight+900, midnight+1080))
	}
}

// The two withheld windows lack 60 spans: 1.7% of an hour, and 0.07% of a day.
func TestLongRangeIsWithheldByItsOwnShare(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 2*secondsPerDay))
	source.Coverage = buildWithheldCoverage(2*secondsPerDay, 1020)
	handler := newTestHandler(source, defaultLimits)
	for _, expression := range []string{
		"increase(calls_total[24h])", "sum(sum_over_time(calls[24h]))", "calls_total",
	} {
		checkResponse(t, handler, formatInstantQuery(expression, secondsPerDay), http.StatusOK, `,"86340"]`)
		checkResponse(t, handler, formatInstantQuery(expression, 3600), http.StatusServiceUnavailable, "withheld")
	}
	checkResponse(t, handler, formatInstantQuery("sum_over_time(calls[24h:1m])", secondsPerDay), http.StatusOK, `,"86340"]`)
	for _, expression := range []string{"min_over_time(calls[24h])", "calls_total - calls_total offset 1425m"} {
		checkResponse(t, handler, formatInstantQuery(expression, secondsPerDay), http.StatusServiceUnavailable, "withheld")
	}
}

func TestCounterIsWithheldByTheShareSinceItsRuleStarted(t *testing.T) {
	// The 60 lacking spans are under 1% of the 6,300 s since midnight, but over 1% of the rule's 5,460 s.
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 840, 7200))
	source.Coverage = buildWithheldCoverage(7200, 1020)
	checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery("calls_total", 6300), http.StatusServiceUnavailable, "withheld")
}

func TestWithheldWindowsFireNoAbsenceAlert(t *testing.T) {
	source := makeSpanResults(t, listHalvedValues, makePeriod(t, countFunction, 60, 0, 7200))
	for now := int64(920); now < 1500; now += 5 {
		source.Coverage = buildWithheldCoverage(now, 1020)
		handler := newTestHandler(source, defaultLimits)
		for _, expression := range []string{
			"absent(calls)", "absent(calls_total)", "absent_over_time(calls[1m])", "absent(increase(calls_total[5m]))",
		} {
			actual := sendRequest(handler, formatInstantQuery(expression, now))
			if actual.Code != http.StatusServiceUnavailable && !strings.Contains(actual.Body.String(), `"result":[]`) {
				t.Errorf("%s at second %d is %s, expected an empty result or status 503", expression, now, actual.Body)
			}
		}
		checkResponse(t, handler, formatInstantQuery(`absent(calls{job="unknown"})`, now), http.StatusOK, `,"1"]`)
	}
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
