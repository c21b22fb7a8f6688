package promapi

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// removeHistogramSums gives the windows up to lastWindowEnd, in seconds after midnight, the format of release 0.4.0.
func removeHistogramSums(t *testing.T, source *results, lastWindowEnd int64) {
	t.Helper()
	const headerBytes = 1 + 1 + 16 + 2 // The tag, the count of 60, and the exemplar with the value 60.
	scanRows := source.scanRows
	source.scanRows = func(ctx context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error) error {
		return scanRows(ctx, selection, func(key merge.ResultKey, value []byte) error {
			if key.WindowEnd <= midnight+lastWindowEnd {
				decoder := codec.NewDecoder(value[headerBytes:])
				decoder.ReadBytes()
				value = slices.Concat([]byte{value[0]&0xf0 | 5}, value[1:headerBytes], decoder.ReadRemaining())
			}
			return visit(key, value)
		})
	}
}

func TestHistogramSums(t *testing.T) {
	for _, function := range []string{"histogram_over_time(span.v, 30)", "histogram_over_time(span.v)"} {
		source := makeResults(t, 1, func(end int64) bool { return end != 180 }, makePeriod(t, function, 60, 0, 3600))
		checkRangeQuery(t, source, "histogram_sum(calls)", 60, "1830 1830 _ 1830")
		checkRangeQuery(t, source, "calls_sum", 0, "0 1830 3660 3660 5490")
		checkRangeQuery(t, source, "histogram_sum(calls_total)", 0, "0 1830 3660 3660 5490")
		checkRangeQuery(t, source, "histogram_sum(increase(calls_total[1m]))", 120, "1830 0 1830")
		checkRangeQuery(t, source, "rate(calls_sum[5m]) / rate(calls_count[5m])", 300, "30.5 30.5")
		checkRangeQuery(t, source, "histogram_avg(rate(calls_total[5m]))", 300, "30.5 30.5")
	}
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(duration, 1s)", 60, 0, 3600))
	checkRangeQuery(t, source, "increase(calls_sum[2m])", 600, "3.66e-06")
}

func TestSumOfAWindowWithoutOneIsNaN(t *testing.T) {
	const warning = "release 0.4.0"
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v, 30)", 60, 0, 3600))
	removeHistogramSums(t, source, 600)
	for expression, expected := range map[string]string{
		"histogram_sum(calls)":                     "NaN 1830 1830",
		"increase(calls_sum[2m])":                  "NaN NaN 3660",
		"histogram_sum(increase(calls_total[2m]))": "NaN NaN 3660",
		"calls_sum": "NaN NaN NaN",
	} {
		checkRangeQuery(t, source, expression, 600, expected, warning)
		checkResponse(t, newTestHandler(source, defaultLimits), formatRangeQuery(expression, 600, 720), http.StatusOK, warning)
	}
	checkRangeQuery(t, source, "histogram_count(increase(calls_total[2m]))", 600, "120 120 120")
	checkRangeQuery(t, source, "increase(calls_sum[2m])", 900, "3660 3660")
}

// Releases up to 0.4.0 imported a sum rule beside each histogram.
func TestSumRuleTakesPrecedenceOverTheSumOfAHistogram(t *testing.T) {
	for _, interval := range []int64{60, 300} {
		histogram, sum := makePeriod(t, "histogram_over_time(span.v, 30)", 60, 0, 3600), makePeriod(t, "sum_over_time(span.v)", interval, 0, 1200)
		sum.Rule.Name = "calls:sum"
		source := makeResults(t, 1, selectAllWindows, histogram, sum)
		source.ruleNames = []string{"calls", "calls:sum"}
		source.versions["calls"], source.versions["calls:sum"] = source.versions["calls"][:1], source.versions["calls"][1:]
		source.listPeriods = func(_ context.Context, name string, _, _ int64) ([]ruleset.Period, error) {
			return []ruleset.Period{map[string]ruleset.Period{"calls": histogram, "calls:sum": sum}[name]}, nil
		}
		expected := map[int64]string{60: "9150 9150", 300: "1830 1830"}[interval]
		checkRangeQuery(t, source, "increase(calls_sum[5m])", 600, expected)
		checkRangeQuery(t, source, "increase(calls_sum[5m])", 2400, "9150 9150")
	}
}
