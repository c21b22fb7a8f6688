package fold

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func parseRules(t testing.TB, expressions ...string) []*rules.Rule {
	t.Helper()
	content := []byte("groups:\n- name: test\n  rules:\n")
	for index, expression := range expressions {
		content = fmt.Appendf(content, "  - {record: rule_%02d, expr: '%s'}\n", index, expression)
	}
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "test.yaml", Content: string(content)}}, 60)
	otlptest.CheckNoError(t, err)
	return ruleList
}

// foldEachSpan is the reference for AddBatch: it folds single spans, in the order of their claims on budgets.
func foldEachSpan(
	t *testing.T, table *aggregate.Table, program *match.Program, batch *spanbatch.Batch, inputs []Input,
) (overflows []Overflow) {
	t.Helper()
	getOrder := func(input Input) int64 {
		if batch.HasRawAttributes(&batch.Rows[input.RowIndex]) {
			return input.Window + 1
		}
		return input.Window
	}
	compareInputs := func(left, right Input) int { return cmp.Compare(getOrder(left), getOrder(right)) }
	var reader spanbatch.SpanReader
	evaluator := match.NewEvaluator(program)
	for _, input := range slices.SortedStableFunc(slices.Values(inputs), compareInputs) {
		span, err := reader.ReadSpan(batch, &batch.Rows[input.RowIndex])
		otlptest.CheckNoError(t, err)
		options := aggregate.FoldOptions{EnforceBudgets: true}
		if input.IsTraceKept {
			options.Exemplar, options.ExemplarIsError = &span.TraceID, span.StatusCode == otlp.StatusCodeError
		}
		if exceeded := table.Fold(program, input.Window, evaluator.Evaluate(span), options); exceeded != nil {
			overflows = append(overflows, Overflow{RowIndex: input.RowIndex, Rule: exceeded})
		}
	}
	slices.SortFunc(overflows, func(left, right Overflow) int { return cmp.Compare(left.RowIndex, right.RowIndex) })
	return overflows
}

// compareWithSpans adds batch to one output in three parts, and compares its overflows, residuals and counts with those
// of foldEachSpan.
func compareWithSpans(t *testing.T, ruleList []*rules.Rule, batch *spanbatch.Batch) (overflowCount int) {
	t.Helper()
	compareWorkersWithSpans(t, ruleList, batch)
	inputs, program, table := listInputs(batch), match.Compile(ruleList), aggregate.NewTable()
	for index := range inputs {
		inputs[index].Window = int64(index % 7 / 6 * 60)
	}
	aggregator := NewAggregator(fixedProgram{program})
	aggregator.Begin(&state.View{})
	for part := range slices.Chunk(inputs, len(inputs)/3+1) {
		actual, err := aggregator.AddBatch(batch, part, true)
		otlptest.CheckNoError(t, err)
		if expected := foldEachSpan(t, table, program, batch, part); !slices.Equal(actual, expected) {
			t.Fatalf("overflows are %v, expected %v", actual, expected)
		}
		overflowCount += len(actual)
	}
	output := aggregator.Finish(1)
	var expectedItems []task.Item
	for _, run := range table.Flush(1) {
		expectedItems = append(expectedItems, task.Item{Time: run.WindowEnd, Data: run.Data})
	}
	if len(expectedItems) == 0 || !reflect.DeepEqual(output.MergeItems[0], expectedItems) {
		t.Fatalf("the %d runs differ from the %d expected ones", len(output.MergeItems[0]), len(expectedItems))
	}
	actualCount := output.Counts[0].Evaluated + output.Counts[60].Evaluated
	if expectedCount := len(inputs) - overflowCount; int(actualCount) != expectedCount {
		t.Fatalf("evaluated count is %d, expected %d", actualCount, expectedCount)
	}
	return overflowCount
}

func TestWorkloadResiduals(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.HighCardinalityRule = true
	compareWithSpans(t, generateWorkloadRules(t, config), generateWorkloadBatch(t, config, 20_000, 1))
}

func TestCaptureWorkloadResiduals(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.Capture = otlptest.FindSample(t, "../../..", captureName)
	compareWithSpans(t, generateWorkloadRules(t, config), generateWorkloadBatch(t, config, 10_000, 1))
}

