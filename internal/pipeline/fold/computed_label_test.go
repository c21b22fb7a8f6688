package fold

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// foldResults returns the text of each result of ruleList for batch, by rule name and group.
func foldResults(t *testing.T, ruleList []*rules.Rule, batch *spanbatch.Batch) map[string]string {
	t.Helper()
	aggregator := NewAggregator(fixedProgram{match.Compile(ruleList)})
	var runs []sortedtable.Iterator
	for inputs := range slices.Chunk(listInputs(batch), len(batch.Rows)/5+1) {
		aggregator.Begin(&state.View{})
		_, err := aggregator.AddBatch(batch, inputs, false)
		otlptest.CheckNoError(t, err)
		reader, err := sortedtable.OpenBytes(aggregator.Finish(1).MergeItems[0][0].Data)
		otlptest.CheckNoError(t, err)
		runs = append(runs, reader.Scan(nil, nil))
	}
	findRule := func(version rules.Version) *rules.Rule {
		return ruleList[slices.IndexFunc(ruleList, func(rule *rules.Rule) bool { return rule.Version == version })]
	}
	texts, rows := map[string]string{}, aggregate.FinalizeRows(aggregate.MergeRows(runs), findRule)
	for rows.Next() {
		version, groupKey := aggregate.SplitKey(rows.Key())
		result, err := aggregate.FormatResult(findRule(version), groupKey, rows.Value())
		otlptest.CheckNoError(t, err)
		texts[result.Rule+" "+reference.FormatGroup(result.Group)] = fmt.Sprint(
			[]any{result.Count, result.Value, result.Quantiles, result.Buckets, result.NativeBuckets, result.Sum})
	}
	otlptest.CheckNoError(t, rows.Err())
	return texts
}

// computeReferenceResults is foldResults by the reference evaluator.
func computeReferenceResults(t *testing.T, ruleList []*rules.Rule, requests [][]byte) map[string]string {
	t.Helper()
	texts := map[string]string{}
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(slices.Concat(requests...))
	otlptest.CheckNoError(t, err)
	for _, rule := range ruleList {
		parsed, err := reference.ParseRule(rule.Expression)
		otlptest.CheckNoError(t, err)
		evaluator, samplesByGroup := reference.NewEvaluator([]*reference.Rule{parsed}), map[string][]reference.Sample{}
		for span := range reference.IterateSpans(traces) {
			for _, found := range evaluator.Evaluate(span) {
				samplesByGroup[found.Group] = append(samplesByGroup[found.Group], found.Sample)
			}
		}
		for group, samples := range samplesByGroup {
			result := parsed.Aggregate(samples, rule.IntervalSeconds)
			texts[rule.Name+" "+group] = fmt.Sprint(
				[]any{result.Count, result.Value, result.Quantiles, result.Buckets, result.NativeBuckets, result.Sum})
		}
	}
	return texts
}

func TestComputedLabelsOfSamplesMatchReference(t *testing.T) {
	files, err := rules.ReadFiles("../../../examples")
	otlptest.CheckNoError(t, err)
	ruleList, err := rules.Parse(files, 60)
	otlptest.CheckNoError(t, err)
	ruleList = append(slices.DeleteFunc(ruleList, func(rule *rules.Rule) bool { return rule.Keep }), parseRules(t,
		`{ kind = server } | histogram_over_time(duration) by (coalesce(span.http.response.status_code, span.http.status_code) as code,
		   replace(replace(coalesce(span.url.path, span.http.target), "[?].*", ""), "/[0-9A-Z]{10}", "/{id}") as route)`,
		`{ coalesce(span.http.status_code, span.rpc.grpc.status_code) > 0 } | count_distinct_over_time(replace(lower(span.http.url), "[0-9]+", "0"))
		   by (duration > 10ms as is_slow, event:name = "exception" as has_exception)`,
	)...)
	for _, name := range []string{captureName, "otel-demo-2024-11.otlp.jsonl", "hotrod-concurrent.otlp.json"} {
		batch, requests := spanbatch.NewBatch(), [][]byte{}
		otlptest.CheckNoError(t, otlpfile.ReadFile(otlptest.FindSample(t, "../../..", name), func(request []byte) error {
			appendRequest(t, batch, request)
			requests = append(requests, slices.Clone(request))
			return nil
		}))
		actual, expected := foldResults(t, ruleList, batch), computeReferenceResults(t, ruleList, requests)
		t.Logf("%s: span_count=%d row_count=%d", name, len(batch.Rows), len(expected))
		for key := range expected {
			if actual[key] != expected[key] || len(actual) != len(expected) {
				t.Fatalf("%s: %s is %s, one of %d rows; expected %s, one of %d", name, key, actual[key], len(actual), expected[key], len(expected))
			}
		}
	}
}

