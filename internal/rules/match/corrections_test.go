package match

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

func buildSpanWithEvents(tb testing.TB) *otlp.Span {
	tb.Helper()
	return buildSpan(tb, func(resource pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		span.SetSpanID(pcommon.SpanID{7: 0xcd})
		span.Status().SetCode(ptrace.StatusCodeError)
		resource.Attributes().PutStr("note", "a\nb")
		addEvent := func(name string, attributes map[string]any) error {
			event := span.Events().AppendEmpty()
			event.SetName(name)
			return event.Attributes().FromRaw(attributes)
		}
		requireNoError(tb,
			span.Attributes().FromRaw(map[string]any{
				"sql": "SELECT 1\nFROM t\n", "long": strings.Repeat("\n", 256) + "FROM",
				"lines": []any{"a\nb"}, "list": []any{nil, math.NaN(), []byte{1}, "\x00"},
			}),
			addEvent("retry", map[string]any{"attempt": 1}),
			addEvent("exception", map[string]any{"type": "IOError", "attempt": 2}),
			addEvent("exception", map[string]any{"type": "Timeout", "attempt": 3, "size": 7, "tags": []any{"a", "b"}}))
		for index, linkType := range []string{"batch", "cause"} {
			link := span.Links().AppendEmpty()
			link.SetTraceID(pcommon.TraceID{15: 0xe0 + byte(index)})
			link.SetSpanID(pcommon.SpanID{7: 0xf0 + byte(index)})
			link.Attributes().PutStr("type", linkType)
		}
	})
}

// correctionCases gives the result of each expression for buildSpanWithEvents, as formatMatches writes it.
var correctionCases = []struct{ expression, expectedLegacy, expected string }{
	{`{ event.type = "Timeout" } | rate() by (event.type)`, "0(IOError)", "0(Timeout)"},
	{`{} | rate() by (event.type)`, "0(IOError)", "0(IOError)"},
	{`{ event.type =~ "T.*" } | sum_over_time(event.attempt * 2) by (event:name)`, "2(retry)", "6(exception)"},
	{`{ event.attempt > 1 } | max_over_time(event.attempt) by (status)`, "1(error)", "2(error)"},
	{`{ event.size != nil } | count_distinct_over_time(event.type)`, "0IOError()", "0Timeout()"},
	{`{ event.tags = "b" } | rate() by (event.attempt, event.tags)`, `0(1 ["a","b"])`, `0(3 ["a","b"])`},
	{`{ event:name = "exception" && event.attempt > 2 } | rate() by (event.type)`, "0(IOError)", "0(Timeout)"},
	{`{ !(event.type != "Timeout") } | rate() by (event.type)`, "0(IOError)", "0(Timeout)"},
	{`{ status = error || event.type = "Timeout" } | rate() by (event.type)`, "0(IOError)", "0(Timeout)"},
	{`{ status = error || event.type = "Other" } | rate() by (event.type)`, "0(IOError)", "0(IOError)"},
	{`{ event.attempt = 3 || event.attempt = 2 } | rate() by (event.attempt)`, "0(1)", "0(2)"},
	{`{ (status = ok && event.attempt = 2) || event.size = 7 } | rate() by (event.attempt)`, "0(1)", "0(3)"},
	// The matching event lacks the field.
	{`{ event:name = "retry" } | rate() by (event.type)`, "0(IOError)", "0()"},
	{`{ event:name = "retry" } | sum_over_time(event.size)`, "7()", ""},
	// Only the second matching event has both fields.
	{`{ event:name = "exception" } | sum_over_time(event.size) by (event.type)`, "7(IOError)", "7(Timeout)"},
	{`{} | sum_over_time(event.size) by (event:name)`, "7(retry)", "7(exception)"},
	// Assertions see the start of a trace ID without its leading zeros.
	{`{ link:traceID =~ "^aa.*|^e1" } | rate()`, "", "0()"},
	{`{ link:traceID =~ "(?i)^E1" } | rate()`, "", "0()"},
	{`{ link:traceID =~ "\\b0e1" } | rate()`, "", "0()"},
	{`{ link:traceID =~ "0^e1" } | rate()`, "", ""},
	// Only by() reads events. The first with both fields supplies them, or else the first with each.
	{`{ status = error } | rate() by (event:name, event.type)`, "0(retry IOError)", "0(exception IOError)"},
	{`{} | rate() by (event:name, event.type, event.other)`, "0(retry IOError )", "0(retry IOError )"},
	// Different events satisfy the two conditions.
	{`{ event.attempt = 2 && event.type = "Timeout" } | rate() by (event.attempt, event.type)`,
		"0(1 IOError)", "0(2 Timeout)"},
	{`{ link.type = "cause" && event.size = 7 } | rate() by (link:spanID, event.attempt)`,
		"0(00000000000000f0 1)", "0(00000000000000f1 3)"},
	{`{ link.type = "cause" } | rate() by (event:name)`, "0(retry)", "0(retry)"},

	{`{ span.sql =~ ".*FROM.*" }`, "", "0()"},
	{`{ span.sql =~ "SELECT.+" }`, "", "0()"},
	{`{ span.sql !~ ".*FROM.*" }`, "0()", ""},
	{`{ span.sql =~ "(?s).*FROM.*" }`, "0()", "0()"},
	{`{ span.sql =~ "(?-s).*FROM.*" || span.sql =~ "FROM t" }`, "", ""},
	{`{ span.long =~ ".*FROM" && span.lines =~ "a.b" && resource.note =~ "a.b" }`, "", "0()"},

	{`{ trace:id = "ab" }`, "", "0()"},
	{`{ "00000000000000AB" = trace:id }`, "", "0()"},
	{`{ trace:id != "0ab" }`, "0()", ""},
	{`{ trace:id = "ab0" || trace:id = "" || trace:id = "xab" || trace:id =~ "b" }`, "", ""},
	{`{ trace:id =~ "ab|cd" && link:traceID =~ "e." }`, "", "0()"},
	{`{ span:id = "Cd" && link:spanID = "F0" }`, "", "0()"},
	{`{ link:traceID = "e1" } | rate() by (link.type)`, "", "0(cause)"},
	{`{ span:parentID = "0000000000000000" }`, "", "0()"},

	{`{} | rate() by (span.list)`, `0([,NaN,AQ==,"\x00"])`, `0([null,"NaN","AQ==","\u0000"])`},
	{`{} | count_distinct_over_time(span.list)`, `0[,NaN,AQ==,"\x00"]()`, `0[null,"NaN","AQ==","\u0000"]()`},
}

