package export_test

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	lateErrorTrace = 255
	spanDuration   = 250 * time.Millisecond
)

type testSpan struct {
	trace    uint64
	index    byte
	end      int64
	customer string
	isError  bool
}

func (span testSpan) getTraceID() (id pcommon.TraceID) {
	binary.LittleEndian.PutUint64(id[:], span.trace)
	return id
}

func (span testSpan) getKey() spanKey {
	return spanKey{service: "upstream", traceID: span.getTraceID().String(), name: fmt.Sprint(span.index)}
}

func sendSpans(t *testing.T, client *exporter.Client, spans []testSpan) []testSpan {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "upstream")
	encodedSpans := resource.ScopeSpans().AppendEmpty().Spans()
	for _, span := range spans {
		encoded := encodedSpans.AppendEmpty()
		encoded.SetTraceID(span.getTraceID())
		encoded.SetSpanID(pcommon.SpanID{span.index + 1})
		encoded.SetParentSpanID(pcommon.SpanID{span.index})
		encoded.SetName(span.getKey().name)
		encoded.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Unix(span.end, 0).Add(-spanDuration)))
		encoded.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Unix(span.end, 0)))
		if span.customer != "" {
			encoded.Attributes().PutStr("customer", span.customer)
		}
		if span.isError {
			encoded.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	_, err := client.Export(t.Context(), otlptest.EncodeTraces(t, traces), exporter.Options{})
	otlptest.CheckNoError(t, err)
	return spans
}

// startUpstreamCollector starts a Collector that sends each span twice: over gRPC to one node, and over HTTP to another.
func (environment *environment) startUpstreamCollector(t *testing.T, program string) *exporter.Client {
	address := environment.formatAddress(upstreamPort)
	startServer(t, address, program, "--config="+writeFile(t, fmt.Sprintf(`
receivers: {otlp: {protocols: {grpc: {endpoint: %q}}}}
exporters:
  otlp_grpc: {endpoint: %q, tls: {insecure: true}, sending_queue: {wait_for_result: true}}
  otlp_http: {endpoint: %q, sending_queue: {wait_for_result: true}}
service: {pipelines: {traces: {receivers: [otlp], exporters: [otlp_grpc, otlp_http]}}}`, address, environment.Nodes[0].OTLPGRPC, environment.Nodes[1].OTLPHTTP)))
	client, err := exporter.Dial("grpc://" + address)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { otlptest.CheckNoError(t, client.Close()) })
	return client
}

// startDownstreamCollector starts a Collector without a queue, so it loses nothing that it has acknowledged.
func (environment *environment) startDownstreamCollector(t *testing.T, program string, backend *traceBackend) (stop func()) {
	address := environment.formatAddress(downstreamGRPCPort)
	return startServer(t, address, program, "--config="+writeFile(t, fmt.Sprintf(`
receivers: {otlp: {protocols: {grpc: {endpoint: %q}, http: {endpoint: %q}}}}
exporters: {otlp_http: {endpoint: %q, sending_queue: {enabled: false}}}
service: {pipelines: {traces: {receivers: [otlp], exporters: [otlp_http]}}}`, address, environment.formatAddress(downstreamHTTPPort), backend.HTTPURL)))
}

type spanKey struct{ service, traceID, name string }

// traceBackend records the spans that the downstream Collector exports.
type traceBackend struct {
	otlptest.Server
	spans sync.Map // From spanKey to ptrace.Span.
}

func startTraceBackend(t *testing.T) *traceBackend {
	backend := &traceBackend{}
	backend.Server = otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		if err != nil {
			return otlp.Outcome{}, err
		}
		for _, resource := range traces.ResourceSpans().All() {
			service, _ := resource.Resource().Attributes().Get("service.name")
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					backend.spans.Store(spanKey{service: service.Str(), traceID: span.TraceID().String(), name: span.Name()}, span)
				}
			}
		}
		return otlp.Outcome{}, nil
	})
	return backend
}

func (backend *traceBackend) waitForSpan(t *testing.T, key spanKey, expectedAttributes map[string]any) (span ptrace.Span) {
	t.Helper()
	waitUntil(t, func() error {
		stored, isPresent := backend.spans.Load(key)
		if !isPresent {
			return fmt.Errorf("span %+v was not forwarded", key)
		}
		span = stored.(ptrace.Span)
		return nil
	})
	if actual := span.Attributes().AsRaw(); !reflect.DeepEqual(actual, expectedAttributes) {
		t.Errorf("attributes of span %+v are %v, expected %v", key, actual, expectedAttributes)
	}
	return span
}

func (backend *traceBackend) checkCollectorSpans(t *testing.T, sentSpans []testSpan) {
	for _, span := range sentSpans {
		expected := map[string]any{"spanfold.keep_reason": "error", "spanfold.trace_status": "complete", "customer": span.customer}
		if span.trace == lateErrorTrace {
			expected = map[string]any{"spanfold.keep_reason": "error", "spanfold.trace_status": "incomplete", "spanfold.incomplete_reasons": "late_error", "spanfold.folded_span_count": int64(1)}
		}
		if span.isError {
			backend.waitForSpan(t, span.getKey(), expected)
		}
	}
	for _, span := range sentSpans {
		if _, isPresent := backend.spans.Load(span.getKey()); isPresent && !span.isError {
			t.Errorf("span %+v was forwarded, expected it to be folded", span)
		}
	}
}

func (backend *traceBackend) checkJavaScriptTrace(t *testing.T, exporterName, traceID string) {
	service := "javascript-" + exporterName
	root := backend.waitForSpan(t, spanKey{service, traceID, "root"}, map[string]any{"spanfold.keep_reason": "error", "spanfold.trace_status": "complete"})
	child := backend.waitForSpan(t, spanKey{service, traceID, "child"}, map[string]any{
		"spanfold.keep_reason": "error", "spanfold.trace_status": "complete",
		"text": "größe", "integer": int64(1<<53 - 1), "ratio": 0.5, "flag": true, "list": []any{"a", "b"},
	})
	if child.ParentSpanID() != root.SpanID() || child.Events().Len() != 1 {
		t.Errorf("the child has parent %s and %d events, expected %s and 1", child.ParentSpanID(), child.Events().Len(), root.SpanID())
	}
}
