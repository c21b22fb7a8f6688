package promapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const countFunction = "count_over_time()"

// checkFromEveryStart also checks that no value depends on the start of the query.
func checkFromEveryStart(
	t *testing.T, source *results, expression string, start int64, expected string, allowedWarnings ...string,
) {
	t.Helper()
	for values := strings.Fields(expected); len(values) > 0; values, start = values[1:], start+60 {
		checkRangeQuery(t, source, expression, start, strings.Join(values, " "), allowedWarnings...)
		checkRangeQuery(t, source, expression, start, values[0], allowedWarnings...)
	}
}

func TestEachWindowIsVisibleOnceWithItsState(t *testing.T) {
	source := makeResults(t, 1, func(second int64) bool { return second != 120 }, makePeriod(t, countFunction, 60, 0, 3600))
	setProgress(source, 240, 360, 460, &state.Loss{Cause: state.LossOfStream, Start: midnight, End: midnight + 60})
	for expression, expected := range map[string]string{
		`sum(calls)`:              "_ 60 _ 60 60 60 60 _",
		`calls{partial=""}`:       "_ _ _ 60 60 _ _ _",
		`calls{partial="true"}`:   "_ 60 _ _ _ 60 60 _",
		`calls_total`:             "0 60 60 120 180 240 300 _",
		`calls_total{partial=""}`: "_ _ 0 60 120 _ _ _",
	} {
		checkFromEveryStart(t, source, expression, 0, expected, "discarded stream", "not settled", "not sealed")
	}

	handler := newTestHandler(source, defaultLimits)
	checkResponse(t, handler, fmt.Sprint("query?query=calls&time=", midnight+480), http.StatusOK, `"60"`)
	checkResponse(t, handler, fmt.Sprint("query?query=calls_total&time=", midnight+480), http.StatusOK, `"300"`)
	checkResponse(t, handler, fmt.Sprint("query?query=calls&time=", midnight+720),
		http.StatusOK, `"result":[]},"warnings"`)
}

func TestLongIntervalStaysVisibleUntilTheNextWindow(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 600, -600, 0))
	checkFromEveryStart(t, source, `calls`, 0, "60 60 60 60 60 60 60 60 60 60 _")
}

func TestNewVersionEndsTheSeriesOfTheOldOne(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 300, -300, 0), makePeriod(t, countFunction+" by (name)", 60, 0, 120))
	checkFromEveryStart(t, source, `sum(calls)`, -60, "_ 60 60 60 _")
}

func TestRateIsExactAcrossMidnight(t *testing.T) {
	for function, expression := range map[string]string{
		countFunction:                     `rate(calls_total[5m])`,
		"rate()":                          `rate(calls_total[5m])`,
		"max_over_time(span.v)":           `rate(calls_count[5m])`,
		"quantile_over_time(span.v,0,1)":  `rate(calls_count[5m])`,
		"histogram_over_time(span.v)":     `histogram_count(rate(calls_total[5m]))`,
		"histogram_over_time(span.v, 30)": `rate(calls_bucket{le="30"}[5m]) * 2`,
	} {
		source := makeResults(t, 1, selectAllWindows, makePeriod(t, function, 60, -3600, 3600))
		checkFromEveryStart(t, source, expression, -60, "1 1 1 1 1 1 1 1")
	}
}

func TestRestartOfASparseCounterIsVisible(t *testing.T) {
	source := makeResults(t, 1, func(second int64) bool { return second == -600 || second == 60 }, makePeriod(t, countFunction, 60, -3600, 3600))
	checkFromEveryStart(t, source, `calls_total`, -60, "60 60 60 60")
	checkFromEveryStart(t, source, `resets(calls_total[3m])`, 0, "0 1 1 0")
}

// Each bit of pattern says whether one of the six windows around midnight has spans.
func TestNoWindowIsLostAtMidnight(t *testing.T) {
	for function, expression := range map[string]string{
		countFunction:                 `irate(calls_total[2m])`,
		"histogram_over_time(span.v)": `histogram_count(irate(calls_total[2m]))`,
	} {
		for pattern := range 1 << 6 {
			hasRow := func(second int64) bool { return second >= -120 && pattern>>(second/60+2)&1 == 1 }
			var expected []string
			for second := int64(-120); second <= 180; second += 60 {
				expected = append(expected, map[bool]string{false: "0", true: "60"}[hasRow(second)])
			}
			source := makeResults(t, 1, hasRow, makePeriod(t, function, 60, -3600, 3600))
			checkFromEveryStart(t, source, "sum(round(60 * "+expression+")) or vector(0)", -120, strings.Join(expected, " "))
		}
	}
}

