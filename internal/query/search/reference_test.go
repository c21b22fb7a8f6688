package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/traceblock"
)

var stringFields = strings.Fields(`span.a span.b span.c .a .c resource.a event.a event.b link.a instrumentation.a name
	statusMessage event:name instrumentation:name`)

func generateLetter(random *rand.Rand) string { return string(rune('x' + random.IntN(3))) }

// generateScopedTraces returns spans with a random subset of the attributes a, b and c, in any order, in every scope.
func generateScopedTraces(random *rand.Rand) ptrace.Traces {
	addAttributes := func(attributes pcommon.Map) {
		for _, index := range random.Perm(3)[:random.IntN(4)] {
			attributes.PutStr(string(rune('a'+index)), generateLetter(random))
		}
	}
	traces := ptrace.NewTraces()
	for index := range byte(200) {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		addAttributes(resourceSpans.Resource().Attributes())
		scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
		scopeSpans.Scope().SetName(generateLetter(random))
		addAttributes(scopeSpans.Scope().Attributes())
		span := scopeSpans.Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1, index})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetName(generateLetter(random))
		span.SetEndTimestamp(1)
		addAttributes(span.Attributes())
		if random.IntN(2) == 0 {
			span.Status().SetMessage(generateLetter(random))
		}
		for range random.IntN(3) {
			event := span.Events().AppendEmpty()
			event.SetName(generateLetter(random))
			addAttributes(event.Attributes())
		}
		for range random.IntN(2) {
			addAttributes(span.Links().AppendEmpty().Attributes())
		}
	}
	return traces
}

func generateCondition(random *rand.Rand, depth int) string {
	if depth == 0 {
		field, operator := stringFields[random.IntN(len(stringFields))], []string{"=", "!=", "=~"}[random.IntN(3)]
		return fmt.Sprintf("%s %s %q", field, operator, generateLetter(random))
	}
	left, right := generateCondition(random, depth-1), generateCondition(random, random.IntN(depth))
	return fmt.Sprintf("(%s %s %s)", left, []string{"&&", "||"}[random.IntN(2)], right)
}

func listReferenceMatches(t *testing.T, traces ptrace.Traces, filter string) (spans []reference.Span) {
	rule, err := reference.ParseRule(filter)
	otlptest.CheckNoError(t, err)
	evaluator := reference.NewEvaluator([]*reference.Rule{rule})
	for span := range reference.IterateSpans(traces) {
		if len(evaluator.Evaluate(span)) > 0 {
			spans = append(spans, span)
		}
	}
	return spans
}

func checkSearch(t *testing.T, scan *blockScan, text string, spans []reference.Span) {
	filter, err := ParseFilter(text)
	otlptest.CheckNoError(t, err)
	var actual, expected []pcommon.TraceID
	for _, span := range spans {
		expected = append(expected, span.TraceID())
	}
	otlptest.CheckNoError(t, scan.visitMatches(filter, func(cursor *traceblock.Cursor) error {
		actual = append(actual, pcommon.TraceID(cursor.LoadSpan().TraceID))
		return nil
	}))
	if !slices.Equal(actual, expected) {
		t.Errorf("%s matches %d traces, which differ from the expected %d", text, len(actual), len(expected))
	}
}

func checkTags(t *testing.T, scan *blockScan, query TagQuery, expected map[string]bool) {
	query.Limit = 100
	scanner, err := newTagScanner(query, scan.times)
	otlptest.CheckNoError(t, err)
	scan.selection, err = traceblock.SelectGroups(scan.table, scanner.getCondition(), 0, nil)
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, scanner.scanBlock(scan))
	tags := scanner.getResult()
	actual := map[string]bool{}
	for _, tag := range tags {
		actual[tag.Text] = true
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the tags of %+v are %v, expected %v", query, actual, expected)
	}
}

// The columns that a scan reads depend on all fields of its request. Its answer must not.
func TestScansEqualReferenceForRandomFilters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	traces := generateScopedTraces(random)
	table := storeRequest(t, otlptest.EncodeTraces(t, traces))
	newScan := func() *blockScan { return newUnboundedScan(table) }
	field, err := ParseField("span.c")
	otlptest.CheckNoError(t, err)
	checkTags(t, newScan(), TagQuery{Scopes: []traceql.Scope{traceql.ScopeInstrumentation}}, map[string]bool{"a": true, "b": true, "c": true})
	checkTags(t, newScan(), TagQuery{Field: &field}, map[string]bool{"x": true, "y": true, "z": true})
	for range 100 {
		ruleFile, expectedCounts := "groups:\n- name: g\n  rules:\n", []uint64(nil)
		for index := range 3 {
			filter := "{" + generateCondition(random, random.IntN(4)) + "}"
			spans, keys, values := listReferenceMatches(t, traces, filter), map[string]bool{}, map[string]bool{}
			for _, span := range spans {
				for key, value := range span.Attributes().All() {
					if keys[key] = true; key == field.Attribute {
						values[value.Str()] = true
					}
				}
			}
			checkSearch(t, newScan(), filter, spans)
			checkTags(t, newScan(), TagQuery{Filter: filter, Scopes: []traceql.Scope{traceql.ScopeSpan}}, keys)
			checkTags(t, newScan(), TagQuery{Filter: filter, Field: &field}, values)
			ruleFile += fmt.Sprintf("  - {record: r%d, expr: '%s | count_over_time()'}\n", index, filter)
			expectedCounts = append(expectedCounts, uint64(len(spans)))
		}
		ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: ruleFile}}, 60)
		otlptest.CheckNoError(t, err)
		tally, err := new(previewScanner).scanBlock(newScan(), rules.EncodeSet(ruleList))
		otlptest.CheckNoError(t, err)
		for index, expected := range expectedCounts {
			if counts := tally.getOrCreateRule(index).Matches.Counts; counts[stratumKept]+counts[stratumSampled] != expected {
				t.Errorf("the preview of rule %d has the match counts %v, expected %d:\n%s", index, counts, expected, ruleFile)
			}
		}
	}
}
