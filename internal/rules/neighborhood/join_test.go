package neighborhood_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

const windowSeconds, firstWindow = 10, 1_800_000_000

var expressions = []string{
	`{ kind = server } | count_over_time() by (parent.resource.service.name, resource.service.name)`,
	`{ status = error } | count_over_time() by (root.span.a, root.resource.a, rootName, rootServiceName)`,
	`{ span:parentID = nil } | quantile_over_time(trace:duration, 0.5) by (trace:rootService, trace:spanCount, trace:errorCount)`,
	`{ parent:kind = kind || parent:status != ok } | sum_over_time(parent:duration - duration) by (parent:kind, parent:status, parent:name)`,
	`{ client != parent:kind && parent:status = status } | max_over_time(parent.span.b) by (coalesce(parent:kind, "none") as k, span:id)`,
	`{ parent:kind = nil } | rate() by (span:parentID, trace:id, coalesce(parent:status, status) = error as failed)`,
	`{ coalesce(parent:kind, span.a) = "server" } | count_over_time() by (upper(parent:kind) as k)`,
	`{ span.a = nil && resource.a != "x" && trace:spanCount > 1 } | count_distinct_over_time(root.span.b) by (.a, .b, name, statusMessage)`,
	`{ span.a = nil && resource.a != "x" && traceDuration > 5s } | histogram_over_time(trace:duration) by (instrumentation:name, instrumentation.a)`,
	`{ span.b > parent.span.b || span.a = root.span.a } | avg_over_time(span.b + parent.span.b) by (instrumentation:version)`,
	`{ event.a = "x" && name =~ "n[01]" && trace:errorCount > 0 } | min_over_time(event:timeSinceStart) by (event:name, event.b)`,
	`{ event.a = parent.span.a && link.b != nil } | count_over_time() by (event.b, link.b, link:spanID)`,
	`{ event.a = nil && duration > 1s && parent.span.a =~ "x|1" } | histogram_over_time(parent:duration, 1s, 5s)`,
	`{ parent.span.a = "x" } | sum_over_time(root.span.b * 1ms) by (replace(parent.resource.service.name, "s", "t") as s)`,
	`{ status = error || parent:status = error } | count_over_time() by (status, kind)`,
	`{ name = "n0" } | count_over_time() by (trace:spanCount)`,
	`{ name = "n1" } | count_over_time() by (root.span.a)`,
}

func parseRules(tb testing.TB, random *rand.Rand, selected []string) []*rules.Rule {
	tb.Helper()
	content := "groups:\n- name: a\n  rules:\n"
	for index, expression := range selected {
		content += fmt.Sprintf("  - {record: r%d, join_windows: %d, expr: '%s'}\n", index, 1+random.IntN(2), expression)
	}
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: content}}, windowSeconds)
	otlptest.CheckNoError(tb, err)
	return ruleList
}

func fillAttributes(random *rand.Rand, attributes pcommon.Map) {
	for _, key := range []string{"a", "b"} {
		values := []any{nil, "x", "", 1, 2.5, "7", true, []any{"x", 1}, "123456789012345678901234567890"}
		if index := random.IntN(len(values) + 3); index < len(values) {
			_ = attributes.PutEmpty(key).FromRaw(values[index]) // Every type is supported.
		}
	}
}