func TestRateDoesNotDeclineBeforeAWindowIsVisible(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v)", 60, 0, 3600))
	setProgress(source, 600, 1200, 1250)
	for _, expression := range []string{
		`rate(calls_count[5m])`, `rate((calls_count[5m]))`, `rate(calls_count{partial=""}[5m] offset 10m)`,
		`histogram_count(rate(calls_total[5m]))`, `rate(sum(calls_count)[5m:])`, `rate(calls_count[5m] anchored)`,
	} {
		checkFromEveryStart(t, source, expression, 1140, "1 1 1 1 1 1 _", "not settled", "not sealed")
	}
	setProgress(source, 600, 1200, 1305)
	checkRangeQuery(t, source, fmt.Sprintf("max_over_time(rate(calls_count[5m] @ %d)[2m:])", midnight+1305), 1200, "1 1")
	checkFromEveryStart(t, source, `increase((calls_count[5m])) / 300`, 1140, "1 1 1")
	checkFromEveryStart(t, source, `histogram_count(increase(calls_total[5m])) / 300`, 1140, "1 1 1")

	ended := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 1200))
	checkRangeQuery(t, ended, `rate(calls_total[5m])`, 1200, "1 0.8 0.6 0.4 0.2 _", "not evaluated")
	checkRangeQuery(t, ended, `increase(calls_total[5m])`, 1200, "300 240 180 120 60 _", "not evaluated")
}

func TestMissingHistogramSumIsNotTakenForNaNObservations(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v, 1, 7, 18, 31, 47, 60)", 60, 0, 3600))
	removeHistogramSums(t, source, 3600)
	for divisor := 1; divisor <= 50; divisor++ {
		checkRangeQuery(t, source, fmt.Sprintf("histogram_quantile(1, rate(calls_total[5m]) / %d)", divisor), 600, "60")
	}
}

func TestFunctionsWithoutAMeaningfulResultWarn(t *testing.T) {
	handler := newTestHandler(makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v, 30)", 60, 0, 3600)), defaultLimits)
	for expression, expected := range map[string]string{
		"increase(calls:bucket[5m])": "increase() needs a counter",
	} {
		checkResponse(t, handler, formatRangeQuery(expression, 600, 900), http.StatusOK, `"warnings":["`+expected)
	}
}

func TestCounterOfARemovedBoundEnds(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v, 10, 20)", 60, 0, 120), makePeriod(t, "histogram_over_time(span.v, 20, 30)", 60, 120, 3600))
	checkFromEveryStart(t, source, `calls_bucket{le="10"}`, 0, "0 10 20 _ _")
	checkFromEveryStart(t, source, `calls_bucket{le="20"}`, 0, "0 20 40 20 40")
	checkFromEveryStart(t, source, `calls_bucket{le="30"}`, 0, "_ _ 0 30 60")
	checkFromEveryStart(t, source, `histogram_count(calls_total)`, 0, "0 60 120 60 120 180 240")
}

func TestCheckpointsChangeNoValueAndShortenTheScan(t *testing.T) {
	rowCount := 0
	source := makeResults(t, 1, func(int64) bool { rowCount++; return true }, makePeriod(t, "histogram_over_time(span.v)", 60, 0, secondsPerDay))
	handler := newTestHandler(source, defaultLimits)
	for index, minute := range []int{1000, 1000, 1020, 1001, 500} {
		rowCount = 0
		checkResponse(t, handler, fmt.Sprint("query?query=histogram_count(calls_total)&time=", midnight+60*minute), http.StatusOK, fmt.Sprintf(`"%d"`, 60*minute))
		if index > 0 && rowCount > 60 {
			t.Errorf("the query at minute %d read %d rows, expected at most 60", minute, rowCount)
		}
	}
}

func TestExemplarsOfExpiredTracesAreOmitted(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 180))
	source.tracesRetainedFrom = midnight + 61
	checkResponse(t, newTestHandler(source, defaultLimits), "query_exemplars?query=calls", http.StatusOK,
		fmt.Sprintf(`"exemplars":[{"labels":{"trace_id":"01000000000000000000000000000000"},"value":"1","timestamp":%d}]`, midnight+180))
}

// BenchmarkLastHourOfADay excludes the reading of objects.
func BenchmarkLastHourOfADay(b *testing.B) {
	for _, test := range []struct{ name, function, expression string }{
		{"count", countFunction, `calls`},
		{"counter", countFunction, `rate(calls_total[5m])`},
		{"histogram", "histogram_over_time(span.v)", `histogram_quantile(0.99, calls)`},
		{"histogram_counter", "histogram_over_time(span.v)", `histogram_quantile(0.99, rate(calls_total[5m]))`},
	} {
		for _, groupCount := range []int{10, 1000} {
			b.Run(fmt.Sprintf("%s/groups=%d", test.name, groupCount), func(b *testing.B) {
				handler := newTestHandler(makeResults(b, groupCount, selectAllWindows, makePeriod(b, test.function+" by (name)", 60, 0, secondsPerDay)), defaultLimits)
				pathAndQuery, startTime := formatRangeQuery(test.expression, secondsPerDay-3600, secondsPerDay), time.Now()
				sendRequest(handler, pathAndQuery)
				firstDuration := time.Since(startTime)
				defer b.ReportMetric(firstDuration.Seconds()*1000, "first-ms")
				for b.Loop() {
					if recorder := sendRequest(handler, pathAndQuery); recorder.Code != http.StatusOK {
						b.Fatal(recorder.Body)
					}
				}
			})
		}
	}
}
