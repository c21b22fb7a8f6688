package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// generateIrregularSpans returns several row groups of spans whose attribute k is absent, empty, repeated or of
// several types, on the span and on the resource.
func generateIrregularSpans(t *testing.T) (request []byte) {
	random, longText := rand.New(rand.NewPCG(1, 0)), strings.Repeat("a", 300)
	values := []*commonpb.AnyValue{
		nil,
		{Value: &commonpb.AnyValue_StringValue{StringValue: "b"}},
		{Value: &commonpb.AnyValue_IntValue{IntValue: 'b'}},
		// These two have one value in the dictionary.
		{Value: &commonpb.AnyValue_StringValue{StringValue: longText}},
		{Value: &commonpb.AnyValue_BytesValue{BytesValue: []byte(longText)}},
	}
	generateAttributes := func() (attributes []*commonpb.KeyValue) {
		for range random.IntN(3) {
			key := []string{"k", "other"}[random.IntN(2)]
			attributes = append(attributes, &commonpb.KeyValue{Key: key, Value: values[random.IntN(len(values))]})
		}
		return attributes
	}
	generateText := func() string { return []string{"", "b", longText}[random.IntN(3)] }
	generateID := func(length int) []byte { return append(make([]byte, length-1), byte(1+random.IntN(3))) }
	for range 3000 {
		span := &tracepb.Span{
			TraceId: generateID(16), SpanId: generateID(8), Name: generateText(), Attributes: generateAttributes(),
			Kind: tracepb.Span_SpanKind(random.IntN(10)), StartTimeUnixNano: random.Uint64N(9), EndTimeUnixNano: 9,
		}
		if random.IntN(2) == 0 {
			span.ParentSpanId = generateID(8)
			span.Status = &tracepb.Status{Code: tracepb.Status_StatusCode(random.IntN(3)), Message: generateText()}
			span.Events = []*tracepb.Span_Event{{Name: generateText(), TimeUnixNano: 9, Attributes: generateAttributes()}}
			span.Links = []*tracepb.Span_Link{{SpanId: generateID(8), Attributes: generateAttributes()}}
		}
		scope := &commonpb.InstrumentationScope{Name: generateText(), Attributes: generateAttributes()}
		encoded, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{
			Resource:   &resourcepb.Resource{Attributes: generateAttributes()},
			ScopeSpans: []*tracepb.ScopeSpans{{Scope: scope, Spans: []*tracepb.Span{span}}},
		}}})
		otlptest.CheckNoError(t, err)
		request = append(request, encoded...)
	}
	return request
}

func TestCachedResultsEqualRuleEvaluationForEveryField(t *testing.T) {
	request := generateIrregularSpans(t)
	table := storeRequest(t, request)
	conditions := []string{
		`span.k = 98`, `.k = nil`, `span.k = resource.k`, `!(span.k = "b" && name = "b")`, `status = error`,
		`duration > 4ns`, `event:timeSinceStart > 4ns`, `span:id =~ ".*1"`, `span:parentID =~ ".*1"`, `trace:id =~ ".*1"`,
		`link:spanID =~ ".*1"`, `kind = server`,
	}
	for field := range strings.FieldsSeq(`.k span.k resource.k event.k link.k instrumentation.k name statusMessage
		event:name instrumentation:name`) {
		conditions = append(conditions, field+` =~ "a+"`, field+` != "b"`)
	}
	countMatches := func(format string, arguments ...any) int {
		filter, err := ParseFilter(fmt.Sprintf(format, arguments...))
		otlptest.CheckNoError(t, err)
		return checkMatchCount(t, request, table, filter)
	}
	for index, condition := range conditions {
		if countMatches("{%s}", condition) == 0 {
			t.Errorf("%s matches no span, expected some", condition)
		}
		second, third := conditions[(index+1)%len(conditions)], conditions[index*7%len(conditions)]
		countMatches("{(%s || %s) && %s}", condition, second, third)
	}
}
