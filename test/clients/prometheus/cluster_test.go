// Package prometheus tests the Prometheus API of a running cluster with the Go API client and promtool.
package prometheus

import (
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const (
	window          = 2 * time.Second
	windowCount     = 6
	spansPerWindow  = 4
	progressTimeout = 5 * time.Minute
	// markupRoute is the route of the first window's error span.
	markupRoute = `/<b>"é"\`
)

// environment is a cluster that has received spansPerWindow spans in each of windowCount windows.
type environment struct {
	cluster    *localcluster.Cluster
	native     *api.Client
	prometheus promv1.API
	// start is that of the first window. The rule "versioned" changes after half of the windows.
	start, acknowledgedAt time.Time
}

func newPrometheusClient(tb testing.TB, apiURL string) promv1.API {
	tb.Helper()
	client, err := promclient.NewClient(promclient.Config{Address: apiURL + "/prometheus"})
	requireNoError(tb, err)
	return promv1.NewAPI(client)
}

func startEnvironment(t *testing.T) *environment {
	t.Helper()
	cluster := clustertest.StartCluster(t, localcluster.Options{
		CollectorCount: 1, RulesPath: "testdata/rules.yaml",
		NodeArguments: []string{"--window=" + window.String(), "--lateness=24s", "--flush-interval=2s", "--partitions=2"},
	})
	test := &environment{cluster: cluster, native: api.NewClient(cluster.Description.API), prometheus: newPrometheusClient(t, cluster.Description.API)}
	waitForSameDay(t)
	applied, err := test.native.ApplyRules(t.Context(), api.ApplyRequest{OverlapSeconds: 60, Files: []api.RuleFile{{
		Name: "changing.yaml", Content: `groups: [{name: changing, rules: [{record: versioned, expr: '{ status = error } | count_over_time()'}]}]`,
	}}})
	requireNoError(t, err)
	test.start = time.Unix(applied.ActiveFrom, 0).Add(-window * windowCount / 2)
	test.sendSpans(t)
	test.acknowledgedAt = time.Now()
	return test
}

func waitForSameDay(t *testing.T) {
	t.Helper()
	waitUntil(t, "UTC midnight, which restarts the counters, had passed", func() bool {
		return time.Now().Add(-10*time.Second).UTC().Day() == time.Now().Add(30*time.Second).UTC().Day()
	})
}

// getWindowEnd returns the end of a window. The first has number 1.
func (test *environment) getWindowEnd(number int) time.Time {
	return test.start.Add(time.Duration(number) * window)
}

// sendSpans sends spans of 0.25, 0.5, 1 and 2 s in each window. The longest is an error.
// One more span is of an earlier day, and so is rejected.
func (test *environment) sendSpans(t *testing.T) {
	t.Helper()
	exporter, err := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpointURL(test.cluster.FindNode("collector-0").OTLPHTTP+"/v1/traces"))
	requireNoError(t, err)
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(resource.NewSchemaless(attribute.String("region", "eu"))))
	for windowIndex := range windowCount {
		for index := range spansPerWindow {
			end, route, isError := test.getWindowEnd(windowIndex).Add(time.Second), "/cart", index == spansPerWindow-1
			if isError && windowIndex == 0 {
				route = markupRoute
			}
			_, span := provider.Tracer("shop").Start(t.Context(), "GET", trace.WithTimestamp(end.Add(-250*time.Millisecond<<index)),
				trace.WithAttributes(attribute.String("http.route", route), attribute.String("region", "us")))
			if isError {
				span.SetStatus(codes.Error, "timeout")
			}
			span.End(trace.WithTimestamp(end))
		}
	}
	requireNoError(t, provider.ForceFlush(t.Context()))
	lateEnd := trace.WithTimestamp(test.start.Add(-25 * time.Hour))
	_, lateSpan := provider.Tracer("shop").Start(t.Context(), "GET", lateEnd)
	lateSpan.End(lateEnd)
	_ = provider.ForceFlush(t.Context()) // It reports the rejection, unless the batcher's timer has sent the span.
	requireNoError(t, provider.Shutdown(t.Context()))
}

var waitUntil = clustertest.Waiter{Timeout: progressTimeout}.WaitUntilTrue

var requireNoError = clustertest.RequireNoError

func checkEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", subject, actual, expected)
	}
}
