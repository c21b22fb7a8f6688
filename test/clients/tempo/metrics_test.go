package tempo

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
)

// queryMetrics takes the path below /api/metrics, with its parameters other than q.
func (source dataSource) queryMetrics(t *testing.T, path, query string) (document api.MetricsResponse) {
	t.Helper()
	var response httpResponse
	waitUntil(t, "no stall was reported", func() bool { // A stall on a busy machine makes a result an estimate.
		response = source.sendRequest(t, "/api/metrics/"+path+"&q="+url.QueryEscape(query), "application/json")
		return response.statusCode != http.StatusServiceUnavailable && !strings.Contains(string(response.body), api.MetricsStatusPartial)
	})
	if response.statusCode != http.StatusOK {
		t.Fatalf("%s: status is %d, expected 200: %s", query, response.statusCode, response.body)
	}
	otlptest.CheckNoError(t, json.Unmarshal(response.body, &document))
	checkEqual(t, "header "+api.AccuracyHeader, response.accuracy, document.Accuracy)
	return document
}

func listLabels(series api.MetricsSeries) (labels []string) {
	for _, label := range series.Labels {
		labels = append(labels, label.Key+"="+label.Value.FormatText())
	}
	return labels
}

// waitUntilStored waits until a metrics query covers the range of path.
func waitUntilStored(t *testing.T, source dataSource, path string) {
	waitUntil(t, "the range was stored", func() bool {
		return source.queryMetrics(t, path, "{ status = error } | rate()").Message == ""
	})
}

// checkRandomMetrics requires that the cluster has stored every span of traces, which end in the second before now.
func checkRandomMetrics(t *testing.T, source dataSource, random *rand.Rand, traces []*searchtest.Trace, now time.Time) {
	start, end := now.Unix()-1, now.Unix()+1
	path := fmt.Sprintf("query_range?start=%d&end=%d&step=500ms", start, end)
	waitUntilStored(t, source, path)
	for range 60 {
		query, actual := searchtest.GenerateMetricsQuery(random), searchtest.Results{}
		response := source.queryMetrics(t, path, query.Text)
		for _, series := range response.Series {
			for _, sample := range series.Samples {
				actual[searchtest.FormatKey(listLabels(series), sample.TimestampMs)] = sample.Value
			}
		}
		checkEqual(t, "difference of "+query.Text, actual.FindDifference(query.Evaluate(traces, start*1000, end*1000, 500)), "")
		checkEqual(t, "accuracy of "+query.Text, response.Accuracy, api.AccuracyExact)
	}
}

// checkMetrics requires the traffic of buildFirstBatches, and the default sample ratio.
func checkMetrics(t *testing.T, source dataSource, now time.Time) {
	const shop = `resource.service.name="shop"`
	parameters := fmt.Sprintf("?start=%d&end=%d", now.Unix()-9, now.Unix()+1)
	waitUntilStored(t, source, "query"+parameters)
	for query, expected := range map[string]struct {
		value    float64
		accuracy string
	}{
		`{` + shop + ` && status=error} | rate()`:                                   {failedTraceCount / 10, api.AccuracyExact},
		`{status=error} < {` + shop + `} | count_over_time() by (rootName)`:         {failedTraceCount, api.AccuracyExact},
		`{` + shop + ` && status=error} | quantile_over_time(duration, .9)`:         {0.1, api.AccuracyExact},
		`{nestedSetParent<0 && ` + shop + `} | count_over_time() with(sample=true)`: {healthyTraceCount + failedTraceCount, api.AccuracyEstimated},
		`({` + shop + ` && status=error} | rate()) / ({` + shop + `} | rate())`:     {0.5 * failedTraceCount / (healthyTraceCount + failedTraceCount), api.AccuracyEstimated},
	} {
		response, margin := source.queryMetrics(t, "query"+parameters, query), 0.0
		actual := response.Series[0]
		if actual.Margin != nil {
			margin = *actual.Margin
		}
		if response.Accuracy != expected.accuracy || math.Abs(actual.Value-expected.value) > 3*margin || margin > expected.value/5 {
			t.Errorf("%s is %v ± %v and %s, expected %+v", query, actual.Value, margin, response.Accuracy, expected)
		}
	}
	series := source.queryMetrics(t, "query_range"+parameters+"&step=1", `{`+shop+` && status=error} | rate() by (name)`).Series[0]
	checkEqual(t, "labels", listLabels(series), []string{"name=query"})
	checkEqual(t, "sample count", len(series.Samples), 10)
	checkEqual(t, "last sample", series.Samples[9], api.MetricsSample{TimestampMs: (now.Unix() + 1) * 1000, MetricsValue: api.MetricsValue{Value: failedTraceCount}})
	checkEqual(t, "exemplar label", series.Exemplars[0].Labels[0].Key, "trace:id")
	checkEqual(t, "span count of the exemplar", len(source.fetchTrace(t, series.Exemplars[0].Labels[0].Value.FormatText()).spans), 2)
	future := source.queryMetrics(t, fmt.Sprintf("query_range?start=%d&end=%d", now.Unix()+3000, now.Unix()+3600), `{} | rate()`)
	checkEqual(t, "series count of the future", len(future.Series), 0)
	checkContains(t, "message", future.Message, "not stored yet")
}