// generateSpans returns distinct spans. Their few IDs and times give several roots and parents, ties, and spans that are
// their own parent.
func generateSpans(random *rand.Rand, traceCount, spanCount, idCount int) ptrace.Traces {
	traces, isUsed := ptrace.NewTraces(), map[string]bool{}
	drawID := func(offset int) pcommon.SpanID {
		number := offset + random.IntN(idCount)
		return pcommon.SpanID{byte(number), byte(number >> 8), byte(number >> 16)}
	}
	for range spanCount {
		span := ptrace.NewSpan()
		span.SetTraceID(pcommon.TraceID{15: byte(1 + random.IntN(traceCount))})
		span.SetSpanID(drawID(1))
		span.SetParentSpanID(drawID(0))
		span.SetKind(ptrace.SpanKind(random.IntN(7)))
		span.Status().SetCode(ptrace.StatusCode(random.IntN(4)))
		span.SetEndTimestamp(pcommon.Timestamp((firstWindow + 5*random.Int64N(12)) * 1e9))
		span.SetStartTimestamp(span.EndTimestamp() - pcommon.Timestamp(5e9*(random.Int64N(4)-1)))
		identity := fmt.Sprint(span.TraceID(), span.SpanID(), span.Kind(), uint64(span.StartTimestamp()), uint64(span.EndTimestamp()), span.Status().Code() == ptrace.StatusCodeError)
		if isUsed[identity] {
			continue
		}
		isUsed[identity] = true
		span.SetName([]string{"", "n0", "n1"}[random.IntN(3)])
		span.Status().SetMessage([]string{"", "failed"}[random.IntN(2)])
		if fillAttributes(random, span.Attributes()); random.IntN(100) == 0 {
			for index := range spanbatch.MaxAttributeCount + 1 {
				span.Attributes().PutInt(fmt.Sprint("c", index), 1)
			}
		}
		for range random.IntN(3) {
			event := span.Events().AppendEmpty()
			event.SetName(fmt.Sprint("e", random.IntN(2)))
			event.SetTimestamp(span.StartTimestamp() + pcommon.Timestamp(random.IntN(5)))
			fillAttributes(random, event.Attributes())
			link := span.Links().AppendEmpty()
			link.SetSpanID(drawID(1))
			link.SetTraceID(span.TraceID())
			fillAttributes(random, link.Attributes())
		}
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", fmt.Sprint("s", random.IntN(3)))
		fillAttributes(random, resource.Resource().Attributes())
		scope := resource.ScopeSpans().AppendEmpty()
		scope.Scope().SetName([]string{"", "library"}[random.IntN(2)])
		scope.Scope().SetVersion([]string{"", "1.0"}[random.IntN(2)])
		fillAttributes(random, scope.Scope().Attributes())
		span.MoveTo(scope.Spans().AppendEmpty())
	}
	return traces
}

func findWindow(endNanos uint64) int64 { return int64(endNanos/1e9) / windowSeconds * windowSeconds }

