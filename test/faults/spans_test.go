package faults

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// spanKey identifies a span of the generated workload.
type spanKey struct{ traceID, spanID string }

type storedSpan struct {
	spanKey
	startUnixSeconds, endUnixSeconds int64
	isError                          bool
	// contentHash covers every field of the span, its scope and its resource, except annotations.
	contentHash [sha256.Size]byte
	annotations map[string]string // The attributes that forwarding adds, without their prefix.
}

func decodeSpans(unmarshaler ptrace.Unmarshaler, encoded []byte) (spans []storedSpan, err error) {
	traces, err := unmarshaler.UnmarshalTraces(encoded)
	if err != nil {
		return nil, err
	}
	single := ptrace.NewTraces()
	singleResource := single.ResourceSpans().AppendEmpty()
	singleScope := singleResource.ScopeSpans().AppendEmpty()
	singleSpan := singleScope.Spans().AppendEmpty()
	for _, resource := range traces.ResourceSpans().All() {
		resource.Resource().MoveTo(singleResource.Resource())
		singleResource.SetSchemaUrl(resource.SchemaUrl())
		for _, scope := range resource.ScopeSpans().All() {
			scope.Scope().MoveTo(singleScope.Scope())
			singleScope.SetSchemaUrl(scope.SchemaUrl())
			for _, span := range scope.Spans().All() {
				decoded := storedSpan{
					spanKey: spanKey{span.TraceID().String(), span.SpanID().String()}, endUnixSeconds: span.EndTimestamp().AsTime().Unix(),
					isError: span.Status().Code() == ptrace.StatusCodeError, annotations: map[string]string{},
					startUnixSeconds: span.StartTimestamp().AsTime().Unix(),
				}
				span.Attributes().RemoveIf(func(key string, value pcommon.Value) bool {
					name, isAnnotation := strings.CutPrefix(key, "spanfold.")
					if isAnnotation {
						decoded.annotations[name] = value.AsString()
					}
					return isAnnotation
				})
				span.MoveTo(singleSpan)
				content, err := new(ptrace.ProtoMarshaler).MarshalTraces(single)
				if err != nil {
					return nil, err
				}
				decoded.contentHash = sha256.Sum256(content)
				spans = append(spans, decoded)
			}
		}
	}
	return spans, nil
}

// acknowledgment is the earliest reply that accepted a span.
type acknowledgment struct {
	endUnixSeconds, repliedUnixNanos int64
	contentHash                      [sha256.Size]byte
}

// recordSpans updates acknowledgments, and adds the spans that attempts may have had rejected for their end time to lateSpans.
func (traffic *traffic) recordSpans(fleet *workload.Fleet, attempts []load.Attempt) error {
	if !*checksInterfaces {
		return nil
	}
	return load.Replay(fleet, attempts, func(attempt load.Attempt, request []byte) error {
		spans, err := decodeSpans(new(ptrace.ProtoUnmarshaler), request)
		traffic.mutex.Lock()
		defer traffic.mutex.Unlock()
		for _, span := range spans {
			previous, isRepeated := traffic.acknowledgments[span.spanKey]
			if hasRejectedSpans(attempt) && span.endUnixSeconds*1e9+lateness.Nanoseconds() <= attempt.RepliedUnixNanos {
				traffic.lateSpans = append(traffic.lateSpans, span.spanKey)
			} else if attempt.Outcome == load.OutcomeAcknowledged && (!isRepeated || attempt.RepliedUnixNanos < previous.repliedUnixNanos) {
				traffic.acknowledgments[span.spanKey] = acknowledgment{
					span.endUnixSeconds, attempt.RepliedUnixNanos, span.contentHash,
				}
			}
		}
		return err
	})
}

func isKeptReason(reason string) bool {
	return slices.Contains([]string{"error", "rule", "sample"}, reason)
}

// expectedTraces is the native API's final traces.
type expectedTraces struct {
	traces          map[string]api.Trace
	spans           map[spanKey]storedSpan
	isLate          map[spanKey]bool // A search need not find these spans.
	acknowledgments map[spanKey]acknowledgment
}

func buildExpectedTraces(traces map[string]api.Trace, traffic *traffic) (*expectedTraces, error) {
	expected := &expectedTraces{traces: traces, spans: map[spanKey]storedSpan{}, isLate: map[spanKey]bool{}, acknowledgments: traffic.acknowledgments}
	for _, key := range traffic.lateSpans {
		expected.isLate[key] = true
	}
	for traceID, trace := range traces {
		spans, err := decodeSpans(new(ptrace.JSONUnmarshaler), trace.Trace)
		if err != nil {
			return nil, fmt.Errorf("decode trace %s: %w", traceID, err)
		}
		for _, span := range spans {
			expected.spans[span.spanKey] = span
		}
	}
	return expected, nil
}

func (expected *expectedTraces) checkForwarding(found *findings, spans []storedSpan) {
	isForwarded := map[spanKey]bool{}
	for _, actual := range spans {
		isForwarded[actual.spanKey] = true
		stored, isStored := expected.spans[actual.spanKey]
		found.expectTrue("forward_content", actual.contentHash == stored.contentHash, "%+v equals no stored span; its ID is stored: %t", actual.spanKey, isStored)
		final := expected.traces[actual.traceID]
		found.expectTrue("forward_status", areAnnotationsValid(actual.annotations, final), "%+v has %v, and its final status is %s %v with %d folded spans",
			actual.spanKey, actual.annotations, final.Status, final.Reasons, final.FoldedSpanCount)
	}
	for key := range expected.spans {
		found.expectTrue("forward_missing", isForwarded[key], "%+v is stored and was not forwarded", key)
	}
}

// areAnnotationsValid reports whether annotations can describe an earlier state of the trace final.
func areAnnotationsValid(annotations map[string]string, final api.Trace) bool {
	isKept := isKeptReason(annotations["keep_reason"])
	spanScopedReasons := []string{"rules_unavailable", "cardinality", "out_of_window", "missing_collector"}
	if !isKept && !slices.Contains(spanScopedReasons, annotations["keep_reason"]) {
		return false
	}
	var foldedCount uint64
	if text, isPresent := annotations["folded_span_count"]; isPresent {
		if _, err := fmt.Sscan(text, &foldedCount); err != nil || foldedCount > final.FoldedSpanCount {
			return false
		}
	}
	switch annotations["trace_status"] {
	case api.TraceComplete: // No span of a trace is folded after it is kept.
		return foldedCount == 0 && isKept && final.FoldedSpanCount == 0
	case api.TraceIncomplete:
		return annotations["incomplete_reasons"] != ""
	default:
		return annotations["trace_status"] == api.TracePending
	}
}
