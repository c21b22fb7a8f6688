package join

import (
	"os"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const benchmarkWindow = 1_800_000_000

func compileBenchmarkRules(b *testing.B) *neighborhood.Plan {
	var files []api.RuleFile
	for _, path := range []string{"../../../examples/tempo.yaml", "../../testkit/benchmark/testdata/join_rules.yaml"} {
		content, err := os.ReadFile(path)
		otlptest.CheckNoError(b, err)
		files = append(files, api.RuleFile{Name: path, Content: string(content)})
	}
	ruleList, err := rules.Parse(files, 60)
	otlptest.CheckNoError(b, err)
	_, joins := rules.SeparateJoins(ruleList)
	return neighborhood.Compile(joins)
}

// generateFlushes returns about 33,000 spans for each of 15 collectors.
func generateFlushes(b *testing.B) (batches []*spanbatch.Batch, spanCount int) {
	config := workload.NewDefaultConfig()
	config.Rate = 50_000
	fleet, err := workload.NewFleet(config, time.Unix(benchmarkWindow, 0))
	otlptest.CheckNoError(b, err)
	for range 15 {
		batches = append(batches, spanbatch.NewBatch())
	}
	for block, index := fleet.NewBlock(), 0; spanCount < 500_000; index++ {
		block.Plan(index)
		for _, request := range block.Requests {
			otlptest.CheckNoError(b, new(otlp.Scanner).Validate(block.AppendRequest(nil, request.ID), func(span *otlp.Span) error {
				batches[request.Host%len(batches)].AppendSpan(span)
				spanCount++
				return nil
			}))
		}
	}
	return batches, spanCount
}

// BenchmarkSteps measures a service graph and 50 other rules. A window is joined twice.
func BenchmarkSteps(b *testing.B) {
	plan, settings := compileBenchmarkRules(b), state.Settings{Window: time.Minute, PartitionCount: 24}
	batches, spanCount := generateFlushes(b)
	runStep := func(name string, run func(*testing.B) (byteCount int)) {
		run(b)
		b.Run(name, func(b *testing.B) {
			var byteCount int
			for b.Loop() {
				byteCount = run(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*spanCount), "ns/span")
			b.ReportMetric(float64(byteCount)/float64(spanCount), "B/span")
		})
	}
	var builder neighborhood.Builder
	var items, combined []task.Item
	runStep("project", func(b *testing.B) (byteCount int) {
		items = nil
		for _, batch := range batches {
			rows := make([]neighborhood.Row, len(batch.Rows))
			for index := range rows {
				rows[index] = neighborhood.Row{Index: uint32(index), IsTraceKept: batch.Rows[index].TraceID[15]%4 == 0}
			}
			otlptest.CheckNoError(b, builder.AddRows(plan, batch, benchmarkWindow, rows))
			for _, table := range builder.Finish(settings.PartitionCount) {
				items, byteCount = append(items, task.Item{Time: -table.Window, Data: table.Data}), byteCount+len(table.Data)
			}
		}
		return byteCount
	})
	runStep("combine", func(b *testing.B) int {
		var err error
		_, combined, err = merge.CombineTuples(items)
		otlptest.CheckNoError(b, err)
		return len(combined[0].Data)
	})
	runStep("join", func(b *testing.B) int {
		writers := newWindowWriters(nil, plan, settings, 0, []int64{benchmarkWindow})
		request := writers.buildRequest()
		table, err := sortedtable.OpenBytes(combined[0].Data)
		otlptest.CheckNoError(b, err)
		request.Inputs = []neighborhood.Input{{Window: benchmarkWindow, Table: table}}
		otlptest.CheckNoError(b, plan.Join(request))
		otlptest.CheckNoError(b, writers.foldBatch(writers.writers[0]))
		writers.flushResiduals(writers.writers[0])
		return len(writers.writers[0].data)
	})
}
