package match

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func describeMatch(match Match) string {
	return "group=" + string(match.GroupKey) + " text=" + string(match.Text) +
		" number=" + string(match.Number.AppendText(nil)) + " is_float=" + strconv.FormatBool(match.Number.IsFloat)
}

// describeBatchMatches returns the matches of each span, by rule index, and the number of calls of Evaluate.
func describeBatchMatches(evaluator *BatchEvaluator, spans []*otlp.Span) (texts []map[int]string, callCount int) {
	batch, rowIndexes := spanbatch.NewBatch(), make([]uint32, len(spans))
	for index, span := range spans {
		batch.AppendSpan(span)
		rowIndexes[len(spans)-1-index], texts = uint32(index), append(texts, map[int]string{})
	}
	var integers []int64
	var numbers []traceql.Number
	var labels [][]byte
	for ; len(rowIndexes) > 0; callCount++ {
		results, rowCount := evaluator.Evaluate(batch, rowIndexes)
		for _, matches := range results {
			for _, group := range matches.Groups {
				for index, position := range matches.GetPositions(&group) {
					match := Match{GroupKey: group.Key}
					switch {
					case matches.HasIntegers():
						match.Number.Int = matches.GatherIntegers(&group, &integers)[index]
					case matches.numbers != nil || matches.floats != nil:
						match.Number = matches.GatherNumbers(&group, &numbers)[index]
					case matches.texts != nil:
						match.Text = matches.GatherTexts(&group, &labels)[index]
					}
					texts[rowIndexes[position]][matches.RuleIndex] += describeMatch(match)
				}
			}
		}
		rowIndexes = rowIndexes[rowCount:]
	}
	return texts, callCount
}

// compareWithEvaluator checks that a batch of spans has the matches of the single spans.
func compareWithEvaluator(t *testing.T, batchEvaluator *BatchEvaluator, spans ...*otlp.Span) (callCount int) {
	t.Helper()
	evaluator := NewEvaluator(batchEvaluator.program)
	batchTexts, callCount := describeBatchMatches(batchEvaluator, spans)
	for spanIndex, span := range spans {
		texts := map[int]string{}
		for _, match := range evaluator.Evaluate(span) {
			texts[match.RuleIndex] = describeMatch(match)
		}
		for index, rule := range evaluator.Program().Rules() {
			if actual, expected := batchTexts[spanIndex][index], texts[index]; actual != expected {
				t.Fatalf("span %d: %s: batch result is %q, expected %q", spanIndex, rule.Expression, actual, expected)
			}
		}
	}
	return callCount
}

// evaluateBothWays returns the matches of span, and checks that its row has the same.
func evaluateBothWays(t *testing.T, program *Program, span *otlp.Span) []Match {
	t.Helper()
	compareWithEvaluator(t, NewBatchEvaluator(program), span)
	return NewEvaluator(program).Evaluate(span)
}

func generateIntrinsicSpans(t *testing.T, random *rand.Rand, spanCount int) (spans []*otlp.Span) {
	t.Helper()
	chooseText := func() string { return strings.Trim(chooseWord(random, "- a ab 2 \xff"), "-") }
	fillSpan := func(resource pcommon.Resource, scope pcommon.InstrumentationScope, span ptrace.Span) {
		resource.Attributes().PutStr(chooseText(), chooseText())
		span.Attributes().PutStr(chooseText(), chooseText())
		scope.Attributes().PutStr(chooseText(), chooseText())
		scope.SetName(chooseText())
		scope.SetVersion(chooseText())
		span.SetName(chooseText())
		span.SetKind(ptrace.SpanKind(random.IntN(3)-1) << random.IntN(20))
		span.Status().SetMessage(chooseText())
		span.Status().SetCode(ptrace.StatusCode(random.IntN(5)))
		span.SetTraceID(pcommon.TraceID{15: byte(1 + random.IntN(2))})
		span.SetSpanID(pcommon.SpanID{7: byte(1 + random.IntN(2))})
		span.SetParentSpanID(pcommon.SpanID{7: byte(random.IntN(3))})
		span.SetStartTimestamp(pcommon.Timestamp(random.IntN(3)))
		span.SetEndTimestamp(pcommon.Timestamp(random.IntN(12)))
		for range random.IntN(3) {
			event := span.Events().AppendEmpty()
			event.SetName(chooseText())
			event.SetTimestamp(pcommon.Timestamp(random.IntN(8)))
			span.Links().AppendEmpty().SetSpanID(pcommon.SpanID{7: byte(random.IntN(3))})
		}
	}
	for range spanCount {
		spans = append(spans, buildSpan(t, fillSpan))
	}
	return spans
}

