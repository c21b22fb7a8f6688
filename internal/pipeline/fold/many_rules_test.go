package fold

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// generateGlobalRules returns 1,000 rules that match almost every span. formatInputs returns the argument and the
// by() list of one.
func generateGlobalRules(tb testing.TB, formatInputs func(index int) (argument, grouping string)) []*rules.Rule {
	functions := []string{
		"count_over_time(%.0s)", "sum_over_time(%s)", "rate(%.0s)", "avg_over_time(%s)", "histogram_over_time(%s)",
		"quantile_over_time(%s, 0.5, 0.99)",
	}
	var expressions []string
	for index := range 1000 {
		argument, grouping := formatInputs(index)
		function := fmt.Sprintf(functions[index%len(functions)], argument)
		expressions = append(expressions, fmt.Sprintf("{ duration >= %dns } | %s by (%s)", index, function, grouping))
	}
	return parseRules(tb, expressions...)
}

// BenchmarkManyMatches reports the CPU time of 200,000 spans, in the batches and outputs that reduce would make.
func BenchmarkManyMatches(b *testing.B) {
	const spanCount, maxBatchSpanCount, maxOutputBytes = 200_000, 48 << 10, 192 << 20
	labels := []string{"resource.service.name", "kind", "status", "resource.cloud.region", "span.http.request.method"}
	config := workload.NewDefaultConfig()
	config.Rate = 100_000
	batch := generateWorkloadBatch(b, config, spanCount, 1)
	for _, test := range []struct {
		name          string
		generateRules func() []*rules.Rule
	}{
		{"one_grouping", func() []*rules.Rule {
			return generateGlobalRules(b, func(int) (string, string) { return "duration", labels[0] })
		}},
		{"shared", func() []*rules.Rule {
			return generateGlobalRules(b, func(index int) (string, string) {
				return []string{"duration", "duration / 1e6", "duration * 2", "duration + 1"}[index/30%4], labels[index/6%5]
			})
		}},
		{"distinct_arguments", func() []*rules.Rule {
			return generateGlobalRules(b, func(index int) (string, string) {
				return fmt.Sprint("duration + ", index), labels[index/6%5]
			})
		}},
		{"distinct_groupings", func() []*rules.Rule {
			return generateGlobalRules(b, func(index int) (string, string) {
				return "duration", fmt.Sprintf("%s, duration > %dms as slow", labels[index/6%5], index)
			})
		}},
		{"rules=14000", func() []*rules.Rule {
			config.RuleCount, config.MatchesPerSpan = 14_000, 500
			return generateWorkloadRules(b, config)
		}},
		{"rules=1400", func() []*rules.Rule { return generateWorkloadRules(b, workload.NewDefaultConfig()) }},
	} {
		b.Run(test.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			aggregator := NewAggregator(fixedProgram{match.Compile(test.generateRules())})
			runBytes, outputCount, startNanos := 0, 0, readThreadNanos(b)
			for b.Loop() {
				for inputs := listInputs(batch); len(inputs) > 0; outputCount++ {
					for aggregator.Begin(&state.View{}); len(inputs) > 0 && aggregator.Size() < maxOutputBytes; {
						rowCount := min(len(inputs), maxBatchSpanCount, aggregator.EstimateMaxRowCount())
						_, err := aggregator.AddBatch(batch, inputs[:rowCount], true)
						otlptest.CheckNoError(b, err)
						inputs = inputs[rowCount:]
					}
					for _, item := range slices.Concat(aggregator.Finish(6).MergeItems...) {
						runBytes += len(item.Data)
					}
				}
			}
			totalCount := float64(b.N * len(batch.Rows))
			b.ReportMetric((readThreadNanos(b)-startNanos)/totalCount, "ns/span")
			b.ReportMetric(float64(runBytes)/totalCount, "B/span")
			b.ReportMetric(totalCount/float64(outputCount), "spans/output")
			b.ReportMetric(float64(aggregator.EstimateRowNanos()-evaluatedRowNanos)/matchNanos, "matches/span")
		})
	}
}