func TestSampleResiduals(t *testing.T) {
	for _, name := range []string{captureName, "hotrod-concurrent.otlp.json"} {
		batch := spanbatch.NewBatch()
		otlptest.CheckNoError(t, otlpfile.ReadFile(otlptest.FindSample(t, "../../..", name), func(request []byte) error {
			if len(batch.Rows) < 10_000 {
				appendRequest(t, batch, request)
			}
			return nil
		}))
		expressions := []string{
			`{ kind = server } | histogram_over_time(duration) by (resource.service.name, name, status)`,
			`{ event:timeSinceStart > 100us } | count_distinct_over_time(trace:id) by (event:name, instrumentation:name)`,
		}
		for column := spanbatch.FixedColumnCount; int(column) < batch.ColumnCount(); column++ {
			field := "span." + strconv.Quote(string(batch.GetColumn(column).Key))
			expressions = append(expressions,
				fmt.Sprintf(`{ %s =~ "(?i).*[a-f/].*" } | quantile_over_time(duration, 0.5) by (%s)`, field, field),
				fmt.Sprintf(`{ %s > 0 || duration > 5ms } | avg_over_time(%s) by (.service.name)`, field, field))
		}
		compareWithSpans(t, parseRules(t, expressions...), batch)
	}
}

// generateBudgetBatch gives every tenth span a repeated attribute key.
func generateBudgetBatch(t *testing.T, random *rand.Rand) *spanbatch.Batch {
	t.Helper()
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := range 600 {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{0: 1, 15: byte(random.Uint32())})
		span.SetSpanID(pcommon.SpanID{1})
		span.Status().SetCode(ptrace.StatusCode(random.IntN(3)))
		span.Attributes().PutInt("label", random.Int64N(40))
		span.Attributes().PutDouble("value", float64(random.IntN(40))/2)
		if index%10 == 0 {
			span.Attributes().PutInt("other", 7)
		}
	}
	batch := spanbatch.NewBatch()
	appendRequest(t, batch, bytes.ReplaceAll(otlptest.EncodeTraces(t, traces), []byte("other"), []byte("label")))
	return batch
}

func TestBudgetsRejectTheSameSpans(t *testing.T) {
	random, rejectingCount := rand.New(rand.NewPCG(1, 0)), 0
	const roundCount = 200
	for range roundCount {
		var expressions []string
		for _, function := range []string{
			"rate()", "sum_over_time(.value)", "min_over_time(.value)", "quantile_over_time(.value, 0.5)",
			"histogram_over_time(.value)", "count_distinct_over_time(.value)",
		} {
			expressions = append(expressions, fmt.Sprintf("{ .value > %d } | %s by (.label)", random.IntN(19), function))
		}
		ruleList := parseRules(t, expressions...)
		ruleList[random.IntN(len(ruleList))].MaxGroups = 1 + random.IntN(120)
		ruleList[random.IntN(len(ruleList))].MaxBytes = 100 + random.Int64N(10_000)
		rejectingCount += min(1, compareWithSpans(t, ruleList, generateBudgetBatch(t, random)))
	}
	if rejectingCount < roundCount/4 || rejectingCount > roundCount*3/4 {
		t.Errorf("%d of %d rounds exceed a budget, expected about half", rejectingCount, roundCount)
	}
}

func TestBatchesShrinkWithGrowthPerRow(t *testing.T) {
	batch := generateWorkloadBatch(t, workload.NewDefaultConfig(), 300, 1)
	for grouping, expectedIsSmall := range map[string]bool{"status": false, "span:id": true} {
		ruleList := parseRules(t, slices.Repeat([]string{"{} | rate() by (" + grouping + ")"}, 100)...)
		aggregator := NewAggregator(fixedProgram{match.Compile(ruleList)})
		aggregator.Begin(&state.View{})
		_, err := aggregator.AddBatch(batch, listInputs(batch), true)
		otlptest.CheckNoError(t, err)
		if actual := aggregator.EstimateMaxRowCount(); (actual < 10_000) != expectedIsSmall {
			t.Errorf("grouping=%s: max row count is %d, expected is_small=%t", grouping, actual, expectedIsSmall)
		}
	}
}

func TestFullAggregatorReturnsRemainingRows(t *testing.T) {
	batch := generateBudgetBatch(t, rand.New(rand.NewPCG(1, 0)))
	aggregator := NewAggregator(fixedProgram{match.Compile(parseRules(t, "{} | rate() by (.label)"))})
	aggregator.MaxBytes = 1
	aggregator.Begin(&state.View{})
	inputs := listInputs(batch)
	first, err := aggregator.AddBatch(batch, inputs[:300], true)
	otlptest.CheckNoError(t, err)
	second, err := aggregator.AddBatch(batch, inputs[300:], true)
	otlptest.CheckNoError(t, err)
	evaluatedCount := aggregator.Finish(1).Counts[inputs[0].Window].Evaluated
	// The rows with a repeated key follow the others.
	if evaluatedCount != 270 || len(first) != 30 || len(second) != 300 || second[0] != (Overflow{RowIndex: 300}) {
		t.Errorf("evaluated %d rows and returned %d and %d, expected 270, 30 and 300", evaluatedCount, len(first), len(second))
	}
}
