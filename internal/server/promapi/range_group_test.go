package promapi

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// renamePeriod makes a result of makePeriod a version of another rule.
func renamePeriod(name string, version ruleset.Period) ruleset.Period {
	version.Rule.Name = name
	return version
}

// makeSpanResults returns the results of rules that all read the same spans.
// listValues returns the values of the spans in the minute that ends at a second after midnight.
func makeSpanResults(tb testing.TB, listValues func(minuteEnd int64) []int64, periods ...ruleset.Period) *results {
	source, periodsByName := makeResults(tb, 0, nil), map[string][]ruleset.Period{}
	for _, version := range periods {
		name := version.Rule.Name
		periodsByName[name] = append(periodsByName[name], version)
		source.versions[name] = append(source.versions[name], version.Rule)
	}
	source.ruleNames = slices.Sorted(maps.Keys(periodsByName))
	source.listPeriods = func(_ context.Context, name string, start, end int64) ([]ruleset.Period, error) {
		var interval int64
		for _, rule := range source.versions[name] {
			interval = max(interval, rule.IntervalSeconds)
		}
		return slices.DeleteFunc(slices.Clone(periodsByName[name]), func(version ruleset.Period) bool {
			return version.Start > end+interval || version.End < start-2*interval // As in ruleset.Timeline.
		}), nil
	}
	source.scanRows = func(
		_ context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error,
	) (err error) {
		interval := selection.Rule.IntervalSeconds
		for end := selection.FirstWindowEnd; err == nil && end <= selection.LastWindowEnd; end += interval {
			var numbers []traceql.Number
			for minuteEnd := end - interval + 60; minuteEnd <= end; minuteEnd += 60 {
				for _, value := range listValues(minuteEnd - midnight) {
					numbers = append(numbers, traceql.Number{Int: value})
				}
			}
			if len(numbers) > 0 {
				err = visit(merge.ResultKey{WindowEnd: end}, encodeCached(tb, selection.Rule, numbers))
			}
		}
		return err
	}
	return source
}

var encodedResults = map[string][]byte{}

func encodeCached(tb testing.TB, rule *rules.Rule, numbers []traceql.Number) []byte {
	slices.SortFunc(numbers, traceql.CompareNumbers)
	key := fmt.Sprint(rule.Version, numbers)
	if encodedResults[key] == nil {
		encodedResults[key] = slices.Clone(encodeNumbers(tb, rule, numbers...))
	}
	return encodedResults[key]
}

// newConstantHandler serves rules that read 60 spans with one value in each minute. It has sealed the whole day.
func newConstantHandler(t *testing.T, value int64, periods ...ruleset.Period) http.Handler {
	listValues := func(int64) []int64 { return slices.Repeat([]int64{value}, 60) }
	return newTestHandler(makeSpanResults(t, listValues, periods...), defaultLimits)
}

// listGrowingValues returns n spans for minute n.
func listGrowingValues(minuteEnd int64) []int64 { return make([]int64, max(minuteEnd/60, 0)) }

func TestRateOfANewRuleIsOverTheWholeRange(t *testing.T) {
	handler := newConstantHandler(t, 1, makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("errors", makePeriod(t, countFunction, 60, 3240, 7200)))
	const warning = `\"errors_total\" was not evaluated from 2024-10-04T00:00:00Z to 2024-10-04T00:54:00Z`
	ratio := formatInstantQuery("round(rate(errors_total[1h]) / rate(calls_total[1h]), 0.001)", 3630)
	checkResponse(t, handler, ratio, http.StatusOK, `"0.1"`)
	checkResponse(t, handler, ratio, http.StatusOK, warning)
	checkResponse(t, handler, formatInstantQuery("sum_over_time(errors[1h])", 3630), http.StatusOK, "not evaluated")
	checkWithoutWarning(t, handler, formatInstantQuery("rate(errors_total[6m])", 3630), `"1"`)
}

func TestRulesWithDifferentIntervalsCoverOnePeriod(t *testing.T) {
	source := makeSpanResults(t, listGrowingValues, makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("slow", makePeriod(t, countFunction, 300, 0, 7200)))
	handler := newTestHandler(source, defaultLimits)
	for _, expression := range []string{
		"rate(calls_total[5m]) / rate(slow_total[5m])", "rate(calls_total[1m]) / rate(slow_total[1m])",
		"irate(calls_total[9m]) / irate(slow_total[9m])", "increase(calls_total[7m]) / increase(slow_total[7m])",
		"sum_over_time(calls[5m]) / sum_over_time(slow[5m])", "5 * avg_over_time(calls[5m]) / increase(slow_total[5m])",
		"5 * quantile_over_time(0.5, calls[5m]) / sum_over_time(slow[5m])",
	} {
		for now := int64(1500); now < 1800; now += 25 {
			setProgress(source, 900, (now-45)/60*60, now)
			checkResponse(t, handler, formatInstantQuery(expression, now), http.StatusOK, `,"1"]`)
		}
		checkFromEveryStart(t, source, expression, 720, "1 1 1 1 1 1", "different intervals")
	}
	// The other rule's window is longer than this range, and so does not move it.
	checkResponse(t, handler, formatInstantQuery("sum_over_time(calls[1m]) or sum_over_time(slow[1m])", 840),
		http.StatusOK, `"14"`)
}

