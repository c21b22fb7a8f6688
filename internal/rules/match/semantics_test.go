package match

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func requireNoError(tb testing.TB, errorList ...error) {
	tb.Helper()
	if err := errors.Join(errorList...); err != nil {
		tb.Fatal(err)
	}
}

func compileExpressions(tb testing.TB, expressions ...string) *Program {
	tb.Helper()
	ruleList := make([]*rules.Rule, len(expressions))
	for index, text := range expressions {
		query, err := traceql.Parse(text)
		if err != nil {
			tb.Fatalf("%s: %v", text, err)
		}
		ruleList[index] = &rules.Rule{Expression: text, Query: query}
	}
	return Compile(ruleList)
}

// scanSpans returns copies of the views of all spans in request.
func scanSpans(tb testing.TB, request []byte) []*otlp.Span {
	tb.Helper()
	var spans []*otlp.Span
	requireNoError(tb, new(otlp.Scanner).Scan(request, func(view *otlp.Span) error {
		span, envelope := *view, *view.Envelope
		span.Envelope = &envelope
		span.Attributes, span.Events, span.Links = slices.Clone(view.Attributes), slices.Clone(view.Events), slices.Clone(view.Links)
		spans = append(spans, &span)
		return nil
	}))
	return spans
}

func buildSpan(tb testing.TB, initialize func(pcommon.Resource, pcommon.InstrumentationScope, ptrace.Span)) *otlp.Span {
	tb.Helper()
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
	span := scopeSpans.Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID{15: 0xab})
	span.SetSpanID(pcommon.SpanID{0xcd})
	initialize(resourceSpans.Resource(), scopeSpans.Scope(), span)
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	requireNoError(tb, err)
	return scanSpans(tb, request)[0]
}

func buildExampleSpan(t *testing.T) *otlp.Span {
	t.Helper()
	return buildSpan(t, func(resource pcommon.Resource, scope pcommon.InstrumentationScope, span ptrace.Span) {
		scope.SetName("library")
		span.SetName("GET /quote")
		span.SetKind(ptrace.SpanKindServer)
		span.Status().SetCode(9)
		span.SetStartTimestamp(5000)
		span.SetEndTimestamp(4000)
		first, second, link := span.Events().AppendEmpty(), span.Events().AppendEmpty(), span.Links().AppendEmpty()
		first.SetName("retry")
		first.SetTimestamp(7000)
		second.SetName("exception")
		link.SetSpanID(pcommon.SpanID{7: 0xef})
		requireNoError(t,
			resource.Attributes().FromRaw(map[string]any{"region": "eu", "code": 1, "null": "resource"}),
			scope.Attributes().FromRaw(map[string]any{"tags": []any{"x"}}),
			second.Attributes().FromRaw(map[string]any{"sizes": []any{3, 4}, "attempt": 3}),
			link.Attributes().FromRaw(map[string]any{"type": "batch"}),
			span.Attributes().FromRaw(map[string]any{
				"code": 200, "text": "200", "ratio": 0.5, "whole": 3.0, "nan": math.NaN(), "large": 1<<53 + 1, "zero": 0,
				"flag": true, "null": nil, "blank": "", "invalid": "a\xff\xfeb", "bytes": []byte{1, 2}, "map": map[string]any{"k": []any{"v", 1}},
				"list": []any{"a", 2, true}, "empty": []any{},
			}))
	})
}

func TestFirstOfRepeatedKeysCounts(t *testing.T) {
	example := buildExampleSpan(t)
	duplicate := buildSpan(t, func(_ pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		span.Attributes().PutInt("code", 500)
	})
	example.Attributes = append(example.Attributes, duplicate.Attributes...)
	matches := NewEvaluator(compileExpressions(t, `{ .code = 200 }`, `{ .code = 500 }`)).Evaluate(example)
	if len(matches) != 1 || matches[0].RuleIndex != 0 {
		t.Errorf("matches are %+v, expected only rule 0", matches)
	}
}

