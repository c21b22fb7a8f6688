package export

import (
	"testing"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestForwardedThresholdIsRightOrAbsent(t *testing.T) {
	traceID := otlp.TraceID{8: 0xff, 9: 0xc0} // The randomness is c0000000000000.
	for _, test := range []struct {
		reason               traceblock.Reason
		sampleRatio          float32
		traceState, expected string
	}{
		{traceblock.ReasonSample, 0.03, "ot=th:8", ""},
		{traceblock.ReasonSample, 0.03, "ot=th:0, a=1", "a=1"},
		{traceblock.ReasonSample, 0.03, "a=th:1, ot=rv:ffffffffffffff;th:8;x:y,b=2", "a=th:1,ot=rv:ffffffffffffff;x:y,b=2"},
		{traceblock.ReasonSample, 0.03, "bot=th:8", "bot=th:8"},
		{traceblock.ReasonSample, 1, "ot=th:8", "ot=th:8"},
		{traceblock.ReasonCardinality, 0.03, "ot=th:8", ""},
		{traceblock.ReasonOutOfWindow, 0.03, "ot=th:8", ""},
		{traceblock.ReasonRule, 0.03, "ot=th:c", "ot=th:c"},
		{traceblock.ReasonError, 0.03, "ot=th:8,a=1", "ot=th:8,a=1"},
		{traceblock.ReasonError, 0.03, "ot=th:c0000000000001", ""},
		{traceblock.ReasonError, 0.03, "ot=th:f;rv:f0000000000000", "ot=th:f;rv:f0000000000000"},
		{traceblock.ReasonError, 0.03, "ot=th:8;rv:10000000000000", "ot=rv:10000000000000"},
		{traceblock.ReasonError, 0.03, "ot=th:xyz", ""},
	} {
		var forwarded tracepb.TracesData
		encoder := traceEncoder{visit: func(_ itemKey, request []byte, _ int) error {
			return proto.Unmarshal(request, &forwarded)
		}}
		encoded, err := proto.Marshal(&tracepb.Span{TraceId: traceID[:], TraceState: test.traceState, Name: "path:"})
		otlptest.CheckNoError(t, err)
		span := traceblock.StoredSpan{Envelope: &otlp.Envelope{}, Encoded: encoded, Reason: test.reason}
		otlptest.CheckNoError(t, encoder.encodeTrace(api.Trace{SampleRatio: test.sampleRatio}, []traceblock.StoredSpan{span}))
		actual := forwarded.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans()[0]
		expected := &tracepb.Span{TraceId: traceID[:], TraceState: test.expected, Name: "path:"}
		if !proto.Equal(actual, expected) {
			t.Errorf("%+v: forwarded span is %v, expected %v", test, actual, expected)
		}
	}
}
