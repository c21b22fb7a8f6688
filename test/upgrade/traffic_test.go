package upgrade

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// sentSpan determines every field of a span. The name "failure" is a child with the error status. Others are roots.
type sentSpan struct {
	TraceNumber int64  `json:"trace"`
	Name        string `json:"name"`
	EndTime     int64  `json:"end"`
}

func (span sentSpan) getTraceID() (id pcommon.TraceID) {
	binary.BigEndian.PutUint64(id[8:], uint64(span.TraceNumber))
	return id
}

func (span sentSpan) getWindow() int64 { return span.EndTime - span.EndTime%windowSeconds }

// buildBatch returns spans of every name, whose trace numbers are from firstNumber to below firstNumber + 20.
func buildBatch(firstNumber, endTime int64) []sentSpan {
	spans := []sentSpan{{TraceNumber: firstNumber, Name: "failure", EndTime: endTime}}
	for index, name := range []string{
		"error", "selected", "folded", "events", "links", "one_line", "two_lines", "deletion", "labels",
		"deferred", "deferred", "deferred",
	} {
		spans = append(spans, sentSpan{TraceNumber: firstNumber + int64(index), Name: name, EndTime: endTime})
	}
	return spans
}

func (span sentSpan) fillSpan(output ptrace.Span) {
	endTime := time.Unix(span.EndTime, 0)
	startTime := endTime.Add(-time.Duration(span.TraceNumber) * time.Millisecond)
	output.SetTraceID(span.getTraceID())
	output.SetSpanID(pcommon.SpanID{7: 1})
	output.SetName(span.Name)
	output.SetStartTimestamp(pcommon.NewTimestampFromTime(startTime))
	output.SetEndTimestamp(pcommon.NewTimestampFromTime(endTime))
	attributes := output.Attributes()
	attributes.PutInt("amount", span.TraceNumber)
	attributes.PutDouble("price", float64(span.TraceNumber)/10)
	switch span.Name {
	case "failure":
		output.SetParentSpanID(output.SpanID())
		output.SetSpanID(pcommon.SpanID{7: 2})
		output.Status().SetCode(ptrace.StatusCodeError)
	case "events":
		for index, exceptionType := range []string{"IOError", "TimeoutError"} {
			event := output.Events().AppendEmpty()
			event.Attributes().PutStr("exception.type", exceptionType)
			event.Attributes().PutInt("attempt", int64(index+1))
		}
	case "links":
		for _, relation := range []string{"batch", "retry"} {
			link := output.Links().AppendEmpty()
			link.SetTraceID(pcommon.TraceID{1})
			link.SetSpanID(pcommon.SpanID{1})
			link.Attributes().PutStr("relation", relation)
		}
	case "one_line":
		attributes.PutStr("db.statement", "SELECT id FROM orders")
	case "two_lines":
		attributes.PutStr("db.statement", "SELECT id\nFROM orders")
	case "deletion":
		attributes.PutStr("db.statement", "DELETE\nFROM orders")
	case "labels":
		list := attributes.PutEmptySlice("list")
		list.AppendEmpty().SetStr("a\x01\u00e9")
		list.AppendEmpty().SetDouble(math.Inf(1))
		list.AppendEmpty().SetEmptyBytes().FromRaw([]byte{0xff})
		list.AppendEmpty()
		attributes.PutEmptyMap("map").PutBool("key\a", true)
		attributes.PutEmptyBytes("bytes").FromRaw([]byte{0, 0xff})
	}
}

func buildTraces(spans []sentSpan) ptrace.Traces {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	outputs := resource.ScopeSpans().AppendEmpty().Spans()
	for _, span := range spans {
		span.fillSpan(outputs.AppendEmpty())
	}
	return traces
}

func (cluster environment) exportSpans(t *testing.T, spans []sentSpan) {
	t.Helper()
	request := otlptest.EncodeTraces(t, buildTraces(spans))
	client, err := exporter.Dial(cluster.FindNode("collector-0").OTLPHTTP)
	requireNoError(t, err)
	defer client.Close()
	waitUntil(t, func() error {
		_, err := client.Export(t.Context(), request, exporter.Options{})
		if !exporter.IsRetryable(err) {
			requireNoError(t, err)
		}
		return err
	})
}
