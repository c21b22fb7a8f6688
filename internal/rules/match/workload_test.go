package match

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func generateWorkloadRules(tb testing.TB, ruleCount int) []*rules.Rule {
	tb.Helper()
	if ruleCount == 0 {
		return nil
	}
	config := workload.NewDefaultConfig()
	config.RuleCount = ruleCount
	ruleList, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 60)
	requireNoError(tb, err)
	return ruleList
}

func generateWorkloadRequests(tb testing.TB, minSpanCount int) [][]byte {
	tb.Helper()
	fleet, err := workload.NewFleet(workload.NewDefaultConfig(), time.Unix(1_800_000_000, 0))
	requireNoError(tb, err)
	var requests [][]byte
	block := fleet.NewBlock()
	for blockIndex, spanCount := 0, 0; spanCount < minSpanCount; blockIndex++ {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			requests = append(requests, block.AppendRequest(nil, request.ID))
			spanCount += request.SpanCount
		}
	}
	return requests
}

// workloadRunner scans requests and evaluates each span while its bytes are in the CPU cache, as the pipeline does.
type workloadRunner struct {
	evaluator             *Evaluator
	scanner               otlp.Scanner
	spanCount, matchCount int
}

func (r *workloadRunner) evaluateRequests(tb testing.TB, requests [][]byte) {
	tb.Helper()
	for _, request := range requests {
		err := r.scanner.Scan(request, func(span *otlp.Span) error {
			r.spanCount++
			r.matchCount += len(r.evaluator.Evaluate(span))
			return nil
		})
		if err != nil {
			tb.Fatal(err)
		}
	}
}

func TestWorkloadMatchesReference(t *testing.T) {
	var expressions []string
	for _, rule := range generateWorkloadRules(t, 1400) {
		expressions = append(expressions, rule.Expression)
	}
	const spanCount = 2000
	// Concatenated protobuf messages are one message with all their ResourceSpans.
	compareWithReference(t, expressions, scanSpans(t, slices.Concat(generateWorkloadRequests(t, spanCount)...))[:spanCount])
}

func TestWorkloadWithComputedLabelsMatchesReference(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.RuleCount, config.ComputedLabelShare = 200, 1
	var expressions []string
	for _, rule := range workload.GenerateRules(config) {
		expressions = append(expressions, rule.Expression)
	}
	if actual := strings.Count(strings.Join(expressions, "\n"), " as operation"); actual < 30 {
		t.Fatalf("%d rules have the label operation, expected at least 30", actual)
	}
	compareWithReference(t, expressions, scanSpans(t, slices.Concat(generateWorkloadRequests(t, 2000)...))[:2000])
}

func TestEvaluateDoesNotAllocate(t *testing.T) {
	requests := generateWorkloadRequests(t, 5000)
	runner := workloadRunner{evaluator: NewEvaluator(Compile(generateWorkloadRules(t, 1400)))}
	if actual := testing.AllocsPerRun(3, func() { runner.evaluateRequests(t, requests) }); actual > 500 {
		t.Errorf("%v allocations for at least 5000 spans, expected at most 500", actual)
	}
}

// BenchmarkScanAndEvaluate includes scanning; rules=0 measures that share.
func BenchmarkScanAndEvaluate(b *testing.B) {
	requests := generateWorkloadRequests(b, 50_000)
	measureRules := func(name string, ruleList []*rules.Rule) {
		b.Run(name, func(b *testing.B) {
			runner := workloadRunner{evaluator: NewEvaluator(Compile(ruleList))}
			for b.Loop() {
				runner.evaluateRequests(b, requests)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(runner.spanCount), "ns/span")
			b.ReportMetric(float64(runner.matchCount)/float64(runner.spanCount), "matches/span")
		})
	}
	for _, ruleCount := range []int{0, 10, 1400, 10_000} {
		measureRules(fmt.Sprintf("rules=%d", ruleCount), generateWorkloadRules(b, ruleCount))
	}
	measureRules("rules=keep", slices.DeleteFunc(generateWorkloadRules(b, 1400), func(rule *rules.Rule) bool { return !rule.Keep }))
}

func measureHeapKiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle frees the contents of sync.Pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1024
}

// BenchmarkLoad reports the time and the retained memory of the two steps that load a rule set on a node.
func BenchmarkLoad(b *testing.B) {
	for _, ruleCount := range []int{1400, 10_000} {
		ruleList := generateWorkloadRules(b, ruleCount)
		encoded := rules.EncodeSet(ruleList)
		measureStep := func(name string, run func() any) {
			b.Run(fmt.Sprintf("%s/rules=%d", name, ruleCount), func(b *testing.B) {
				var result any
				initialKiB := measureHeapKiB()
				for b.Loop() {
					result = run()
				}
				b.ReportMetric(measureHeapKiB()-initialKiB, "retained-KiB")
				b.ReportMetric(float64(len(encoded))/1024, "encoded-KiB")
				runtime.KeepAlive(result)
			})
		}
		measureStep("decode", func() any {
			decoded, err := rules.DecodeSet(encoded)
			requireNoError(b, err)
			return decoded
		})
		measureStep("compile", func() any { return NewEvaluator(Compile(ruleList)) })
	}
}