// formatMatches returns, by rule, the number, the text and the labels in parentheses, or "" without a match.
func formatMatches(t *testing.T, evaluator *Evaluator, span *otlp.Span) []string {
	t.Helper()
	compareWithEvaluator(t, NewBatchEvaluator(evaluator.Program()), span)
	texts := make([]string, len(evaluator.Program().Rules()))
	for _, match := range evaluator.Evaluate(span) {
		labels := strings.Join(DecodeGroupKey(match.GroupKey), " ")
		texts[match.RuleIndex] = string(match.Number.AppendText(nil)) + string(match.Text) + "(" + labels + ")"
	}
	return texts
}

// A rule alone is evaluated directly. Among the others it is indexed, and shares their caches.
func TestCorrectedSemantics(t *testing.T) {
	span := buildSpanWithEvents(t)
	var expressions []string
	for _, test := range correctionCases {
		expressions = append(expressions, test.expression)
	}
	evaluator := NewEvaluator(compileExpressions(t, expressions...))
	indexed, cached := formatMatches(t, evaluator, span), formatMatches(t, evaluator, span)
	for index, test := range correctionCases {
		alone := formatMatches(t, NewEvaluator(compileExpressions(t, test.expression)), span)[0]
		if alone != test.expected || indexed[index] != test.expected || cached[index] != test.expected {
			t.Errorf("%s: result is %q alone, %q indexed and %q cached, expected %q",
				test.expression, alone, indexed[index], cached[index], test.expected)
		}
	}
	compareWithReference(t, expressions, []*otlp.Span{span})
}