func TestResidualsOfComputedLabels(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.RuleCount, config.ComputedLabelShare = 200, 1
	ruleList := generateWorkloadRules(t, config)
	for _, rule := range ruleList[:50] { // Many inputs have the same label, and must be charged as one group.
		rule.MaxGroups = 12
	}
	if overflowCount := compareWithSpans(t, ruleList, generateWorkloadBatch(t, config, 5000, 1)); overflowCount == 0 {
		t.Error("no span exceeds a budget, expected some")
	}
}

// BenchmarkComputedLabels reports the CPU time of the fastest flush, per span and rule. Every rule matches all spans.
func BenchmarkComputedLabels(b *testing.B) {
	config := workload.NewDefaultConfig()
	config.Rate = 50_000
	batch := generateWorkloadBatch(b, config, 33_333, 15)
	measure := func(name string, ruleCount int, expression string) {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			aggregator := NewAggregator(fixedProgram{match.Compile(parseRules(b, slices.Repeat([]string{expression}, ruleCount)...))})
			inputs, nanos := listInputs(batch), math.Inf(1)
			for b.Loop() {
				aggregator.Begin(&state.View{})
				startNanos := readThreadNanos(b)
				_, err := aggregator.AddBatch(batch, inputs, true)
				otlptest.CheckNoError(b, err)
				aggregator.Finish(6)
				nanos = min(nanos, readThreadNanos(b)-startNanos)
			}
			b.ReportMetric(nanos/float64(len(inputs)*ruleCount), "ns/span")
		})
	}
	for _, input := range [][2]string{{"low", "span.customer.tier"}, {"high", "span.customer.id"}, {"unique", "span:id"}} {
		for _, item := range [][2]string{
			{"plain", "%s"}, {"as", "%s as label"}, {"coalesce", `coalesce(span.absent, %s, "none") as label`},
			{"concat", `concat("a", %s) as label`}, {"upper", "upper(%s) as label"},
			{"replace", `replace(%s, "[0-9]+", "{id}") as label`}, {"condition", `%s =~ ".*1" as label`},
		} {
			measure(input[0]+"/"+item[0], 1, "{} | count_over_time() by ("+fmt.Sprintf(item[1], input[1])+")")
		}
		measure(input[0]+"/replace_in_10_rules", 10, `{} | count_over_time() by (replace(`+input[1]+`, "[0-9]+", "{id}") as label)`)
	}
	const plainLabels, bounds = " by (resource.service.name, name, kind, status)", "2ms, 4ms, 6ms, 8ms, 10ms, 50ms, 100ms, 1s, 15s"
	const computedLabels = ` by (resource.service.name, name, concat("K", upper(kind)) as k, concat("S", upper(status)) as s)`
	measure("duration/condition", 1, "{} | count_over_time() by (duration > 100ms as label)")
	measure("duration/arithmetic", 1, "{} | count_over_time() by (duration / 100ms as label)")
	measure("spanmetrics/plain_count", 1, "{} | count_over_time()"+plainLabels)
	measure("spanmetrics/count", 1, "{} | count_over_time()"+computedLabels)
	measure("spanmetrics/plain_histogram", 1, "{} | histogram_over_time(duration, "+bounds+")"+plainLabels)
	measure("spanmetrics/histogram", 1, "{} | histogram_over_time(duration / 1e6, 2, 4, 6, 8, 10, 50, 100, 1000, 15000)"+computedLabels)
}
