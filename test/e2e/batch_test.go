package e2e

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Span numbers within a trace. Every span but the root is a child of the root.
const (
	rootSpan  = 1
	childSpan = 2
)

// makeTraceID returns a fixed ID, so the cluster's sampling decisions are the same in every run.
// category has at most 12 bytes.
func makeTraceID(category string, index int) (id pcommon.TraceID) {
	copy(id[:], category)
	binary.BigEndian.PutUint32(id[12:], uint32(index))
	return id
}

// batch is an export request with one resource and one scope.
type batch struct {
	traces ptrace.Traces
	spans  ptrace.SpanSlice
}

func newBatch() batch {
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", "quote")
	return batch{traces, resourceSpans.ScopeSpans().AppendEmpty().Spans()}
}

// addSpan adds a healthy span that lasts at most 1 s.
func (request batch) addSpan(traceID pcommon.TraceID, spanNumber byte, end time.Time) ptrace.Span {
	span := request.spans.AppendEmpty()
	span.SetTraceID(traceID)
	span.SetSpanID(pcommon.SpanID{spanNumber})
	if spanNumber != rootSpan {
		span.SetParentSpanID(pcommon.SpanID{rootSpan})
	}
	span.SetName("POST /quote")
	span.SetKind(ptrace.SpanKindServer)
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Second / time.Duration(request.spans.Len()))))
	span.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	return span
}

func (request batch) addErrorSpan(traceID pcommon.TraceID, spanNumber byte, end time.Time) {
	request.addSpan(traceID, spanNumber, end).Status().SetCode(ptrace.StatusCodeError)
}

func (request batch) encodeProto(t *testing.T) []byte {
	t.Helper()
	encoded, err := new(ptrace.ProtoMarshaler).MarshalTraces(request.traces)
	requireNoError(t, err)
	return encoded
}

// sendBatch exports request, requires a success, and returns the response body.
func (test *environment) sendBatch(t *testing.T, collectorIndex int, request batch) string {
	t.Helper()
	return test.sendRequest(t, collectorIndex, request.encodeProto(t), http.StatusOK)
}

// sendRequest exports over HTTP, retrying after backpressure, and returns the response body.
func (test *environment) sendRequest(t *testing.T, collectorIndex int, encoded []byte, expectedStatusCode int) string {
	t.Helper()
	endpoint := test.collectors[collectorIndex%len(test.collectors)].HTTPURL + "/v1/traces"
	var statusCode int
	var body []byte
	waitUntil(t, "the collector accepted a request", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, endpoint, bytes.NewReader(encoded))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/x-protobuf")
		response, err := test.makeHTTPClient().Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		requireNoError(t, err)
		statusCode = response.StatusCode
		return statusCode != http.StatusServiceUnavailable
	})
	if statusCode != expectedStatusCode {
		t.Fatalf("export status is %d, expected %d; body: %q", statusCode, expectedStatusCode, body)
	}
	return string(body)
}
