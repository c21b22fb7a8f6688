package export

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/labels"
	coltracepb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// probeName is the name of the span or metric with which confirmRejection tests a destination.
	probeName = "spanfold_export_probe"
	// maxPaddingBytes is the padding per span, which is below the usual limits on an attribute.
	maxPaddingBytes = 1 << 10
)

// probeOptions describe a probe. The zero value is the smallest one, with the unit's timestamp.
type probeOptions struct {
	// minBytes and minSpanCount apply to forwarding.
	minBytes, minSpanCount int
	// leadSeconds is added to the timestamp in remote write.
	leadSeconds int64
}

// buildProbe pads its spans with random bytes, so that it also has minBytes after compression.
func (source *blockSource) buildProbe(_ int64, options probeOptions) ([]byte, error) {
	scheduler := source.environment.Scheduler
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], scheduler.GenerateRandom())
	random := rand.NewChaCha8(seed)
	generateBytes := func(byteCount int) []byte {
		generated := make([]byte, byteCount)
		_, _ = random.Read(generated) // It never fails.
		return generated
	}
	traceID, now := generateBytes(len(otlp.TraceID{})), uint64(scheduler.Now().UnixNano())
	var spans []*tracepb.Span
	for remainingBytes := options.minBytes; remainingBytes > 0 || len(spans) < max(options.minSpanCount, 1); remainingBytes -= maxPaddingBytes {
		span := &tracepb.Span{TraceId: traceID, SpanId: generateBytes(len(otlp.SpanID{})), Name: probeName, StartTimeUnixNano: now, EndTimeUnixNano: now}
		if remainingBytes > 0 {
			padding := &commonpb.AnyValue_BytesValue{BytesValue: generateBytes(min(remainingBytes, maxPaddingBytes))}
			span.Attributes = []*commonpb.KeyValue{{Key: "padding", Value: &commonpb.AnyValue{Value: padding}}}
		}
		spans = append(spans, span)
	}
	serviceName := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "spanfold"}}
	return proto.Marshal(&coltracepb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: "service.name", Value: serviceName}}},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: spans}},
	}}})
}

// buildProbe uses the window's time, because a newer sample could make a backlog too old for the receiver. Each
// partition has its own series, and another for probes with leadSeconds, so its samples are in order.
func (source *windowSource) buildProbe(windowEnd int64, options probeOptions) (probe []byte, err error) {
	encoder, err := source.newEncoder(windowEnd+options.leadSeconds, func(_ itemKey, encoded []byte, _ int) error {
		probe = append(probe, encoded...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	taskName := source.Name()
	if options.leadSeconds > 0 {
		taskName += ", later timestamp"
	}
	err = encoder.encodeClusterGauge(probeName, 1, labels.Label{Name: "task", Value: taskName})
	return probe, err
}