func TestThreeValuedLogic(t *testing.T) {
	span := buildExampleSpan(t)
	for expected, filters := range map[string][]string{
		"true": {
			`.code = 200`, `.code = "200"`, `.text = 200.0`, `199 < .text`, `.text > "1000"`, `.region = "eu"`, `.null = "resource"`,
			`span.null = nil`, `.blank != nil`, `nil != .bytes`, `.flag`, `.large > 9007199254740992.0`, `duration = 0`,
			`.absent = 1 || .flag`, `name =~ "GET.*"`, `span:parentID = nil`, `statusMessage = ""`, `status != ok`, `kind = server`,
			`span:id = "cd00000000000000"`, `trace:id =~ "0{30}ab"`, `link:spanID = "00000000000000ef"`, `link.type = "batch"`,
			`.list = "a"`, `.list > 1`, `.list != "b"`, `.empty != 1`, `.whole > .list`, `event:name = "exception"`, `event.sizes = 4`,
			`event.attempt + 0 = 3`, `event:timeSinceStart = 2us`, `instrumentation:name = "library"`, `instrumentation.tags = "x"`,
			`.code / 3 = 66`, `-.code % 3 = -2`, `.text * .ratio = 100`, `.whole / 2 = 1.5`, `.code ^ -1 = 0.005`,
			`maxInt + .code > maxInt`, `minInt - .large < minInt`, `.large * .large > maxInt`, `minInt / -1 > maxInt`, `-minInt > maxInt`,
			`(.code > 1) = .flag`, `.code + 1 > .code - 1`,
		},
		"false": {
			`.code = 500`, `.text = "200.0"`, `name =~ "GET"`, `name =~ "x|quote"`, `.absent = 1 && !.flag`, `.absent != nil`, `false`,
			`.list != "a"`, `.list !~ "a"`, `.empty = 1`, `event:name != "retry"`, `event.absent != nil`, `kind = client || status = error`,
		},
		"unknown": {
			`.absent = 1`, `.absent != 1`, `.absent !~ "a"`, `.absent`, `.code`, `.region != 1`, `.code =~ "200"`, `.flag = 1`, `.flag >= .flag`,
			`.nan != 1`, `.nan = .nan`, `.bytes = .bytes`, `.map != "a"`, `.list = .list`, `event.sizes = "a"`, `.empty = .absent`,
			`.code / .zero = 1`, `.ratio % .zero = 1`, `.code = 1 / (1 - 1)`, `.list + 1 = 3`, `.absent = 1 && .flag`, `.absent = 1 || false`,
		},
	} {
		for _, filter := range filters {
			actual := "unknown"
			for _, match := range evaluateBothWays(t, compileExpressions(t, "{"+filter+"}", "{!("+filter+")}"), span) {
				actual = strings.TrimPrefix(actual, "unknown") + []string{"true", "false"}[match.RuleIndex]
			}
			if actual != expected {
				t.Errorf("%s is %s, expected %s", filter, actual, expected)
			}
		}
	}
}

func TestLabelText(t *testing.T) {
	span := buildExampleSpan(t)
	for field, label := range map[string]string{
		".code": "200", ".text": "200", ".ratio": "0.5", ".whole": "3", ".nan": "NaN", ".flag": "true", ".absent": "", ".blank": "",
		".invalid": "a\uFFFDb", ".bytes": "AQI=", ".map": `{"k":["v",1]}`, ".list": `["a",2,true]`, ".empty": "[]",
		"kind": "server", "status": "9", "event:name": "retry", "event.sizes": "[3,4]", "span:parentID": "",
	} {
		matches := evaluateBothWays(t, compileExpressions(t, "{} | rate() by (resource.region, "+field+")"), span)
		if actual, expected := DecodeGroupKey(matches[0].GroupKey), []string{"eu", label}; !slices.Equal(actual, expected) {
			t.Errorf("%s: labels are %q, expected %q", field, actual, expected)
		}
	}
}

func TestAggregatedValue(t *testing.T) {
	span := buildExampleSpan(t)
	for function, expected := range map[string]string{
		"sum_over_time(.text)": "200 ", "max_over_time(.ratio * 3)": "1.5 ", "min_over_time(event.attempt)": "3 ",
		"sum_over_time(.absent)": "", "sum_over_time(.region)": "", "sum_over_time(.nan)": "", "sum_over_time(.flag)": "", "sum_over_time(.list)": "",
		"count_distinct_over_time(.whole)": "0 3", "count_distinct_over_time(.blank)": "0 ", "count_distinct_over_time(kind)": "0 server",
		"count_distinct_over_time(.absent)": "", "count_distinct_over_time(.nan)": "",
	} {
		actual := ""
		for _, match := range evaluateBothWays(t, compileExpressions(t, "{} | "+function), span) {
			actual = string(match.Number.AppendText(nil)) + " " + string(match.Text)
		}
		if actual != expected {
			t.Errorf("%s: number and text are %q, expected %q", function, actual, expected)
		}
	}
}
