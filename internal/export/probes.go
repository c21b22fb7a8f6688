package export

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"
	coltracepb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// probeName is the name of the span or metric with which confirmRejection tests a destination.
const probeName = "spanfold_export_probe"

func (source *blockSource) buildProbe(int64) ([]byte, error) {
	scheduler := source.environment.Scheduler
	id := binary.BigEndian.AppendUint64(nil, scheduler.GenerateRandom()|1)
	now := uint64(scheduler.Now().UnixNano())
	span := &tracepb.Span{TraceId: append(id, id...), SpanId: id, Name: probeName, StartTimeUnixNano: now, EndTimeUnixNano: now}
	serviceName := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "spanfold"}}
	return proto.Marshal(&coltracepb.ExportTraceServiceRequest{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource:   &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: "service.name", Value: serviceName}}},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{span}}},
	}}})
}

// buildProbe uses the window's time, because a newer sample could make a backlog too old for the receiver. Each
// partition has its own series, so its samples are in order.
func (source *windowSource) buildProbe(windowEnd int64) (probe []byte, err error) {
	encoder, err := source.newEncoder(windowEnd, func(_ itemKey, encoded []byte, _ int) error {
		probe = append(probe, encoded...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = encoder.encodeClusterGauge(probeName, 1, labels.Label{Name: "task", Value: source.Name()})
	return probe, err
}
