package export

import (
	"slices"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestForwardedStatusReplacesThatOfAnotherCluster(t *testing.T) {
	encoded, err := proto.Marshal(&tracepb.Span{Attributes: []*commonpb.KeyValue{{Key: "spanfold.custom"}}})
	otlptest.CheckNoError(t, err)
	upstream, err := encodeStatus(api.Trace{
		Status: api.TraceIncomplete, KeepReason: "rule", Reasons: []string{"old"}, FoldedSpanCount: 1, VerifiedSince: 1,
	})
	otlptest.CheckNoError(t, err)
	var forwarded tracepb.TracesData
	encoder := traceEncoder{visit: func(_ itemKey, request []byte, _ int) error {
		return proto.Unmarshal(request, &forwarded)
	}}
	spans := []traceblock.StoredSpan{{Envelope: &otlp.Envelope{}, Encoded: append(encoded, upstream...)}}
	otlptest.CheckNoError(t, encoder.encodeTrace(api.Trace{Status: api.TraceComplete}, spans))
	var actual []string
	for _, attribute := range forwarded.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans()[0].GetAttributes() {
		actual = append(actual, attribute.GetKey()+"="+attribute.GetValue().GetStringValue())
	}
	if expected := []string{"spanfold.custom=", "spanfold.trace_status=complete"}; !slices.Equal(actual, expected) {
		t.Errorf("attributes are %q, expected %q", actual, expected)
	}
}
