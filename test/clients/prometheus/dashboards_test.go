package prometheus

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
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

// The traffic is the same in each window, so that Prometheus's extrapolation is exact. Only the last window differs: it
// has the first errors of payment.
const steadyWindowCount = 6

var operations = []struct {
	service, name string
	kind          trace.SpanKind
	duration      time.Duration
	count         int
	isError       bool
	firstWindow   int // From 0.
}{
	{"cart", "GET /cart", trace.SpanKindServer, 3 * time.Millisecond, 12, false, 0},
	{"cart", "GET /cart", trace.SpanKindServer, 300 * time.Millisecond, 4, true, 0},
	{"cart", "SELECT", trace.SpanKindClient, 1500 * time.Microsecond, 4, false, 0},
	{"payment", "POST /pay", trace.SpanKindServer, 70 * time.Millisecond, 6, false, 0},
	{"payment", "POST /pay", trace.SpanKindServer, time.Second, 2, true, steadyWindowCount},
}

// dashboardQueries have the shapes that these programs send. CALLS and DURATION stand for the Collector's metric names.
var dashboardQueries = []struct{ expression, expected string }{
	// The OpenTelemetry Demo's dashboards: their variables, and then their panels.
	{`group by (service_name) (count_over_time(CALLS[8s]))`, `{service_name="cart"} 1; {service_name="payment"} 1`},
	{`sum({__name__=~".*CALLS", service_name=~"cart"}) by (span_name)`, `{span_name="GET /cart"} 96; {span_name="SELECT"} 24`},
	{
		`topk(7, sum by (service_name) (rate(CALLS{service_name=~".*", span_name=~".*"}[8s])))`,
		`{service_name="cart"} 10; {service_name="payment"} 3`,
	},
	{
		`topk(7, sum(rate(CALLS{status_code="STATUS_CODE_ERROR", service_name=~"(cart|payment)"}[8s])) by (span_name, service_name)) > 0`,
		`{service_name="cart", span_name="GET /cart"} 2`,
	},
	{
		`topk(7, histogram_quantile(0.95, sum(rate(DURATION_bucket{service_name=~".*"}[8s])) by (le, service_name)))`,
		`{service_name="cart"} 350; {service_name="payment"} 97.5`,
	},
	{
		`sum by (span_name) (increase(DURATION_sum[8s]) / increase(DURATION_count[8s]) >= 0)`,
		`{span_name="GET /cart"} 303; {span_name="POST /pay"} 70; {span_name="SELECT"} 1.5`,
	},
	{`sum(increase(DURATION_bucket{le="400"}[8s])) - sum(increase(DURATION_bucket{le="2"}[8s]))`, `{} 88`},

	// Jaeger's monitor tab.
	{`sum(rate(CALLS{service_name =~ "cart", span_kind =~ "SPAN_KIND_SERVER"}[8s])) by (service_name)`, `{service_name="cart"} 8`},
	{
		`sum(rate(CALLS{service_name =~ "cart", status_code = "STATUS_CODE_ERROR", }[8s])) by (service_name,span_name) / ` +
			`sum(rate(CALLS{service_name =~ "cart", }[8s])) by (service_name,span_name)`,
		`{service_name="cart", span_name="GET /cart"} 0.25`,
	},
	{
		`histogram_quantile(0.75, sum(rate(DURATION_bucket{service_name =~ "cart", span_kind =~ "SPAN_KIND_CLIENT"}[8s])) by (service_name,le))`,
		`{service_name="cart"} 1.5`,
	},

	// The table of Grafana's service graph view.
	{
		`topk(5, sum(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[8s])) by (span_name))`,
		`{span_name="GET /cart"} 8; {span_name="POST /pay"} 3`,
	},
	{
		`sum(rate(traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR", service="cart", span_name=~"GET /cart|POST /pay"}[8s])) by (span_name)`,
		`{span_name="GET /cart"} 2`,
	},
	{
		`histogram_quantile(.9, sum(rate(traces_spanmetrics_latency_bucket{span_kind="SPAN_KIND_SERVER", span_name=~"GET /cart"}[8s])) by (le))`,
		`{} 0.4096`,
	},
	{
		`sum(rate(traces_spanmetrics_latency_sum{service="payment"}[8s])) / sum(rate(traces_spanmetrics_latency_count{service="payment"}[8s]))`,
		`{} 0.07`,
	},
}

// burnRateAlert has two ranges, for an objective of 99.9%.
const burnRateAlert = `group(
	sum(rate(CALLS{service_name="payment", status_code="STATUS_CODE_ERROR"}[12s])) / sum(rate(CALLS{service_name="payment"}[12s])) > 14.4 * 0.001
	and
	sum(rate(CALLS{service_name="payment", status_code="STATUS_CODE_ERROR"}[6s])) / sum(rate(CALLS{service_name="payment"}[6s])) > 14.4 * 0.001)`

var metricNames = strings.NewReplacer("CALLS", "traces_span_metrics_calls_total", "DURATION", "traces_span_metrics_duration_milliseconds")

