package prometheus

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

func TestPrometheusAPI(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for windows to seal")
	}
	t.Parallel()
	test := startEnvironment(t)
	t.Run("TotalsAreExactWhileWindowsSeal", test.checkTotalsUntilSealed)
	t.Run("InstantQueries", test.checkInstantQueries)
	t.Run("TotalsDoNotDependOnStep", test.checkSteps)
	t.Run("NativeHistograms", test.checkHistograms)
	t.Run("Metadata", test.checkMetadata)
	t.Run("ExemplarsResolve", test.checkExemplars)
	t.Run("Promtool", test.checkPromtool)
	t.Run("IncompleteInputWarns", test.checkIncompleteInput)
	t.Run("CountersSurviveRestart", test.checkRestart)
	t.Run("StallWarnsOrFails", test.checkStall)
}

func (test *environment) queryVector(t *testing.T, expression string, at time.Time) model.Vector {
	t.Helper()
	value, warnings, _, err := test.prometheus.Query(t.Context(), expression, at)
	vector, isVector := value.(model.Vector)
	if err != nil || !isVector || len(warnings) > 0 {
		t.Fatalf("%s: value=%v warnings=%q error=%v, expected a vector", expression, value, warnings, err)
	}
	return vector
}

func formatVector(vector model.Vector) string {
	var samples []string
	for _, sample := range vector {
		samples = append(samples, fmt.Sprint(sample.Metric, " ", sample.Value))
	}
	slices.Sort(samples)
	return strings.Join(samples, "; ")
}

func (test *environment) checkTotalsUntilSealed(t *testing.T) {
	hasSeenPartial := false
	waitUntil(t, "the windows sealed", func() bool {
		status, err := test.native.GetStatus(t.Context())
		requireNoError(t, err)
		settledCount := min(int(time.Unix(status.SettledBefore, 0).Sub(test.start)/window), windowCount)
		if settledCount < 1 || status.SettledBefore+state.SettleDelaySeconds <= test.acknowledgedAt.Unix()+1 {
			return false
		}
		totals := test.queryVector(t, `sum by (partial) (sum_over_time(requests[1h]))`, test.getWindowEnd(settledCount))
		if len(totals) != 1 {
			t.Fatalf("the totals are %v, expected one series for sealed and unsealed windows", totals)
		}
		hasSeenPartial = hasSeenPartial || totals[0].Metric["partial"] == "true"
		checkEqual(t, "the total of the settled windows", int(totals[0].Value), settledCount*spansPerWindow)
		for number := 1; number <= settledCount; number++ {
			checkEqual(t, "sum(requests)", formatVector(test.queryVector(t, "sum(requests)", test.getWindowEnd(number))), "{} 4")
		}
		return status.SealedBefore >= test.getWindowEnd(windowCount+1).Unix()
	})
	checkEqual(t, `the presence of partial="true" before sealing`, hasSeenPartial, true)
}

