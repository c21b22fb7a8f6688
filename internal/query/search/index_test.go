package search

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// rareValues each occur in few row groups, so that a missing term loses a match. Many are equal across types.
var rareValues = []any{
	"x", "", "xy", "Xy", "é", strings.Repeat("long", 300), strings.Repeat("long", 300) + "er",
	7, 7.0, "7", "7.0", "007", -7, "-7", 0, math.Copysign(0, -1), "-0", 0.5, "0.50", math.NaN(), math.Inf(1),
	1<<53 + 1, float64(1 << 53), "9007199254740993", math.MaxInt64, "9223372036854775808", float64(1 << 63),
	true, false, "true", 1, nil, []byte("x"), map[string]any{"a": "x"},
	[]any{}, []any{"x", 7}, []any{"xy", 0.5, true}, []any{[]any{"é"}, "-7"},
}

var indexedFields = strings.Fields(`span.a span.b .a .b resource.a resource.service.name .service.name event.a link.a
	instrumentation.a span.noise name statusMessage event:name`)

// generateRareTraces returns spans in trace ID order. With hasNoise, the index exceeds its budget, and omits keys.
func generateRareTraces(t *testing.T, random *rand.Rand, spanCount int, hasNoise bool) ptrace.Traces {
	isRare := func() bool { return random.IntN(150) == 0 }
	addAttributes := func(attributes pcommon.Map, keys ...string) {
		for _, key := range keys {
			if isRare() {
				otlptest.CheckNoError(t, attributes.PutEmpty(key).FromRaw(rareValues[random.IntN(len(rareValues))]))
			}
		}
	}
	generateText := func() string {
		if text, isText := rareValues[random.IntN(len(rareValues))].(string); isText && isRare() {
			return text
		}
		return "usual"
	}
	traces := ptrace.NewTraces()
	for index := range spanCount {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		resourceSpans.Resource().Attributes().PutStr("service.name", generateText())
		addAttributes(resourceSpans.Resource().Attributes(), "a", "b", "service.name")
		scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
		addAttributes(scopeSpans.Scope().Attributes(), "a")
		span := scopeSpans.Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1, byte(index >> 8), byte(index)})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetName(generateText())
		span.SetEndTimestamp(pcommon.Timestamp(100e9 + random.Uint64N(100e9)))
		span.SetStartTimestamp(span.EndTimestamp() - pcommon.Timestamp(1e6/(1+random.IntN(spanCount))))
		addAttributes(span.Attributes(), "a", "b", "service.name")
		if hasNoise {
			span.Attributes().PutInt("noise", random.Int64N(20_000))
			resourceSpans.Resource().Attributes().PutInt("b", random.Int64N(20_000))
		}
		if random.IntN(3) == 0 {
			span.Status().SetCode(ptrace.StatusCodeError)
			span.Status().SetMessage(generateText())
		}
		if random.IntN(2000) == 0 {
			span.SetKind(ptrace.SpanKindConsumer)
			span.Status().SetCode(ptrace.StatusCodeOk)
		}
		for range random.IntN(3) {
			span.Events().AppendEmpty().SetName(generateText())
			addAttributes(span.Events().At(span.Events().Len()-1).Attributes(), "a")
			addAttributes(span.Links().AppendEmpty().Attributes(), "a")
		}
	}
	return traces
}

func generateRareCondition(random *rand.Rand, depth int) string {
	choose := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	switch {
	case depth > 0 && random.IntN(10) == 0:
		return "!(" + generateRareCondition(random, depth-1) + ")"
	case depth > 0:
		left, right := generateRareCondition(random, depth-1), generateRareCondition(random, random.IntN(depth))
		return fmt.Sprintf("(%s %s %s)", left, choose("&&", "||", "||"), choose(right, right, "status = error"))
	case random.IntN(8) == 0:
		return choose("status = ok", "status != error", "kind = consumer", "duration > 100us", "duration >= 1ms", "500us <= duration",
			"duration = 1ms", "duration < 1us", "duration > 0.25ms", "span.a", ".b", `trace:id = "1000700000000000000000000000000"`)
	}
	field, literal := choose(indexedFields...), "nil"
	if random.IntN(4) == 0 {
		pattern := choose("x|xy", "x?", "[xX]y", "(?i)xy", ".*onger", "long.*", ".*", "é|7", `-?7(\\.0)?`, "[^u].*")
		return fmt.Sprintf(`%s %s "%s"`, field, choose("=~", "=~", "=~", "!~"), pattern)
	}
	switch value := rareValues[random.IntN(len(rareValues))].(type) {
	case string:
		literal = strconv.Quote(value)
	case int, bool:
		literal = fmt.Sprint(value)
	case float64:
		literal = strconv.FormatFloat(value, 'f', 1, 64)
	}
	if operator := choose("=", "=", "=", "=", "!=", ">", "<="); random.IntN(5) > 0 {
		return field + " " + operator + " " + literal
	}
	return literal + " = " + field
}

