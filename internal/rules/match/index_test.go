package match

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

func chooseWord(random *rand.Rand, alternatives string) string {
	words := strings.Fields(alternatives)
	return words[random.IntN(len(words))]
}

func generateFilter(random *rand.Rand, depth int) string {
	if depth > 0 && random.IntN(4) > 0 {
		return fmt.Sprintf("%s%s %s %s)",
			chooseWord(random, "( ( ( !("), generateFilter(random, depth-1), chooseWord(random, "&& && ||"), generateFilter(random, depth-1))
	}
	const fields = "span.a span.a span.b span.c span.d span.e span.f span.g resource.a resource.a resource.b .a " +
		"event.a event.a event.b event.c link.a link.b"
	const operators = "= = = != < <= > >="
	template := [][]string{
		{fields, operators, `1 2 2.0 2.5 "2" "2.0" "a" "ab" ""`},
		{fields, "=", `2 "a"`},
		{`1 2.5 "2" "ab"`, operators, fields},
		{fields, "= !=", "nil true false"},
		{fields, "=~ =~ !~", `"a" "a.*" "ab?" "a|2" "(?i)A." ".*" "^ab$"`},
		{fields, "+ * /", fields, operators, "2 4"},
		{"kind", "= !=", "server client unspecified"},
		{"status", "= !=", "error ok"},
	}[random.IntN(8)]
	words := make([]string, len(template))
	for index, alternatives := range template {
		words[index] = chooseWord(random, alternatives)
	}
	return strings.Join(words, " ")
}

func generateSpan(t *testing.T, random *rand.Rand) *otlp.Span {
	t.Helper()
	values := []any{nil, 1, 2, 2.0, 2.5, math.NaN(), "2", "2.0", "a", "ab", "", true, false, []byte("a"), []any{}, []any{2, 2, "a"}, []any{"ab", 3, []any{1}}}
	values = append(values, "a\n", []any{nil, math.Inf(1), []byte("a"), "\x01"})
	return buildSpan(t, func(resource pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		span.SetKind(ptrace.SpanKind(random.IntN(9) - 1))
		span.Status().SetCode(ptrace.StatusCode(random.IntN(5) - 1))
		for _, attributes := range []pcommon.Map{
			resource.Attributes(), span.Attributes(), span.Events().AppendEmpty().Attributes(), span.Events().AppendEmpty().Attributes(),
			span.Events().AppendEmpty().Attributes(),
			span.Links().AppendEmpty().Attributes(), span.Links().AppendEmpty().Attributes(),
		} {
			for _, index := range random.Perm(7)[:random.IntN(8)] {
				requireNoError(t, attributes.PutEmpty("abcdefg"[index:index+1]).FromRaw(values[random.IntN(len(values))]))
			}
		}
	})
}

// compareWithReference checks the matched rules, their groups and the arguments of max_over_time for every span.
func compareWithReference(t *testing.T, expressions []string, spans []*otlp.Span) {
	t.Helper()
	referenceRules := make([]*reference.Rule, len(expressions))
	for index, text := range expressions {
		var err error
		referenceRules[index], err = reference.ParseRule(text)
		requireNoError(t, err)
	}
	program := compileExpressions(t, expressions...)
	compareWithEvaluator(t, NewBatchEvaluator(program), spans...)
	evaluator, referenceEvaluator := NewEvaluator(program), reference.NewEvaluator(referenceRules)
	var builder otlp.RequestBuilder
	for spanIndex, span := range spans {
		actual, expected := make([]string, len(expressions)), make([]string, len(expressions))
		for _, match := range evaluator.Evaluate(span) {
			labels := map[string]string{}
			for index, label := range DecodeGroupKey(match.GroupKey) {
				if label != "" {
					labels[program.Rules()[match.RuleIndex].Query.GroupBy[index].Key] = label
				}
			}
			actual[match.RuleIndex] += "match " + reference.FormatGroup(labels)
			if referenceRules[match.RuleIndex].Function == "max_over_time" {
				actual[match.RuleIndex] += string(match.Number.AppendText(nil))
			}
		}
		builder.Add(span.Envelope, span.Encoded)
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(builder.Finish())
		requireNoError(t, err)
		for decoded := range reference.IterateSpans(traces) {
			for _, match := range referenceEvaluator.Evaluate(decoded) {
				expected[match.RuleIndex] = "match " + match.Group
				if rule := referenceRules[match.RuleIndex]; rule.Function == "max_over_time" {
					expected[match.RuleIndex] += rule.Aggregate([]reference.Sample{match.Sample}, 1).Value
				}
			}
		}
		for index, text := range expressions {
			if actual[index] != expected[index] {
				t.Fatalf("span %d: %s: result is %q, expected %q", spanIndex, text, actual[index], expected[index])
			}
		}
	}
}

func generateExpressions(random *rand.Rand, ruleCount int, hasManyAttributes bool) []string {
	var expressions []string
	for range ruleCount {
		const functions = "rate() rate() rate() rate() max_over_time(event.a) max_over_time(event.b+link.a*event.c)"
		const groupings = ".a span.a,resource.b kind,status resource.a event.a event.a,event.b link.a,event.c,link.b"
		expressions = append(expressions, fmt.Sprintf("{ %s } | %s by (%s)",
			generateFilter(random, random.IntN(4)), chooseWord(random, functions), chooseWord(random, groupings)))
	}
	for index := 0; hasManyAttributes && index < minAttributeIndexCount; index++ { // See childIndex.attributeIndexes.
		expressions = append(expressions, fmt.Sprintf("{ span.absent%d = 1 }", index))
	}
	return expressions
}

func generateSpans(t *testing.T, random *rand.Rand, spanCount int) (spans []*otlp.Span) {
	t.Helper()
	for range spanCount {
		spans = append(spans, generateSpan(t, random))
	}
	return spans
}

// FuzzIndex uses few fields and constants, so that random rules share predicates and often match.
func FuzzIndex(f *testing.F) {
	for seed, ruleCount := range []uint16{0, 1, 2, 5, 20, 100, 300, 1000} {
		f.Add(uint64(seed), ruleCount)
	}
	f.Fuzz(func(t *testing.T, seed uint64, ruleCount uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		compareWithReference(t, generateExpressions(random, int(ruleCount%1024), seed%2 == 1), generateSpans(t, random, 300))
	})
}

func TestResourceCacheIsBounded(t *testing.T) {
	evaluator := NewEvaluator(compileExpressions(t, `{ resource.host =~ ".*[02468]" } | rate() by (resource.host)`))
	for index := range 40_000 {
		host := fmt.Sprintf("host-%020d", index)
		span := buildSpan(t, func(resource pcommon.Resource, _ pcommon.InstrumentationScope, _ ptrace.Span) {
			resource.Attributes().PutStr("host", host)
		})
		actual, expectedCount := evaluator.Evaluate(span), 1-index%2
		if len(actual) != expectedCount || (expectedCount == 1 && DecodeGroupKey(actual[0].GroupKey)[0] != host) {
			t.Fatalf("%s: matches are %+v, expected %d with that label", host, actual, expectedCount)
		}
		clear(span.Envelope.Resource) // Callers reuse request buffers.
	}
	cache := &evaluator.resourceCache
	if actual := len(cache.keys) + tableEntryBytes*len(cache.entries); actual == 0 || actual > maxCacheBytes {
		t.Errorf("cache has %d bytes, expected 1 to %d", actual, maxCacheBytes)
	}
}
