package reference

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// BenchmarkEvaluateHeadlineWorkload decodes generated requests and applies the 1,400 generated rules.
func BenchmarkEvaluateHeadlineWorkload(b *testing.B) {
	config := workload.NewDefaultConfig()
	var rules []*Rule
	for _, generated := range workload.GenerateRules(config) {
		rule, err := ParseRule(generated.Expression)
		if err != nil {
			b.Fatal(err)
		}
		rules = append(rules, rule)
	}
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	if err != nil {
		b.Fatal(err)
	}
	block := fleet.NewBlock()
	block.Plan(0)
	evaluator := NewEvaluator(rules)
	var requestCount, spanCount, matchCount int
	for b.Loop() {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(block.AppendRequest(nil, block.Requests[requestCount%len(block.Requests)].ID))
		if err != nil {
			b.Fatal(err)
		}
		requestCount++
		for span := range IterateSpans(traces) {
			spanCount++
			matchCount += len(evaluator.Evaluate(span))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(spanCount), "ns/span")
	b.ReportMetric(float64(matchCount)/float64(spanCount), "matches/span")
}
