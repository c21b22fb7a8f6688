package promapi

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func formatInstantQuery(expression string, second int64) string {
	return fmt.Sprintf("query?time=%d&query=%s", midnight+second, url.QueryEscape(expression))
}

// makeSumResults returns a rule whose windows have the given sums, from the one that ends 2 minutes before midnight.
func makeSumResults(t *testing.T, sums ...float64) *results {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "sum_over_time(span.v)", 60, -3600, 3600))
	source.scanRows = func(
		_ context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error,
	) error {
		for index, sum := range sums {
			key := merge.ResultKey{WindowEnd: midnight + 60*int64(index-2)}
			if selection.FirstWindowEnd <= key.WindowEnd && key.WindowEnd <= selection.LastWindowEnd {
				value := encodeNumbers(t, selection.Rule, traceql.Number{IsFloat: true, Float: sum})
				requireNoError(t, visit(key, value))
			}
		}
		return nil
	}
	return source
}

func TestCounterFunctionsCountTheOnlyWindowOfASeries(t *testing.T) {
	period := makePeriod(t, "histogram_over_time(span.v, 10)", 60, -3600, 3600)
	source := makeResults(t, 1, func(second int64) bool { return second == 600 }, period)
	at := fmt.Sprint(" @ ", midnight+630)
	for expression, expected := range map[string]string{
		`increase(calls_count[1m])`:                                                   "_ 60 0 0 0",
		`increase(calls_count[3m])`:                                                   "_ 60 60 60 0",
		`increase(calls_count[1m + 2m])`:                                              "_ 60 60 60 0",
		`delta(calls_count[3m])`:                                                      "_ 60 60 60 0",
		`rate(calls_count[1m])`:                                                       "_ 1 0 0 0",
		`rate(calls_count[2m] smoothed)`:                                              "_ 0.5 0.5 0 0",
		`rate(calls_count[15s] offset 20s)`:                                           "_ _ 1 0 0",
		`irate(calls_count[3m])`:                                                      "_ 1 0 0 0",
		`idelta(calls_count[3m])`:                                                     "_ 60 0 0 0",
		`increase(calls_bucket{le="10"}[2m])`:                                         "_ 10 10 0 0",
		`histogram_count(increase(calls_total[2m]))`:                                  "_ 60 60 0 0",
		`histogram_fraction(0, 10, rate(calls_total[2m])) * 6`:                        "_ 1 1 NaN NaN",
		`histogram_fraction(0, 10, rate(calls_total[2m]` + at + `)) * 6`:              "1 1 1 1 1",
		`count_over_time((histogram_quantile(1, rate(calls_total[1m])) > 0)[2m:20s])`: "_ 1 3 2 _",
		`increase(calls_count[1m] offset 90s)`:                                        "_ _ _ 60 0",
		`increase(calls_count[1m] offset -1m)`:                                        "60 0 0 0 0",
		`increase(calls_count[1m]` + at + `)`:                                         "60 60 60 60 60",
		`increase(calls_count[2m:10s] offset 1m)`:                                     "_ _ 60 60 0",
		`increase((sum(calls_count))[2m:]` + at + `)`:                                 "60 60 60 60 60",
		`sum_over_time(increase(calls_count[1m])[2m:1m] offset 1m)`:                   "_ _ 60 60 0",
		`sum_over_time(increase(calls_count[1m]` + at + `)[2m:] offset 1m)`:           "120 120 120 120 120",
	} {
		checkFromEveryStart(t, source, expression, 540, expected)
	}
}

func TestIncreaseIsExactForExtremeSums(t *testing.T) {
	for _, test := range []struct {
		sums               []float64
		duration, expected string
	}{
		{[]float64{1e300, 1, 2, 3, 4}, "2m", "1e+300 1e+300 3 5 7"},
		{[]float64{1e300, 1e150, 0.25, -1e300, -1e150}, "5m", "1e+300 1e+300 1e+300 1e+150 0.25"},
		{[]float64{1e308, 1e308, -1e308, 1}, "3m", "1e+308 +Inf 1e+308 1"},
		{[]float64{5, -7, -1, 2, -3}, "2m", "5 -2 -8 1 -1"},
		{[]float64{math.Inf(1), math.Inf(-1), 1, 2, 3}, "2m", "+Inf NaN -Inf 3 5"},
	} {
		checkFromEveryStart(t, makeSumResults(t, test.sums...),
			"increase(calls_total["+test.duration+"])", -120, test.expected)
	}
}

