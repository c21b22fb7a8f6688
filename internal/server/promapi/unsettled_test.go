package promapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

// newSteadyHandler serves a rule with 60 spans in each window, of which those up to second 1200 are settled.
func newSteadyHandler(t *testing.T, now int64, losses ...*state.Loss) http.Handler {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, secondsPerDay))
	setProgress(source, 600, 1200, now, losses...)
	return newTestHandler(source, defaultLimits)
}

func checkWithoutWarning(t *testing.T, handler http.Handler, pathAndQuery, expectedText string) {
	t.Helper()
	checkResponse(t, handler, pathAndQuery, http.StatusOK, expectedText)
	if actual := sendRequest(handler, pathAndQuery).Body.String(); strings.Contains(actual, `"warnings"`) {
		t.Errorf("%s: the response is %s, expected no warning", pathAndQuery, actual)
	}
}

// listRequests returns a request for the windows in [start, end] to each endpoint that reads results.
func listRequests(start, end int64) []string {
	times := fmt.Sprintf("&start=%d&end=%d", midnight+start, midnight+end)
	return []string{
		formatRangeQuery("calls", start, end), formatRangeQuery("calls_total", start, end),
		formatRangeQuery("increase(calls_total[1m])", start, end), "query_exemplars?query=calls" + times,
		"series?match[]=calls" + times, `labels?match[]={name="0"}` + times, "label/name/values?limit=0" + times,
	}
}

func TestCurrentTimeUsesTheNewestSettledWindows(t *testing.T) {
	for now := int64(1215); now < 1310; now += 5 {
		handler := newSteadyHandler(t, now)
		for expression, expected := range map[string]string{
			`calls`:                                           `"60"`,
			`rate(calls_total[1m])`:                           `"1"`,
			`increase(calls_total[1m])`:                       `"60"`,
			`increase(calls_total[5m])`:                       `"300"`,
			`increase(calls_total[5m] @ end())`:               `"300"`,
			`sum_over_time(calls[5m])`:                        `"300"`,
			`sum_over_time(calls[5m:1m])`:                     `"300"`,
			`sum_over_time(increase(calls_total[1m])[5m:1m])`: `"300"`,
			`calls_total - calls_total offset 1m`:             `"60"`,
			`present_over_time(calls[30s])`:                   `"1"`,
			`absent(calls)`:                                   `"result":[]`,
			`absent_over_time(calls[30s])`:                    `"result":[]`,
			`absent_over_time(calls[1m])`:                     `"result":[]`,
			`absent_over_time(calls_total[30s])`:              `"result":[]`,
			`absent_over_time(calls[30s:10s])`:                `"result":[]`,
			`absent_over_time(calls{team="other"}[30s])`:      `{"metric":{"team":"other"},"value"`,
		} {
			checkWithoutWarning(t, handler, formatInstantQuery(expression, now), expected)
		}
		for expression, expected := range map[string]string{
			`absent(calls)`:                `"result":[]`,
			`absent_over_time(calls[30s])`: `"result":[]`,
			`rate(calls_total[1m])`:        fmt.Sprintf(`[%d,"1"]]`, midnight+now),
			`increase(calls_total[5m])`:    fmt.Sprintf(`[%d,"300"]]`, midnight+now),
		} {
			checkWithoutWarning(t, handler, formatRangeQuery(expression, now-300, now), expected)
		}
	}
}

func TestChartCountsNoWindowTwice(t *testing.T) {
	for _, expression := range []string{`calls`, `sum_over_time(calls[1m])`, `increase(calls_total[1m])`} {
		expected := fmt.Sprintf(`[%d,"60"]]}]},"infos":["windows that end after`, midnight+1200)
		checkWithoutWarning(t, newSteadyHandler(t, 1300), formatRangeQuery(expression, 900, 1300), expected)
	}
}

func TestUnsettledInputWarns(t *testing.T) {
	handler := newSteadyHandler(t, 1300)
	for _, pathAndQuery := range append(listRequests(1260, 1320),
		formatInstantQuery(`sum_over_time(calls[5m])`, 1260), formatInstantQuery(`calls`, 1400),
		formatInstantQuery(`calls`, 9000),
		formatRangeQuery(`sum_over_time(calls[5m])`, 900, 1300), formatRangeQuery(`sum(calls) or vector(0)`, 900, 1300),
	) {
		checkResponse(t, handler, pathAndQuery, http.StatusOK, `"warnings":["`)
	}
	checkResponse(t, handler, formatInstantQuery(`increase(calls_total[30s])`, 1000),
		http.StatusOK, "shorter than the 60 s window")
}

func TestStallWarnsOrFails(t *testing.T) {
	const warning, failure = `"warnings":["results are stalled`, `"error":"results are stalled`
	for _, expression := range []string{`calls`, `calls_total`, `rate(calls_total[1m])`, `sum(calls) or vector(0)`} {
		for _, now := range []int64{1310, 1559} {
			checkResponse(t, newSteadyHandler(t, now), formatInstantQuery(expression, now), http.StatusOK, warning)
		}
		for _, now := range []int64{1560, 50000} {
			checkResponse(t, newSteadyHandler(t, now), formatInstantQuery(expression, now),
				http.StatusServiceUnavailable, failure)
		}
	}
	handler := newSteadyHandler(t, 1500)
	for _, pathAndQuery := range append(listRequests(1260, 1500), formatInstantQuery(`calls > 100`, 1500),
		formatInstantQuery(`absent(calls)`, 1500), formatInstantQuery(`calls{partial=""} offset 13m`, 1500)) {
		checkResponse(t, handler, pathAndQuery, http.StatusServiceUnavailable, failure)
	}
	for _, pathAndQuery := range listRequests(900, 1500) {
		checkResponse(t, handler, pathAndQuery, http.StatusOK, warning)
	}
	for _, pathAndQuery := range append(listRequests(900, 1200), formatInstantQuery("1", 1500)) {
		checkWithoutWarning(t, handler, pathAndQuery, "success")
	}
}

func TestLossWarnsInEveryResponseThatDependsOnIt(t *testing.T) {
	loss := &state.Loss{Cause: state.LossOfStream, Start: midnight + 300, End: midnight + 360}
	handler := newSteadyHandler(t, 1250, loss)
	for _, pathAndQuery := range append(listRequests(300, 420), formatInstantQuery("calls_total", 900)) {
		checkResponse(t, handler, pathAndQuery, http.StatusOK, "a discarded stream")
	}
	for _, pathAndQuery := range append(listRequests(60, 300), formatInstantQuery("increase(calls_total[1m])", 420)) {
		checkWithoutWarning(t, handler, pathAndQuery, "success")
	}
}
