package verify

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// decodeRequest decodes a request with pdata. pdata fails a whole request for one ID of a wrong length,
// while the cluster rejects only that span, so such a span is returned with an empty trace ID.
func decodeRequest(request []byte) (ptrace.Traces, error) {
	var unmarshaler ptrace.ProtoUnmarshaler
	traces, decodeError := unmarshaler.UnmarshalTraces(request)
	var message tracepb.TracesData
	if decodeError == nil || proto.Unmarshal(request, &message) != nil {
		return traces, decodeError
	}
	for _, resourceSpans := range message.GetResourceSpans() {
		for _, scopeSpans := range resourceSpans.GetScopeSpans() {
			for index, span := range scopeSpans.GetSpans() {
				if !hasValidIDLengths(span) {
					scopeSpans.Spans[index] = &tracepb.Span{}
				}
			}
		}
	}
	request, err := proto.Marshal(&message)
	if err != nil {
		return traces, fmt.Errorf("encode request without its invalid IDs: %w", err)
	}
	return unmarshaler.UnmarshalTraces(request)
}

func hasValidIDLengths(span *tracepb.Span) bool {
	isValid := func(id []byte, length int) bool { return len(id) == 0 || len(id) == length }
	for _, link := range span.GetLinks() {
		if !isValid(link.GetTraceId(), 16) || !isValid(link.GetSpanId(), 8) {
			return false
		}
	}
	return isValid(span.GetTraceId(), 16) && isValid(span.GetSpanId(), 8) && isValid(span.GetParentSpanId(), 8)
}

// iterateValidSpans yields the spans whose trace ID and span ID are not empty.
func iterateValidSpans(traces ptrace.Traces) iter.Seq[reference.Span] {
	return func(yield func(reference.Span) bool) {
		for span := range reference.IterateSpans(traces) {
			if !span.TraceID().IsEmpty() && !span.SpanID().IsEmpty() && !yield(span) {
				return
			}
		}
	}
}

// spanIdentity is a 128-bit hash of (trace ID, span ID, kind, start, end, whether the status is an error).
type spanIdentity = xxh3.Uint128

func computeIdentity(span reference.Span) spanIdentity {
	traceID, spanID := span.TraceID(), span.SpanID()
	buffer := append(append(make([]byte, 0, 49), traceID[:]...), spanID[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(span.Kind()))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(span.StartTimestamp()))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(span.EndTimestamp()))
	if span.Status().Code() == ptrace.StatusCodeError {
		buffer = append(buffer, 1)
	}
	return xxh3.Hash128(buffer)
}

func getEndSecond(span reference.Span) int64 { return int64(span.EndTimestamp() / 1e9) }

func parseTraceID(hexID string) (pcommon.TraceID, bool) {
	decoded, err := hex.DecodeString(hexID)
	if err != nil || len(decoded) != len(pcommon.TraceID{}) {
		return pcommon.TraceID{}, false
	}
	return pcommon.TraceID(decoded), true
}
