package tempo

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	healthyTraceCount = 20_000
	failedTraceCount  = 500
	routeCount        = 10
	rootName          = `GET <script>"/cart"`
)

var (
	checkoutTraceID = newTraceID(1)
	rootlessTraceID = newTraceID(2)
	rejectedTraceID = newTraceID(3)
	errorStatus     = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}
)

func newTraceID(number int) (id otlp.TraceID) {
	binary.BigEndian.PutUint64(id[8:], uint64(number))
	return id
}

// newSpan returns a span of 100 ms without a status. Span 1 is the root, and the parent of all others.
func newSpan(traceID otlp.TraceID, spanNumber uint64, name string, end time.Time, attributes ...*commonpb.KeyValue) *tracepb.Span {
	span := &tracepb.Span{
		TraceId: traceID[:], SpanId: binary.BigEndian.AppendUint64(nil, spanNumber), Name: name, Attributes: attributes,
		StartTimeUnixNano: uint64(end.UnixNano() - 100e6), EndTimeUnixNano: uint64(end.UnixNano()),
	}
	if spanNumber > 1 {
		span.ParentSpanId = binary.BigEndian.AppendUint64(nil, 1)
	}
	return span
}

func markFailed(span *tracepb.Span) *tracepb.Span {
	span.Status = errorStatus
	return span
}

func newStringAttribute(key, value string) *commonpb.KeyValue {
	return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}}
}

func newIntegerAttribute(key string, value int64) *commonpb.KeyValue {
	return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: value}}}
}

// newBatch returns spans without a scope and, if service is empty, without a resource.
func newBatch(service string, spans ...*tracepb.Span) *tracepb.ResourceSpans {
	batch := &tracepb.ResourceSpans{ScopeSpans: []*tracepb.ScopeSpans{{Spans: spans}}}
	if service != "" {
		batch.Resource = &resourcepb.Resource{Attributes: []*commonpb.KeyValue{newStringAttribute("service.name", service)}}
	}
	return batch
}

// buildFirstBatches returns all traffic but the root of checkoutTraceID. A trace of the service "shop" has two spans.
func buildFirstBatches(now time.Time) []*tracepb.ResourceSpans {
	var shopSpans []*tracepb.Span
	for index := range healthyTraceCount + failedTraceCount {
		id := newTraceID(100 + index)
		child := newSpan(id, 2, "query", now)
		if index < failedTraceCount {
			markFailed(child)
		}
		shopSpans = append(shopSpans, child, newSpan(id, 1, "request", now, newStringAttribute("route", fmt.Sprint("/", index%routeCount))))
	}
	return []*tracepb.ResourceSpans{
		newBatch("shop", shopSpans...),
		newBatch("payment",
			markFailed(newSpan(checkoutTraceID, 2, "charge", now, newIntegerAttribute("code", 503), newIntegerAttribute("example.com/order", 1<<62+1))),
			markFailed(newSpan(rootlessTraceID, 2, "refund", now.Add(3*time.Second))),
			markFailed(newSpan(rejectedTraceID, 1, "rejected", now.Add(-30*time.Minute)))),
		newBatch("", newSpan(checkoutTraceID, 3, "audit", now, newStringAttribute("code", "503"))),
	}
}

func sendBatches(t *testing.T, collectorURL string, batches ...*tracepb.ResourceSpans) {
	t.Helper()
	body, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: batches})
	otlptest.CheckNoError(t, err)
	waitUntil(t, "the collector accepted the spans", func() bool {
		response, err := http.Post(collectorURL+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
		otlptest.CheckNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
}