// The rule's interval changes twice, and midnight is in the middle.
func TestIncreaseAndRateEqualTheWindowsOfRandomRanges(t *testing.T) {
	for seed := range uint64(200) {
		random, intervals, hasRow := rand.New(rand.NewPCG(seed, 0)), map[int64]int64{}, map[int64]bool{}
		periods := [][3]int64{{60, -7200, -600}, {300, -600, 600}, {120, 600, 7200}}
		for _, period := range periods {
			for end := period[1] + period[0]; end <= period[2]; end += period[0] {
				intervals[end], hasRow[end] = period[0], random.IntN(3) == 0
			}
		}
		function := []string{"histogram_over_time(span.v)", countFunction}[seed%2]
		source := makeResults(t, 1, func(second int64) bool { return hasRow[second] },
			makePeriod(t, function, 60, -7200, -600),
			makePeriod(t, function, 300, -600, 600), makePeriod(t, function, 120, 600, 7200))
		duration, step, start := 300+random.Int64N(900), 1+random.Int64N(400), -1500+random.Int64N(1500)
		for _, name := range []string{"increase", "rate"} {
			expression := fmt.Sprintf("sum(%s(%s(calls_total[%ds]))) or vector(0)",
				[]string{"histogram_count", ""}[seed%2], name, duration)
			recorder := sendRequest(newTestHandler(source, defaultLimits),
				fmt.Sprintf("query_range?start=%d.5&end=%d&step=%d&query=%s",
					midnight+start, midnight+1500, step, url.QueryEscape(expression)))
			var body struct{ Data struct{ Result model.Matrix } }
			if err := json.Unmarshal(recorder.Body.Bytes(), &body); err != nil || len(body.Data.Result) == 0 {
				t.Fatalf("seed=%d: %s: error=%v response=%s, expected a series", seed, expression, err, recorder.Body)
			}
			for _, point := range body.Data.Result[0].Values {
				var expected, seconds float64
				for end, interval := range intervals {
					if age := point.Timestamp.Unix() - midnight - end; age >= 0 && age < duration {
						expected, seconds = expected+map[bool]float64{true: 60}[hasRow[end]], seconds+float64(interval)
					}
				}
				if name == "rate" {
					expected /= seconds
				}
				if float64(point.Value) != expected {
					t.Fatalf("seed=%d: %s is %v, expected %v", seed, expression, point, expected)
				}
			}
		}
	}
}

func TestCounterFunctionsSpanRuleVersions(t *testing.T) {
	before, after := makePeriod(t, countFunction, 60, 0, 120), makePeriod(t, countFunction+" by (name)", 60, 120, 3600)
	source := makeResults(t, 1, selectAllWindows, before, after)
	checkFromEveryStart(t, source, `sum(rate(calls_total[2m]))`, 120, "1 1 1")
	checkFromEveryStart(t, source, `rate(calls_total{name="0"}[2m])`, 120, "_ 0.5 1")
	checkFromEveryStart(t, source, `sum(rate(calls_total{rule_version!=""}[2m]))`, 120, "1 1 1", "not evaluated")

	before = makePeriod(t, "histogram_over_time(span.v, 10, 20)", 60, 0, 120)
	source = makeResults(t, 1, selectAllWindows, before,
		makePeriod(t, "histogram_over_time(span.v, 20, 30)", 60, 120, 3600))
	checkFromEveryStart(t, source, `histogram_count(increase(calls_total[2m]))`, 120, "120 60 120 120", "bounds")
	checkFromEveryStart(t, source, `histogram_quantile(0.5, increase(calls_total[2m]))`, 120, "20 30 30 30", "bounds")
	checkResponse(t, newTestHandler(source, defaultLimits),
		formatInstantQuery(`rate(calls_bucket[2m])`, 180), http.StatusOK,
		`"warnings":["the type, unit or bounds`)
}

func TestValuesOfOneSeriesCountTowardTheSampleLimit(t *testing.T) {
	period := makePeriod(t, "histogram_over_time(span.v) by (name)", 60, 0, 3600)
	limits := defaultLimits
	limits.MaxSamples = 15_000
	handler := newTestHandler(makeResults(t, 10, selectAllWindows, period), limits)
	ratio := `min_over_time((sum(rate(calls_count[1m])) / sum(rate(calls_count[2m])))[1000s:1s])`
	checkResponse(t, handler, formatInstantQuery(ratio, 2000), http.StatusOK, `"1"`)
	for _, expression := range []string{`rate(calls_total[1m])[1s:1ms]`, `rate(calls_count[1m])[1m:1ms]`} {
		checkResponse(t, handler, formatInstantQuery(expression, 2000),
			http.StatusUnprocessableEntity, "more than 15000 samples")
	}
}

func TestExtrapolatedCounterFunctionWarns(t *testing.T) {
	handler := newTestHandler(makeSumResults(t, 1, 2, 3), defaultLimits)
	checkResponse(t, handler, formatInstantQuery(`rate(abs(calls_total)[5m:])`, 0),
		http.StatusOK, `"warnings":["rate() estimates`)
}

func TestTimeoutEndsNestedSubqueries(t *testing.T) {
	const expression = "sum_over_time(quantile_over_time(0.5, sin(vector(time()))[1d:1s])[1d:1s])"
	handler := newTestHandler(makeSumResults(t), defaultLimits)
	checkResponse(t, handler, formatInstantQuery(expression, 0)+"&timeout=1",
		http.StatusServiceUnavailable, `"timeout"`)
}
