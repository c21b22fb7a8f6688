package match

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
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
	const fields = "span.a span.a span.b span.c span.d span.e span.f span.g resource.a resource.a resource.b .a event.a"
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
	return buildSpan(t, func(resource pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		span.SetKind(ptrace.SpanKind(random.IntN(9) - 1))
		span.Status().SetCode(ptrace.StatusCode(random.IntN(5) - 1))
		for _, attributes := range []pcommon.Map{
			resource.Attributes(), span.Attributes(), span.Events().AppendEmpty().Attributes(), span.Events().AppendEmpty().Attributes(),
		} {
			for _, index := range random.Perm(7)[:random.IntN(8)] {
				requireNoError(t, attributes.PutEmpty("abcdefg"[index:index+1]).FromRaw(values[random.IntN(len(values))]))
			}
		}
	})
}

// FuzzIndex compares a long-lived, indexed Evaluator with direct evaluation: as
// the argument of count_distinct_over_time, a filter bypasses the index and yields its truth value as text.
func FuzzIndex(f *testing.F) {
	for seed, ruleCount := range []uint16{0, 1, 2, 5, 20, 100, 300, 1000} {
		f.Add(uint64(seed), ruleCount)
	}
	f.Fuzz(func(t *testing.T, seed uint64, ruleCount uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		var filters, arguments []string
		for range ruleCount % 1024 {
			filter := generateFilter(random, random.IntN(4))
			filters = append(filters, "{"+filter+"}")
			arguments = append(arguments, "{} | count_distinct_over_time("+filter+")")
		}
		var unmatchedFilters []string // For odd seeds, enough distinct attributes to enable childIndex.attributeIndexes.
		for index := range seed % 2 * minAttributeIndexCount {
			unmatchedFilters = append(unmatchedFilters, fmt.Sprintf("{ span.absent%d = 1 }", index))
		}
		indexed := NewEvaluator(compileExpressions(t, slices.Concat(filters, unmatchedFilters)...))
		direct := compileExpressions(t, arguments...)
		for spanIndex := range 300 {
			span := generateSpan(t, random)
			actual, expected := make([]int, len(filters)), make([]int, len(filters))
			for _, match := range indexed.Evaluate(span) {
				actual[match.RuleIndex]++
			}
			for _, match := range NewEvaluator(direct).Evaluate(span) {
				expected[match.RuleIndex] = strings.Count(string(match.Text), "true")
			}
			for index, filter := range filters {
				if actual[index] != expected[index] {
					t.Fatalf("seed=%d span=%d: %s matched %d times, expected %d", seed, spanIndex, filter, actual[index], expected[index])
				}
			}
		}
	})
}

func TestCachesAreBounded(t *testing.T) {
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
	for _, cache := range []*stringTable{&evaluator.resourceCache, &evaluator.patternCache} {
		if actual := len(cache.keys) + tableEntryBytes*len(cache.entries); actual == 0 || actual > maxCacheBytes {
			t.Errorf("cache has %d bytes, expected 1 to %d", actual, maxCacheBytes)
		}
	}
}