func sendOperations(t *testing.T, endpoint string, start time.Time) {
	t.Helper()
	for _, operation := range operations {
		exporter, err := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpointURL(endpoint+"/v1/traces"))
		requireNoError(t, err)
		provider := sdktrace.NewTracerProvider(
			sdktrace.WithBatcher(exporter), sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", operation.service))))
		for index := operation.firstWindow * operation.count; index < (steadyWindowCount+1)*operation.count; index++ {
			end := start.Add(time.Duration(index/operation.count)*window + time.Second)
			_, span := provider.Tracer("shop").Start(t.Context(), operation.name,
				trace.WithSpanKind(operation.kind), trace.WithTimestamp(end.Add(-operation.duration)))
			if operation.isError {
				span.SetStatus(codes.Error, "timeout")
			}
			span.End(trace.WithTimestamp(end))
		}
		requireNoError(t, provider.ForceFlush(t.Context()))
		requireNoError(t, provider.Shutdown(t.Context()))
	}
}

// queryRounded returns the samples of an instant query with 9 digits.
func queryRounded(t *testing.T, client promv1.API, expression string, at time.Time) string {
	t.Helper()
	value, _, _, err := client.Query(t.Context(), metricNames.Replace(expression), at)
	requireNoError(t, err)
	var samples []string
	for _, sample := range value.(model.Vector) {
		samples = append(samples, fmt.Sprintf("%s %.9g", sample.Metric, float64(sample.Value)))
	}
	slices.Sort(samples)
	return strings.Join(samples, "; ")
}

func checkDashboards(t *testing.T, client promv1.API, start time.Time) {
	t.Helper()
	steadyEnd := start.Add(steadyWindowCount * window)
	for _, query := range dashboardQueries {
		checkEqual(t, query.expression, queryRounded(t, client, query.expression, steadyEnd), query.expected)
	}
	checkEqual(t, "the alert before the errors", queryRounded(t, client, burnRateAlert, steadyEnd), "")
	checkEqual(t, "the alert at the first errors", queryRounded(t, client, burnRateAlert, steadyEnd.Add(window)), "{} 1")
}

func TestShippedRulesServeExistingDashboards(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for windows to settle")
	}
	t.Parallel()
	examples, err := filepath.Abs("../../../examples")
	requireNoError(t, err)
	receiverURL, receiver := startPrometheus(t)
	cluster := clustertest.StartCluster(t, localcluster.Options{CollectorCount: 1, RulesPath: examples, NodeArguments: []string{
		"--window=" + window.String(), "--lateness=24s", "--flush-interval=2s", "--partitions=2", "--remote-write-url=" + receiverURL + "/api/v1/write",
	}})
	native, spanfold := api.NewClient(cluster.Description.API), newPrometheusClient(t, cluster.Description.API)
	waitForSameDay(t)
	applied, err := native.ApplyRules(t.Context(), api.ApplyRequest{ActivateAfterSeconds: new(int64(0)), Files: []api.RuleFile{{
		Name: "local.yaml", Content: `groups: [{name: local, rules: [{record: local, expr: '{} | count_over_time()', export: false}]}]`,
	}}})
	requireNoError(t, err)
	start := time.Unix(applied.ActiveFrom, 0)
	sendOperations(t, cluster.FindNode("collector-0").OTLPHTTP, start)
	end := start.Add((steadyWindowCount + 1) * window)
	waitUntil(t, "the windows settled", func() bool {
		status, err := native.GetStatus(t.Context())
		return err == nil && status.SettledBefore >= end.Unix()
	})
	t.Run("Spanfold", func(t *testing.T) { checkDashboards(t, spanfold, start) })
	waitUntil(t, "Prometheus had the counters", func() bool {
		next := end.Add(window) // Other partitions may be one window behind the gauge.
		return queryRounded(t, receiver, fmt.Sprintf("group(spanfold_counters_window_end_seconds == %d)", next.Unix()), next) != ""
	})
	t.Run("Prometheus", func(t *testing.T) { checkDashboards(t, receiver, start) })

	const unexported = `group({__name__=~"local.*"})`
	checkEqual(t, "the unexported rule in Spanfold", queryRounded(t, spanfold, unexported, end), "{} 1")
	checkEqual(t, "the unexported rule in Prometheus", queryRounded(t, receiver, unexported, end), "")
}

func startPrometheus(t *testing.T) (url string, _ promv1.API) {
	t.Helper()
	port, err := localcluster.FindFreePorts(1)
	requireNoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	clustertest.StartServer(t, address, clustertest.FindProgram(t, "prometheus"), "--config.file="+os.DevNull,
		"--storage.tsdb.path="+t.TempDir(), "--web.listen-address="+address, "--web.enable-remote-write-receiver")
	client, err := promclient.NewClient(promclient.Config{Address: "http://" + address})
	requireNoError(t, err)
	return "http://" + address, promv1.NewAPI(client)
}