// FuzzBatchIntrinsics covers the fields that FuzzIndex does not generate.
func FuzzBatchIntrinsics(f *testing.F) {
	const (
		textFields   = "name statusMessage event:name instrumentation:name instrumentation:version instrumentation.a .a"
		idFields     = "span:id span:parentID trace:id link:spanID"
		numberFields = "duration duration event:timeSinceStart"
		allFields    = textFields + " " + idFields + " " + numberFields + " kind status resource.a"
	)
	for seed, ruleCount := range []uint8{1, 2, 3, 10, 50, 250} {
		f.Add(uint64(seed), ruleCount)
	}
	f.Fuzz(func(t *testing.T, seed uint64, ruleCount uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		choose := func(alternatives string) string { return chooseWord(random, alternatives) }
		generateCondition := func() string {
			return []string{
				choose(textFields) + choose("= != =~ >") + choose(`"" "a" "a.*" "2"`),
				choose(idFields) + choose("= !=") + choose(`"1" "2"`),
				choose(numberFields+" duration*2") + choose("= != < <= > >=") + choose("0 1ns 2 5 6ns 9 maxInt"),
				choose("duration>2.5 duration<.a true 1>2 resource.a=2 kind=server"),
			}[random.IntN(3+int(seed%2))]
		}
		var expressions []string
		for range ruleCount {
			filter := generateCondition()
			for range random.IntN(3) {
				filter = fmt.Sprintf("%s%s) %s %s", choose("( ( !("), filter, choose("&& ||"), generateCondition())
			}
			function := choose("rate() sum_over_time(" + choose(numberFields+" .a") + ") " +
				"count_distinct_over_time(" + choose(allFields) + ")")
			grouping := choose(allFields) + ", " + choose("span.a span.ab")
			expressions = append(expressions, fmt.Sprintf("{ %s } | %s by (%s)", filter, function, grouping))
		}
		evaluator := NewBatchEvaluator(compileExpressions(t, expressions...))
		for _, spanCount := range []int{300, 3, 100} { // No state of one batch may affect the next.
			compareWithEvaluator(t, evaluator, generateIntrinsicSpans(t, random, spanCount)...)
		}
	})
}

func TestBatchIsDividedAtMemoryLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	evaluator := NewBatchEvaluator(compileExpressions(t, generateExpressions(random, 100, true)...))
	spans := generateSpans(t, random, 100)
	for limit := 1; limit < 50_000; limit *= 3 { // Each limit abandons the traversal in another step.
		evaluator.MaxWorkingBytes, evaluator.maxRowCount = limit, maxPositionCount
		if actual := compareWithEvaluator(t, evaluator, spans...); actual < 2 {
			t.Errorf("max_working_bytes=%d: call count is %d, expected at least 2", limit, actual)
		}
	}
}

func TestBatchAboveMaxPositionCount(t *testing.T) {
	distinctSpans := generateIntrinsicSpans(t, rand.New(rand.NewPCG(1, 0)), 101)
	spans := make([]*otlp.Span, maxPositionCount+10)
	for index := range spans {
		spans[index] = distinctSpans[index%len(distinctSpans)]
	}
	program := compileExpressions(t, `{ name != "a" } | sum_over_time(duration) by (span:id)`)
	if actual := compareWithEvaluator(t, NewBatchEvaluator(program), spans...); actual != 2 {
		t.Errorf("call count is %d, expected 2", actual)
	}
}

func TestSecondBatchHasTransposedVectors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	evaluator := NewBatchEvaluator(compileExpressions(t, `{} | rate() by (span.a, span.b, span.c)`, `{} | rate() by (span.d, name)`))
	for range 2 {
		compareWithEvaluator(t, evaluator, generateSpans(t, random, 100)...)
	}
	if actual := evaluator.rows.transposedCount; actual < minTransposedCount {
		t.Errorf("transposed vector count is %d, expected at least %d", actual, minTransposedCount)
	}
}
