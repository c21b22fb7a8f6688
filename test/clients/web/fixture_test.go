package web

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const (
	window = 5 * time.Second
	// The spans of the chart end in consecutive windows, most of them in the future, so some are always partial.
	chartWindowCount = 100
	routeCount       = 12
	markup           = `<img src=x onerror="throw 1"><b>&amp;</b></script>`
)

var (
	markupTraceID    = pcommon.TraceID{1}
	largeTraceID     = pcommon.TraceID{2}
	lateErrorTraceID = pcommon.TraceID{3}
	cyclicTraceID    = pcommon.TraceID{4}
	chartTraceID     = pcommon.TraceID{5}
	absentTraceID    = pcommon.TraceID{6}
)

// fixture is a cluster that stores only error traces, and whose collector-1 never loads a second rule set.
type fixture struct {
	cluster  *localcluster.Cluster
	url      string
	client   *api.Client
	exporter *exporter.Client
}

func startFixture(tb testing.TB) *fixture {
	tb.Helper()
	return startFixtureWithOptions(tb, localcluster.Options{
		CollectorCount: 2, WorkerCount: 2, RulesPath: "testdata/rules.yaml",
		NodeArguments:  []string{"--window=" + window.String(), "--lateness=15s", "--flush-interval=3s", "--partitions=2", "--sample-ratio=0"},
		ExtraArguments: map[string][]string{"collector-1": {"--max-rule-set=1"}},
	})
}

func startFixtureWithOptions(tb testing.TB, options localcluster.Options) *fixture {
	tb.Helper()
	cluster := clustertest.StartCluster(tb, options)
	client, err := exporter.Dial(cluster.FindNode("collector-0").OTLPHTTP)
	requireNoError(tb, err)
	tb.Cleanup(func() { requireNoError(tb, client.Close()) })
	return &fixture{cluster: cluster, url: cluster.Description.API, client: api.NewClient(cluster.Description.API), exporter: client}
}

// sendSpans sends one request with the spans that fill appends.
func (test *fixture) sendSpans(tb testing.TB, service string, fill func(ptrace.SpanSlice)) {
	tb.Helper()
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", service)
	fill(resourceSpans.ScopeSpans().AppendEmpty().Spans())
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	requireNoError(tb, err)
	waitUntil(tb, func() error {
		_, err := test.exporter.Export(tb.Context(), request, exporter.Options{})
		return err
	})
}

// appendSpan appends a root span if parentID is 0.
func appendSpan(spans ptrace.SpanSlice, traceID pcommon.TraceID, spanID, parentID int, end time.Time, duration time.Duration) ptrace.Span {
	span := spans.AppendEmpty()
	span.SetName(fmt.Sprint("operation-", spanID))
	span.SetTraceID(traceID)
	span.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(spanID))))
	span.SetParentSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(parentID))))
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-duration)))
	span.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	return span
}

// appendServerSpan appends a span whose duration is routeNumber × 10 ms.
func appendServerSpan(spans ptrace.SpanSlice, spanID, routeNumber int, end time.Time) {
	span := appendSpan(spans, chartTraceID, spanID, 0, end, time.Duration(routeNumber)*10*time.Millisecond)
	span.SetKind(ptrace.SpanKindServer)
	span.Attributes().PutStr("http.route", fmt.Sprint("/route-", routeNumber))
}

// sendChartSpans sends one server span per route and window, and another for /route-12 in the second window.
func (test *fixture) sendChartSpans(t *testing.T, firstWindow time.Time) {
	test.sendSpans(t, "shop", func(spans ptrace.SpanSlice) {
		for index := range chartWindowCount * routeCount {
			appendServerSpan(spans, index+1, index%routeCount+1, firstWindow.Add(time.Duration(index/routeCount)*window))
		}
		appendServerSpan(spans, spans.Len()+1, routeCount, firstWindow.Add(window))
	})
}

// sendMarkupTrace sends two spans with markup in every text, and with integers that a float64 would round.
func (test *fixture) sendMarkupTrace(t *testing.T, end time.Time) {
	test.sendSpans(t, markup, func(spans ptrace.SpanSlice) {
		appendSpan(spans, markupTraceID, 1, 0, end.Add(9), 8)
		span := appendSpan(spans, markupTraceID, 2, 1, end.Add(7), 3)
		span.SetName(markup)
		span.Status().SetCode(ptrace.StatusCodeError)
		span.Status().SetMessage(markup)
		span.Events().AppendEmpty().SetName(markup)
		requireNoError(t, span.Attributes().FromRaw(map[string]any{"amount": math.MaxInt64, markup: []any{math.MinInt64 + 1, map[string]any{"id": 1<<53 + 1}}}))
	})
}

// sendCyclicTrace sends two spans that are each other's parent, and an error whose parent is absent.
func (test *fixture) sendCyclicTrace(t *testing.T, end time.Time) {
	test.sendSpans(t, "shop", func(spans ptrace.SpanSlice) {
		appendSpan(spans, cyclicTraceID, 1, 2, end, time.Second)
		appendSpan(spans, cyclicTraceID, 2, 1, end, -time.Second)
		appendSpan(spans, cyclicTraceID, 3, 99, end, time.Second).Status().SetCode(ptrace.StatusCodeError)
	})
}

// sendLargeTrace sends a chain of half the spans, whose last is the parent of the other half. The last span is an error.
func (test *fixture) sendLargeTrace(tb testing.TB, traceID pcommon.TraceID, spanCount int, start time.Time) {
	const requestSpanCount = 10000
	for firstID := 1; firstID <= spanCount; firstID += requestSpanCount {
		test.sendSpans(tb, "batch", func(spans ptrace.SpanSlice) {
			for id := firstID; id < firstID+requestSpanCount && id <= spanCount; id++ {
				span := appendSpan(spans, traceID, id, min(id-1, spanCount/2), start.Add(time.Duration(id)*time.Microsecond), 20*time.Millisecond)
				if id == spanCount {
					span.Status().SetCode(ptrace.StatusCodeError)
				}
			}
		})
	}
}

func (test *fixture) waitForTraceStatus(tb testing.TB, traceID pcommon.TraceID, expected string) {
	tb.Helper()
	waitUntil(tb, func() error {
		trace, err := test.client.GetTrace(tb.Context(), traceID.String())
		if err == nil && trace.Status != expected {
			return fmt.Errorf("trace %s is %s, expected %s", traceID, trace.Status, expected)
		}
		return err
	})
}

func (test *fixture) formatTraceURL(traceID pcommon.TraceID) string {
	return test.url + "/#trace?id=" + traceID.String()
}