func TestCollectionLabelIsJSON(t *testing.T) {
	const expression = "{} | rate() by (span.list, span.map)"
	evaluator := NewEvaluator(compileExpressions(t, expression))
	for _, element := range []any{
		nil, "", true, math.MinInt64, 1e300, 5e-324, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1),
		[]byte{}, []byte{0xff}, []any{}, []any{nil, []any{nil}}, map[string]any{}, map[string]any{"": nil},
		"\x00\a\b\t\n\v\f\r\x1b\x7f", `"\x41\a'`, "\xff\xfe", "<é\u00a0\u2028😀\U000e0001\U0010ffff",
	} {
		span := buildSpan(t, func(_ pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
			key, _ := element.(string)
			attributes := map[string]any{"list": []any{element, element}, "map": map[string]any{key: element}}
			requireNoError(t, span.Attributes().FromRaw(attributes))
		})
		for _, label := range DecodeGroupKey(evaluator.Evaluate(span)[0].GroupKey) {
			if !json.Valid([]byte(label)) {
				t.Errorf("element=%#v: label is %q, expected valid JSON", element, label)
			}
		}
		compareWithReference(t, []string{expression}, []*otlp.Span{span})
	}
}

// A window after an upgrade has legacy rules with a long interval and current rules with a short one.
func TestLegacyAndCurrentRulesShareProgram(t *testing.T) {
	var ruleList []*rules.Rule
	for _, test := range correctionCases {
		legacy, legacyErr := traceql.ParseLegacy(test.expression)
		current, err := traceql.Parse(test.expression)
		requireNoError(t, legacyErr, err)
		ruleList = append(ruleList, &rules.Rule{Query: legacy}, &rules.Rule{Query: current})
		differsInLabelTextOnly := strings.Contains(test.expression, "span.list")
		if test.expected != test.expectedLegacy && current.IsRevised == differsInLabelTextOnly {
			t.Errorf("%s: IsRevised is %t, expected %t", test.expression, current.IsRevised, !current.IsRevised)
		}
	}
	actual := formatMatches(t, NewEvaluator(Compile(ruleList)), buildSpanWithEvents(t))
	for index, test := range correctionCases {
		if actual[2*index] != test.expectedLegacy || actual[2*index+1] != test.expected {
			t.Errorf("%s: legacy and current results are %q, expected %q and %q",
				test.expression, actual[2*index:][:2], test.expectedLegacy, test.expected)
		}
	}
}

func TestUnitOfArithmetic(t *testing.T) {
	for expected, arguments := range map[bool][]string{
		true: {
			"duration", "duration - 0ms", "duration - 0", "span.a + duration", "span.a + 1ms", "span.a * 1ms",
			"-duration", "2 * duration",
			"duration / 2", "duration / span.a", "duration % 1s", "duration - event:timeSinceStart",
			"duration * duration / 1s", "(duration ^ 2) ^ 0.5", "duration / 1ms * 1ms", "-1s", "duration * 1000",
			"duration / 999", "duration * 0", "span.a * 1s / 32768", "span.a / 5000 * 1ms",
		},
		false: {
			"span.a", "span.a + 1", "duration / 1ms", "duration / 1us", "event:timeSinceStart / duration", "duration ^ 2",
			"span.a / duration", "span.a * 1s / duration", "duration / 1000000", "(duration - 1s) / 1e9",
			"1e-6 * duration", "duration / 1000 / 1000", "duration ^ span.a", "2 ^ duration",
			"duration / 6e10", "duration / 3600000000000", "(duration - 1s) / (60 * 1e9)", "duration / 10 ^ 6",
			"1.0 / 6e10 * duration", "-duration / -1e7",
		},
	} {
		for _, argument := range arguments {
			text := "{} | avg_over_time(" + argument + ")"
			query, err := traceql.Parse(text)
			referenceRule, referenceErr := reference.ParseRule(text)
			requireNoError(t, err, referenceErr)
			if query.IsDuration() != expected || referenceRule.IsDuration() != expected {
				t.Errorf("%s: IsDuration is %t, and %t in the reference, expected %t",
					argument, query.IsDuration(), referenceRule.IsDuration(), expected)
			}
		}
	}
}

// BenchmarkMatchingEvent measures one rule on a span with three events, without and with a selection.
func BenchmarkMatchingEvent(b *testing.B) {
	span := buildSpanWithEvents(b)
	for _, field := range []string{"name", "event.type"} {
		b.Run("by="+field, func(b *testing.B) {
			evaluator := NewEvaluator(compileExpressions(b, `{ event.type = "Timeout" } | rate() by (`+field+")"))
			b.ReportAllocs()
			for b.Loop() {
				evaluator.Evaluate(span)
			}
		})
	}
}