// findNewest runs one job over tables.
func findNewest(tb testing.TB, parameters traceParameters, times TimeRange, tables ...*sortedtable.Reader) traceMatches {
	scanner, err := newTraceScanner(parameters, times)
	otlptest.CheckNoError(tb, err)
	scanTables(tb, scanner, times, tables)
	return scanner.getResult()
}

func checkNewest(t *testing.T, table *sortedtable.Reader, filter string, times TimeRange, spans []reference.Span) {
	const limit = 5
	var expected []traceMatch
	for _, span := range spans {
		if times.measureGap(uint64(span.StartTimestamp()), uint64(span.EndTimestamp())) == 0 {
			expected = append(expected, traceMatch{ID: otlp.TraceID(span.TraceID()), EndUnixNanos: uint64(span.EndTimestamp())})
		}
	}
	slices.SortFunc(expected, func(left, right traceMatch) int { return cmp.Compare(right.EndUnixNanos, left.EndUnixNanos) })
	actual := findNewest(t, traceParameters{Filter: filter, Limit: limit}, times, table)
	if expected = expected[:min(limit, len(expected))]; !slices.Equal(actual.Overlapping, expected) {
		t.Errorf("the newest matches of %.200s in %v are %v, expected %v", filter, times, actual.Overlapping, expected)
	}
}

// isExcluded reports whether the block index in holder excludes its blocks, which are equal.
func isExcluded(t *testing.T, holder *sortedtable.Reader, text string) bool {
	filter, err := ParseFilter(text)
	otlptest.CheckNoError(t, err)
	excluded, err := traceblock.ExcludeBlocks(holder, new(planCondition(filter)), nil)
	otlptest.CheckNoError(t, err)
	return len(excluded) > 0
}

func TestIndexedSearchesEqualReference(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			traces := generateRareTraces(t, random, 6000, seed%2 == 1)
			table := storeRequest(t, otlptest.EncodeTraces(t, traces))
			merged, err := traceblock.Merge([]*sortedtable.Reader{table}, nil)
			otlptest.CheckNoError(t, err)
			merged, err = traceblock.AddBlockIndex(merged, []traceblock.NamedBlock{{Table: table}})
			otlptest.CheckNoError(t, err)
			holder, selectiveCount, excludedCount := openBlock(t, merged), 0, 0
			for range 400 {
				filter := "{" + generateRareCondition(random, random.IntN(5)/2) + "}"
				if _, err := ParseFilter(filter); err != nil { // The types do not fit.
					continue
				}
				spans, scan := listReferenceMatches(t, traces, filter), newUnboundedScan([]*sortedtable.Reader{table, holder}[random.IntN(2)])
				if checkSearch(t, scan, filter, spans); len(spans) > 0 && scan.selection.CountGroups() < 12 {
					selectiveCount++
				}
				checkNewest(t, scan.table, filter, TimeRange{Start: 100 + random.Int64N(50), End: 150 + random.Int64N(60)}, spans)
				if isExcluded(t, holder, filter) {
					if excludedCount++; len(spans) > 0 {
						t.Errorf("the block index excludes a block with %d matches of %.200s", len(spans), filter)
					}
				}
			}
			if selectiveCount < 40 || excludedCount < 5 {
				t.Errorf("the indexes narrowed %d searches with matches and excluded the block for %d, expected at least 40 and 5", selectiveCount, excludedCount)
			}
		})
	}
}

func TestIndexSelectsOnlyMatchingGroups(t *testing.T) {
	const spanCount, rareIndex = 10_000, 4321
	traces := ptrace.NewTraces()
	for index := range spanCount {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		resourceSpans.Resource().Attributes().PutStr("service.name", fmt.Sprint("service", index%2))
		span := resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1, byte(index >> 8), byte(index)})
		span.SetSpanID(pcommon.SpanID{1})
		if index%2 == 0 || index == rareIndex {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
		if index == rareIndex {
			resourceSpans.Resource().Attributes().PutStr("host.name", "rare")
			span.Attributes().PutStr("customer", "42")
			span.Events().AppendEmpty().Attributes().PutStr("exception.type", "rare")
			span.SetEndTimestamp(5e9)
		}
	}
	table := storeRequest(t, otlptest.EncodeTraces(t, traces))
	for text, expected := range map[string]int{
		`{span.customer = 42}`: 1, `{.customer =~ "41|42"}`: 1, `{span.customer > 0}`: 1, `{span.customer = "43"}`: 0,
		`{.host.name = "rare"}`: 1, `{event.exception.type = "rare"}`: 1, `{duration > 1s}`: 1, `{duration > 6s}`: 0,
		`{resource.service.name = "service1" && status = error}`: 1, `{.service.name = "service2"}`: 0, `{status = error}`: 20,
	} {
		filter, err := ParseFilter(text)
		otlptest.CheckNoError(t, err)
		selection, err := traceblock.SelectGroups(table, new(planCondition(filter)), 0, nil)
		if otlptest.CheckNoError(t, err); selection.CountGroups() != expected {
			t.Errorf("%s selects %d row groups, expected %d", text, selection.CountGroups(), expected)
		}
	}
}