func (test *environment) checkInstantQueries(t *testing.T) {
	for _, query := range []struct {
		windowNumber         int
		expression, expected string
	}{
		{0, `requests`, ``},
		{1, fmt.Sprintf(`sum by (http_route) (requests{http_route=%q})`, markupRoute), fmt.Sprintf(`{http_route=%q} 1`, markupRoute)},
		{1, `sum(requests{http_route=~"/cart|/other",span_region="us",resource_region!="us"})`, `{} 3`},
		{1, `requests{team="other"} or requests{missing="x"} or requests{partial="true"}`, ``},
		{2, `requests{partial=""}`, `requests{http_route="/cart", resource_region="eu", span_region="us", team="shop"} 4`},
		{7, `requests`, ``},
		{2, `latency`, `latency{quantile="0.5"} 0.5; latency{quantile="0.99"} 2`},
		{6, `histogram_count(sum_over_time(latency_native[1m]))`, `{} 24`},
		{6, `histogram_quantile(0.25, sum(sum_over_time(latency_native[1m])))`, `{} 0.25`},
		// The rank is between two buckets, so the result is the lower bound of the bucket of 1, which is 2^(-1/8).
		{6, `round(histogram_quantile(0.5, sum(sum_over_time(latency_native[1m]))), 0.001)`, `{} 0.917`},
		{6, `histogram_sum(sum(sum_over_time(latency_native[1m])))`, `{} 22.5`},
		{6, `histogram_fraction(0, 1, latency_native)`, `{} 0.75`},
		{6, `histogram_quantile(0.75, duration_seconds)`, `{} 1`},
		{6, `sum by (le) (duration_seconds:bucket)`, `{le="+Inf"} 4; {le="0.25"} 1; {le="1"} 3`},
		{3, `versioned`, `versioned 4`},
		{4, `versioned`, `versioned 1`},
		{6, `sum_over_time(versioned[1m])`, `{} 15`},
		{4, `count_values("value", versioned{rule_version!=""})`, `{value="1"} 1; {value="4"} 1`},
		{0, `sum(requests_total)`, `{} 0`},
		{7, `sum(requests_total)`, `{} 24`},
		{6, `versioned_total{partial=""}`, `versioned_total 15`},
		{6, `sum(rate(requests_total[8s]))`, `{} 2`},
		{6, `histogram_quantile(0.75, sum by (le) (rate(duration_seconds_bucket[8s])))`, `{} 1`},
		{6, `sum(irate(duration_seconds_sum[8s]) / irate(duration_seconds_count[8s]))`, `{} 0.9375`},
		{6, `histogram_count(sum(rate(latency_native_total[8s])))`, `{} 2`},
		{6, `histogram_count(sum(rate(duration_seconds_total[8s])))`, `{} 2`},
		{1, `sum(increase(requests_total[2s]))`, `{} 4`},
		{3, `sum(rate(requests_total[2s]))`, `{} 2`},
		{7, `sum(increase(requests_total{http_route!="/cart"}[5m]))`, `{} 1`},
		{4, `increase(versioned_total{partial=""}[4s])`, `{} 5`},
		{6, `sum(increase(versioned_total{rule_version!=""}[6s]))`, `{} 15`},
		{6, `sum(increase(duration_seconds_bucket{le="1.0"}[12s]))`, `{} 18`},
		{2, `latency{quantile="0.50"}`, `latency{quantile="0.5"} 0.5`},
		{2, `absent_over_time(requests[1s])`, ``},
		{2, `sum({__name__=~"requests.*"})`, `{} 4`},
	} {
		actual := formatVector(test.queryVector(t, query.expression, test.getWindowEnd(query.windowNumber).Add(window/2)))
		checkEqual(t, fmt.Sprintf("%s after window %d", query.expression, query.windowNumber), actual, query.expected)
	}
	_, _, _, err := test.prometheus.Query(t.Context(), "sum(", test.start)
	if failure, isAPIError := errors.AsType[*promv1.Error](err); !isAPIError || failure.Type != promv1.ErrBadData {
		t.Errorf("the error of an invalid query is %v, expected %s", err, promv1.ErrBadData)
	}
}

func (test *environment) checkSteps(t *testing.T) {
	for expression, step := range map[string]time.Duration{
		`requests`: window, `sum_over_time(requests[2s])`: window, `sum_over_time(requests[3s])`: 3 * time.Second, `sum_over_time(requests[10s])`: 10 * time.Second,
	} {
		value, _, _, err := test.prometheus.QueryRange(t.Context(), expression, promv1.Range{Start: test.start.Add(-time.Second), End: test.start.Add(10 * time.Minute), Step: step})
		requireNoError(t, err)
		matrix, _ := value.(model.Matrix)
		total := 0
		for _, series := range matrix {
			for _, point := range series.Values {
				total += int(point.Value)
			}
		}
		checkEqual(t, "the total of "+expression, total, windowCount*spansPerWindow)
	}
}

func (test *environment) checkHistograms(t *testing.T) {
	vector := test.queryVector(t, "duration_seconds", test.getWindowEnd(1))
	checkEqual(t, "custom buckets", fmt.Sprint(vector[0].Histogram.Buckets), "[[-Inf,0.25]:1 (0.25,1]:2 (1,+Inf]:1]")
	value, _, _, err := test.prometheus.QueryRange(t.Context(), "latency_native", promv1.Range{Start: test.start, End: test.start.Add(time.Minute), Step: window})
	matrix, _ := value.(model.Matrix)
	if err != nil || len(matrix) != 1 || len(matrix[0].Histograms) != windowCount {
		t.Fatalf("latency_native: value=%v error=%v, expected one series with %d histograms", value, err, windowCount)
	}
	for _, point := range matrix[0].Histograms {
		var buckets []string
		for _, bucket := range point.Histogram.Buckets {
			buckets = append(buckets, fmt.Sprint(bucket.Upper, ":", bucket.Count))
		}
		checkEqual(t, "exponential buckets", fmt.Sprint(buckets), "[0.25:1 0.5:1 1:1 2:1]")
	}
}