// buildInputs divides the spans among three builders, and merges the tables of two.
func buildInputs(tb testing.TB, random *rand.Rand, plan *neighborhood.Plan, traces ptrace.Traces) (inputs []neighborhood.Input) {
	tb.Helper()
	request, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	batch := spanbatch.NewBatch()
	otlptest.CheckNoError(tb, err)
	otlptest.CheckNoError(tb, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	rows := map[[2]int64][]neighborhood.Row{}
	for _, index := range random.Perm(len(batch.Rows)) {
		key := [2]int64{random.Int64N(3), findWindow(batch.Rows[index].EndUnixNanos)}
		rows[key] = append(rows[key], neighborhood.Row{Index: uint32(index)})
	}
	var builders [3]neighborhood.Builder
	for key, selected := range rows {
		otlptest.CheckNoError(tb, builders[key[0]].AddRows(plan, batch, key[1], selected))
	}
	var merger neighborhood.TableMerger
	for _, table := range slices.Concat(builders[1].Finish(1), builders[2].Finish(3)) {
		otlptest.CheckNoError(tb, merger.AddTable(table.Window, table.Data))
	}
	merged, err := merger.Finish()
	otlptest.CheckNoError(tb, err)
	for _, table := range slices.Concat(builders[0].Finish(1), merged) {
		opened, err := sortedtable.OpenBytes(table.Data)
		otlptest.CheckNoError(tb, err)
		inputs = append(inputs, neighborhood.Input{Window: table.Window, Table: opened})
	}
	return inputs
}

func formatResult(result api.Result) string {
	return fmt.Sprint(result.Count, " ", result.Value, result.Quantiles, result.Buckets, result.NativeBuckets, result.Sum)
}

type fixedProgram struct{ program *match.Program }

func (source fixedProgram) FindProgram(*state.View, int64) *match.Program { return source.program }

func computeResults(tb testing.TB, plan *neighborhood.Plan, request neighborhood.Request) map[string]string {
	tb.Helper()
	aggregator, output := fold.NewAggregator(fixedProgram{plan.Program}), plan.NewOutput()
	var inputs []fold.Input
	aggregator.Begin(&state.View{})
	foldRows := func() {
		_, err := aggregator.AddBatch(output.Batch, inputs, false)
		otlptest.CheckNoError(tb, err)
		inputs = nil
		output.Reset()
	}
	request.End, request.WindowSeconds = cmp.Or(request.End, 2*firstWindow), windowSeconds
	request.SelectOutput = func(int64) *neighborhood.Output { return output }
	request.Visit = func(window int64, _ bool) error {
		inputs = append(inputs, fold.Input{RowIndex: uint32(len(inputs)), Window: window})
		if len(inputs) == 200 {
			foldRows()
		}
		return nil
	}
	otlptest.CheckNoError(tb, plan.Join(request))
	foldRows()
	findRule := func(version rules.Version) *rules.Rule {
		return plan.Program.Rules()[slices.IndexFunc(plan.Program.Rules(), func(rule *rules.Rule) bool { return rule.Version == version })]
	}
	results := map[string]string{}
	for _, run := range aggregator.Finish(1).MergeItems[0] {
		opened, err := sortedtable.OpenBytes(run.Data)
		otlptest.CheckNoError(tb, err)
		for rows := aggregate.FinalizeRows(opened.Scan(nil, nil), findRule); rows.Next(); {
			version, groupKey := aggregate.SplitKey(rows.Key())
			result, err := aggregate.FormatResult(findRule(version), groupKey, rows.Value())
			otlptest.CheckNoError(tb, err)
			results[fmt.Sprint(findRule(version).Expression, run.Time, reference.FormatGroup(result.Group))] = formatResult(result)
		}
	}
	return results
}

func computeReferenceResults(tb testing.TB, ruleList []*rules.Rule, traces ptrace.Traces) map[string]string {
	tb.Helper()
	spansByTrace, results := map[pcommon.TraceID][]reference.Span{}, map[string]string{}
	for span := range reference.IterateSpans(traces) {
		spansByTrace[span.TraceID()] = append(spansByTrace[span.TraceID()], span)
	}
	for _, rule := range ruleList {
		parsed, err := reference.ParseRule(rule.Expression)
		otlptest.CheckNoError(tb, err)
		if rule.Ownership != nil {
			index := rule.Team[0] - '0'
			otlptest.CheckNoError(tb, parsed.RestrictToTeam(teamSelectors[index], teamSelectors[:index]))
		}
		evaluator, samples := reference.NewEvaluator([]*reference.Rule{parsed}), map[string][]reference.Sample{}
		for _, spans := range spansByTrace {
			for _, span := range reference.JoinTrace(spans, windowSeconds, rule.JoinWindows) {
				for _, found := range evaluator.Evaluate(span) {
					key := fmt.Sprint(rule.Expression, findWindow(uint64(span.EndTimestamp()))+windowSeconds, found.Group)
					samples[key] = append(samples[key], found.Sample)
				}
			}
		}
		for key := range samples {
			results[key] = formatResult(parsed.Aggregate(samples[key], windowSeconds))
		}
	}
	return results
}

func compareResults(t *testing.T, actual, expected map[string]string) {
	t.Helper()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		if actual[key] != expected[key] {
			t.Fatalf("%s is %q, expected %q", key, actual[key], expected[key])
		}
	}
}

// The tuples come from more rules than the join has, as around a rule change.
func FuzzJoinEqualsReference(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		ruleList := parseRules(t, random, expressions)
		random.Shuffle(len(ruleList), func(left, right int) { ruleList[left], ruleList[right] = ruleList[right], ruleList[left] })
		ruleList = ruleList[:[]int{1, 2, len(ruleList)}[random.IntN(3)]]
		traces := generateSpans(random, 40, 600, 6)
		inputs := buildInputs(t, random, neighborhood.Compile(ruleList), traces)
		ruleList = ruleList[len(ruleList)/4:]
		compareResults(t, computeResults(t, neighborhood.Compile(ruleList), neighborhood.Request{Inputs: inputs}), computeReferenceResults(t, ruleList, traces))
	})
}

// Most traces have no span in the selected window, so the join skips their groups in the neighboring windows.
func TestSingleWindowsEqualReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	ruleList, traces := parseRules(t, random, expressions), generateSpans(random, 250, 1000, 4)
	plan, results := neighborhood.Compile(ruleList), map[string]string{}
	inputs := buildInputs(t, random, plan, traces)
	for window := int64(firstWindow); window < firstWindow+60; window += windowSeconds {
		maps.Copy(results, computeResults(t, plan, neighborhood.Request{Inputs: inputs, Start: window, End: window + windowSeconds}))
	}
	compareResults(t, results, computeReferenceResults(t, ruleList, traces))
}

