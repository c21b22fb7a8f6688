package promapi

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// makeSparseResults returns results in which each of 12 groups has a random value in a third of the windows.
func makeSparseResults(t *testing.T, seed uint64, periods ...ruleset.Period) *results {
	source, values := makeResults(t, 1, selectAllWindows, periods...), map[*rules.Rule][][]byte{}
	for _, period := range periods {
		for count := range 5 {
			values[period.Rule] = append(values[period.Rule], encodeNumbers(t, period.Rule, slices.Repeat([]traceql.Number{{Int: int64(10 * count)}}, count+1)...))
		}
	}
	source.scanRows = func(ctx context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error) error {
		// Like two partitions, each half of the groups is in time order.
		for _, firstGroup := range []int{0, 6} {
			interval := selection.Rule.IntervalSeconds
			for windowEnd := (selection.FirstWindowEnd + interval - 1) / interval * interval; windowEnd <= selection.LastWindowEnd; windowEnd += interval {
				for group := firstGroup; group < firstGroup+6; group++ {
					groupKey := codec.AppendBytes(codec.AppendBytes(nil, []byte(strconv.Itoa(group%3))), []byte(strings.Repeat("x", group/3)))
					if index := rand.New(rand.NewPCG(seed+uint64(group), uint64(windowEnd))).IntN(15); index < 5 {
						if err := visit(merge.ResultKey{WindowEnd: windowEnd, GroupKey: groupKey}, values[selection.Rule][index]); err != nil {
							return err
						}
					}
				}
			}
		}
		return ctx.Err()
	}
	setProgress(source, 2400, 3000, 3050)
	return source
}

func fetchMatrix(t *testing.T, handler http.Handler, expression string) model.Matrix {
	t.Helper()
	recorder := sendRequest(handler, formatRangeQuery(expression, 1000, 3100))
	var body struct{ Data struct{ Result model.Matrix } }
	if err := json.Unmarshal(recorder.Body.Bytes(), &body); err != nil || recorder.Code != http.StatusOK {
		t.Fatalf("%s: error=%v response=%s", expression, err, recorder.Body)
	}
	return body.Data.Result
}

func TestSumInTheScanEqualsTheSumOfTheEngine(t *testing.T) {
	areClose := func(left, right model.SamplePair) bool {
		return left.Timestamp == right.Timestamp && math.Abs(float64(left.Value-right.Value)) <= 1e-12*float64(right.Value)
	}
	areEqual := func(left, right *model.SampleStream) bool {
		return left.Metric.Equal(right.Metric) && slices.EqualFunc(left.Values, right.Values, areClose)
	}
	for function, operands := range map[string][]string{
		"count_over_time()": {
			"calls", "(calls offset 2m)", "sum_over_time(calls[3m])", `sum_over_time(calls{partial=""}[5m])`, `calls{rule_version=~".+"}`,
			"rate(calls_total[5m])", "increase(calls_total[90s])", "irate(calls_total[5m])", "calls_total", "avg_over_time(calls[5m])",
		},
		"histogram_over_time(span.v, 15, 25)": {"rate(calls_bucket[5m])", "calls:bucket", "increase(calls_count[2m])", "rate(calls_sum[2m])"},
	} {
		source := makeSparseResults(t, 1,
			makePeriod(t, function+" by (span.a, span.b)", 60, 0, 1800), makePeriod(t, function+" by (span.b, span.c)", 120, 1800, 3600))
		handler := newTestHandler(source, defaultLimits)
		for _, operand := range operands {
			for _, clause := range []string{"", "by (a)", "by (b, le)", "by (a, b, c, partial, rule_version)", "without (b)", "without (a, le)"} {
				expression := fmt.Sprintf("sum %s (%s)", clause, operand)
				actual, expected := fetchMatrix(t, handler, expression), fetchMatrix(t, handler, fmt.Sprintf("sum %s (1 * %s)", clause, operand))
				if len(expected) == 0 || !slices.EqualFunc(actual, expected, areEqual) {
					t.Errorf("%s is\n%v\nexpected\n%v", expression, actual, expected)
				}
			}
		}
	}
}

func TestSumInTheScanLoadsOnlyItsResultButLimitsItsGroups(t *testing.T) {
	source := makeResults(t, 20, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 3600))
	limits, path := Limits{MaxSamples: 200, MaxSeries: 20, Timeout: time.Minute, MaxConcurrency: 1}, formatRangeQuery("sum(calls)", 0, 3600)
	checkResponse(t, newTestHandler(source, limits), path, http.StatusOK, `"1200"`)
	limits.MaxSeries--
	checkResponse(t, newTestHandler(source, limits), path, http.StatusUnprocessableEntity, "more than 19 series")
}

// BenchmarkSumOfAnHour adds up 5,000 series at 60 steps. The factor makes the engine compute the sum.
func BenchmarkSumOfAnHour(b *testing.B) {
	handler := newTestHandler(makeResults(b, 5000, selectAllWindows, makePeriod(b, countFunction+" by (name)", 60, 0, 7200)), defaultLimits)
	for _, expression := range []string{"sum(sum_over_time(calls[5m]))", "sum(1 * sum_over_time(calls[5m]))"} {
		b.Run(expression, func(b *testing.B) {
			for b.Loop() {
				if response := sendRequest(handler, formatRangeQuery(expression, 3600, 7200)); response.Code != http.StatusOK {
					b.Fatal(response.Body)
				}
			}
		})
	}
}