func TestSealSplitsNoSeries(t *testing.T) {
	source := makeSpanResults(t, func(int64) []int64 { return make([]int64, 10) },
		makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("hourly", makePeriod(t, countFunction, 3600, -3600, 7200)))
	handler := newTestHandler(source, defaultLimits)
	setProgress(source, 600, 1200, 1250)
	for expression, expected := range map[string]string{
		"sum(avg_over_time(calls[2m]))": `"10"`, "calls / (calls offset 100s)": `"1"`,
		"calls offset 2m / increase(calls_total[1m])": `"1"`,
	} {
		for _, second := range []int64{600, 660, 900} {
			checkWithoutWarning(t, handler, formatInstantQuery(expression, second), expected)
		}
	}
	checkRangeQuery(t, source, "calls", 540, "10 10 10 10")
	checkWithoutWarning(t, handler, formatInstantQuery("calls + calls_total", 659), `"metric":{}`)
	checkWithoutWarning(t, handler, fmt.Sprint("series?match[]=calls&end=", midnight+900),
		`"data":[{"__name__":"calls","partial":"true"}]`)

	// An alert's `for` restarts if its labels change.
	for now := int64(1200); now < 4800; now += 25 {
		setProgress(source, (now-645)/60*60, (now-45)/60*60, now)
		for _, expression := range []string{"hourly + 0", "calls offset 630s + 0"} {
			checkWithoutWarning(t, handler, formatInstantQuery(expression, now), `"metric":{"partial":"true"}`)
		}
	}
}

func TestEvaluationsAtOnePhaseReadEachWindowOnce(t *testing.T) {
	source := makeSpanResults(t, listGrowingValues, makePeriod(t, countFunction, 60, 0, 7200))
	for minute := int64(20); minute < 26; minute++ {
		for clientDelay, windowAge := range map[int64]int64{0: 1, 3: 1, 9: 1, 30: 0} {
			now, settleDelay := 60*minute+15+clientDelay, 12+5*(minute%2)
			setProgress(source, 600, (now-settleDelay)/60*60, now)
			checkResponse(t, newTestHandler(source, defaultLimits),
				formatInstantQuery("increase(calls_total[1m])", 60*minute+15),
				http.StatusOK, fmt.Sprintf(`"%d"`, minute-windowAge))
		}
	}
}

func TestRangeUsesTheNewestBounds(t *testing.T) {
	handler := newConstantHandler(t, 90e6, makePeriod(t, "histogram_over_time(duration, 100ms, 2.5s)", 60, 0, 600),
		makePeriod(t, "histogram_over_time(duration, 125ms, 2.5s)", 60, 600, 7200))
	for _, histograms := range []string{
		"rate(calls_total[5m])", "rate(calls_bucket[5m])",
		"sum_over_time(calls[5m])", "avg_over_time(calls:bucket[5m])",
	} {
		maximum := formatInstantQuery("histogram_quantile(1, "+histograms+")", 660)
		checkResponse(t, handler, maximum, http.StatusOK, `"0.125"]}]},"warnings":["the type, unit or bounds`)
	}
	share := `sum(rate(calls_bucket{le="0.125"}[5m])) / sum(rate(calls_count[5m]))`
	checkResponse(t, handler, formatInstantQuery(share, 660), http.StatusOK, `"1"`)
	checkWithoutWarning(t, handler, formatInstantQuery(`increase(calls_bucket{le="2.5"}[5m])`, 660), `"300"`)
	checkResponse(t, handler, formatInstantQuery("sum_over_time(calls[5m:])", 660), http.StatusOK, "both sides")
}

func TestRangeUsesTheNewestUnit(t *testing.T) {
	const function = "histogram_over_time(duration - 1ms)"
	legacy := makePeriod(t, function, 60, 0, 600)
	legacy.Rule.Query.IsLegacy, legacy.Rule.Version = true, 1
	handler := newConstantHandler(t, 125e6, legacy, makePeriod(t, function, 60, 600, 7200),
		renamePeriod("peak", makePeriod(t, "max_over_time(span.v)", 60, 0, 600)),
		renamePeriod("peak", makePeriod(t, "max_over_time(duration)", 60, 600, 7200)))
	for _, expression := range []string{"histogram_quantile(1, sum_over_time(calls[5m]))", "max_over_time(peak[5m])"} {
		checkResponse(t, handler, formatInstantQuery(expression, 660),
			http.StatusOK, `"0.125"]}]},"warnings":["the type, unit or bounds`)
	}
}

func TestConvertedDurationIsNotConvertedAgain(t *testing.T) {
	handler := newConstantHandler(t, 2, makePeriod(t, "sum_over_time(duration / 6e10)", 60, 0, 600))
	checkWithoutWarning(t, handler, formatInstantQuery("calls", 60), `"120"`)
}

func TestSumOfSealedWindowsWarnsAboutTheOthers(t *testing.T) {
	handler := newSteadyHandler(t, 1250)
	for _, expression := range []string{
		`sum_over_time(calls{partial=""}[15m])`, `sum_over_time(calls{partial=""}[15m:])`,
	} {
		checkResponse(t, handler, formatInstantQuery(expression, 1250), http.StatusOK, "are not sealed")
	}
	checkWithoutWarning(t, handler, formatInstantQuery(`sum_over_time(calls{partial=""}[5m])`, 600), `"300"`)
}