func (test *environment) checkMetadata(t *testing.T) {
	ctx, end := t.Context(), test.getWindowEnd(windowCount)
	names, _, _, err := test.prometheus.LabelNames(ctx, []string{`{team="shop"}`}, test.start, end)
	requireNoError(t, err)
	checkEqual(t, "label names", fmt.Sprint(names), "__name__, http_route, partial, resource_region, rule_version, span_region, team")
	routes, _, _, err := test.prometheus.LabelValues(ctx, "http_route", nil, test.getWindowEnd(2), end)
	requireNoError(t, err)
	checkEqual(t, "routes after the first window", fmt.Sprint(routes), "[/cart]")
	series, warnings, _, err := test.prometheus.Series(ctx, []string{"requests", "latency"}, test.start, end, promv1.WithLimit(3))
	requireNoError(t, err)
	checkEqual(t, "limited series", fmt.Sprint(len(series), warnings), "3 [results truncated due to limit]")
	metadata, err := test.prometheus.Metadata(ctx, "", "")
	requireNoError(t, err)
	checkEqual(t, "metadata", fmt.Sprint(metadata["versioned"], metadata["latency_native"]),
		"[{gauge { status = error } | count_over_time() }] [{gaugehistogram {} | histogram_over_time(duration) seconds}]")
	build, err := test.prometheus.Buildinfo(ctx)
	requireNoError(t, err)
	checkEqual(t, "version", build.Version, "3.16.0")
	ruleGroups, err := test.prometheus.Rules(ctx, nil)
	requireNoError(t, err)
	checkEqual(t, "rule group count", len(ruleGroups.Groups), 0)
}

func (test *environment) checkExemplars(t *testing.T) {
	for _, expression := range []string{`latency`, `latency_native / latency_native`, `rate(duration_seconds_bucket[1m])`} {
		found, err := test.prometheus.QueryExemplars(t.Context(), expression, test.start, test.getWindowEnd(windowCount))
		if err != nil || len(found) != 1 || len(found[0].Exemplars) != windowCount {
			t.Fatalf("%s: exemplars=%v error=%v, expected one series with %d", expression, found, err, windowCount)
		}
		for _, exemplar := range found[0].Exemplars {
			stored, err := test.native.GetTrace(t.Context(), string(exemplar.Labels["trace_id"]))
			requireNoError(t, err)
			checkEqual(t, "the exemplar's value and keep reason", fmt.Sprint(exemplar.Value, " ", stored.KeepReason), "2 error")
		}
	}
}

func (test *environment) checkPromtool(t *testing.T) {
	promtool, url := clustertest.FindProgram(t, "promtool"), test.cluster.Description.API+"/prometheus"
	start, end := fmt.Sprint(test.start.Unix()), fmt.Sprint(test.getWindowEnd(windowCount).Unix())
	const names = "latency_native\nlatency_native_count\nlatency_native_sum\nlatency_native_total\nrequests\n"
	for expected, arguments := range map[string][]string{
		"scalar: 2 @":                   {"instant", url, "1+1"},
		`latency{quantile="0.99"} => 2`: {"instant", "--time", end, url, "latency"},
		"{} => 1 @":                     {"instant", "--time", end, url, "histogram_quantile(0.75, duration_seconds)"},
		"4 @[" + end + "]":              {"range", "--start", start, "--end", end, "--step", "2s", url, "sum(requests)"},
		`quantile="0.5"`:                {"series", "--match", "latency", url},
		names:                           {"labels", url, "__name__"},
	} {
		output, err := exec.CommandContext(t.Context(), promtool, append([]string{"query"}, arguments...)...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("promtool query %q: error=%v output=%q, expected it to contain %q", arguments, err, output, expected)
		}
	}
}

func (test *environment) checkRestart(t *testing.T) {
	requireNoError(t, test.cluster.StopNode("worker-0", syscall.SIGKILL))
	requireNoError(t, test.cluster.RestartNode("worker-0"))
	var vector model.Vector
	waitUntil(t, "the restarted node answered", func() bool {
		value, _, _, err := test.prometheus.Query(t.Context(), "sum(requests_total)", test.getWindowEnd(windowCount+1))
		vector, _ = value.(model.Vector)
		return err == nil
	})
	checkEqual(t, "sum(requests_total)", formatVector(vector), "{} 24")
}