func TestJoinedSpanCanExceedAttributeColumns(t *testing.T) {
	var selected []string
	for index := range spanbatch.MaxAttributeCount + 1 {
		selected = append(selected, fmt.Sprintf(`{ name != "%d" && status != ok } | count_over_time() by (parent.span.a, event:name)`, index))
	}
	random := rand.New(rand.NewPCG(1, 0))
	ruleList, traces := parseRules(t, random, selected), generateSpans(random, 5, 50, 6)
	plan := neighborhood.Compile(ruleList)
	compareResults(t, computeResults(t, plan, neighborhood.Request{Inputs: buildInputs(t, random, plan, traces)}), computeReferenceResults(t, ruleList, traces))
}

func TestLargeTracesAreJoinedInParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	ruleList, traces := parseRules(t, random, expressions[:4]), generateSpans(random, 2, 40_000, 5000)
	plan := neighborhood.Compile(ruleList)
	inputs, expected := buildInputs(t, random, plan, traces), computeReferenceResults(t, ruleList, traces)
	for _, maxTraceBytes := range []int{0, 300 << 10} {
		compareResults(t, computeResults(t, plan, neighborhood.Request{Inputs: inputs, MaxTraceBytes: maxTraceBytes}), expected)
	}
}

// The values of the trace take 200 MB.
func TestMemoryOfLargeTraceIsBounded(t *testing.T) {
	const spanCount, maxHeapGrowthBytes = 100_000, 128 << 20
	plan := neighborhood.Compile(parseRules(t, rand.New(rand.NewPCG(1, 0)), []string{`{} | count_over_time() by (parent:name)`}))
	set := neighborhood.NewSpanSet(plan, windowSeconds)
	for index := range spanCount {
		otlptest.CheckNoError(t, set.AddSpan(&otlp.Span{
			Envelope: &otlp.Envelope{}, TraceID: otlp.TraceID{1}, Name: fmt.Append(nil, index, strings.Repeat("x", 2000)),
			SpanID: otlp.SpanID{1, byte(index), byte(index >> 8), byte(index >> 16)}, ParentSpanID: otlp.SpanID{1, byte(index >> 1), byte(index >> 9), byte(index >> 17)},
		}, 0, false))
	}
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	childCount, maxHeapBytes := 0, 0
	otlptest.CheckNoError(t, set.Join(func(span *otlp.Span, _ int64, _ bool) error {
		if childCount += len(span.Attributes); childCount%10_000 == 1 {
			maxHeapBytes = max(maxHeapBytes, measureHeap())
		}
		return nil
	}))
	if growthBytes := maxHeapBytes - measureHeap(); childCount != spanCount-1 || growthBytes > maxHeapGrowthBytes {
		t.Errorf("%d spans have a parent and the join takes %d bytes, expected %d and at most %d", childCount, growthBytes, spanCount-1, maxHeapGrowthBytes)
	}
}

func wrapChunk(chunk []byte) []byte {
	writer := sortedtable.NewWriter(sortedtable.Options{})
	writer.Add(make([]byte, len(otlp.TraceID{})), chunk)
	return writer.Finish()
}

func FuzzCorruptChunkIsAnError(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	plan := neighborhood.Compile(parseRules(f, random, expressions))
	rows := buildInputs(f, random, plan, generateSpans(random, 2, 20, 4))[0].Table.Scan(nil, nil)
	for rows.Next() {
		for length := range len(rows.Value()) {
			if new(neighborhood.TableMerger).AddTable(0, wrapChunk(rows.Value()[:length])) == nil {
				f.Fatalf("the first %d of %d bytes are a valid chunk", length, len(rows.Value()))
			}
		}
		f.Add(slices.Clone(rows.Value()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var merger neighborhood.TableMerger
		if merger.AddTable(0, wrapChunk(data)) != nil {
			return
		}
		if tables, err := merger.Finish(); err == nil && len(tables) != 1 {
			t.Error("a valid chunk gives no table")
		}
	})
}
