package fold

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const captureName = "otel-demo-2024-12.otlp.pb.zst"

// fixedProgram is active in every window.
type fixedProgram struct{ program *match.Program }

func (source fixedProgram) FindProgram(*state.View, int64) *match.Program { return source.program }

func generateWorkloadRules(tb testing.TB, config workload.Config) []*rules.Rule {
	tb.Helper()
	ruleList, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 60)
	otlptest.CheckNoError(tb, err)
	return slices.DeleteFunc(ruleList, func(rule *rules.Rule) bool { return rule.Keep })
}

func appendRequest(tb testing.TB, batch *spanbatch.Batch, request []byte) {
	tb.Helper()
	otlptest.CheckNoError(tb, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
}

// generateWorkloadBatch returns spans of one of collectorCount collectors.
func generateWorkloadBatch(tb testing.TB, config workload.Config, minSpanCount, collectorCount int) *spanbatch.Batch {
	tb.Helper()
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	otlptest.CheckNoError(tb, err)
	batch, block := spanbatch.NewBatch(), fleet.NewBlock()
	for blockIndex := 0; len(batch.Rows) < minSpanCount; blockIndex++ {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			if request.Host%collectorCount == 0 && len(batch.Rows) < minSpanCount {
				appendRequest(tb, batch, block.AppendRequest(nil, request.ID))
			}
		}
	}
	return batch
}

// listInputs selects all rows, and keeps a quarter of the traces.
func listInputs(batch *spanbatch.Batch) []Input {
	inputs := make([]Input, len(batch.Rows))
	for index, row := range batch.Rows {
		isKept := row.TraceID[15]%4 == 0
		inputs[index] = Input{RowIndex: uint32(index), IsTraceKept: isKept}
	}
	return inputs
}

func readThreadNanos(tb testing.TB) float64 {
	var now unix.Timespec
	otlptest.CheckNoError(tb, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return float64(now.Nano())
}

// BenchmarkFlush reports the CPU time of the fastest flush of one batch.
func BenchmarkFlush(b *testing.B) {
	for _, shape := range []struct {
		name                            string
		rate, collectorCount, spanCount int
	}{{"fleet", 50_000, 15, 33_333}, {"dense", 200_000, 3, 48 << 10}, {"capture", 50_000, 15, 33_333}} {
		b.Run(shape.name, func(b *testing.B) {
			config := workload.NewDefaultConfig()
			config.Rate = shape.rate
			if shape.name == "capture" {
				config.Capture = otlptest.FindSample(b, "../../..", captureName)
			}
			batch := generateWorkloadBatch(b, config, shape.spanCount, shape.collectorCount)
			for _, config.RuleCount = range []int{10_000, 1400} {
				b.Run(fmt.Sprintf("rules=%d", config.RuleCount), func(b *testing.B) { measureFlush(b, config, batch) })
			}
			if config.Capture == "" {
				config.HighCardinalityRule = true
				b.Run("high_cardinality", func(b *testing.B) { measureFlush(b, config, batch) })
			}
		})
	}
}

func measureFlush(b *testing.B, config workload.Config, batch *spanbatch.Batch) {
	measureRules(b, generateWorkloadRules(b, config), batch)
}

func measureRules(b *testing.B, ruleList []*rules.Rule, batch *spanbatch.Batch) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	aggregator := NewAggregator(fixedProgram{match.Compile(ruleList)})
	inputs, spanCount := listInputs(batch), float64(len(batch.Rows))
	addNanos, finishNanos, runBytes := math.Inf(1), math.Inf(1), 0
	for b.Loop() {
		aggregator.Begin(&state.View{})
		startNanos := readThreadNanos(b)
		_, err := aggregator.AddBatch(batch, inputs, true)
		otlptest.CheckNoError(b, err)
		addedNanos := readThreadNanos(b)
		output := aggregator.Finish(6)
		addNanos, finishNanos = min(addNanos, addedNanos-startNanos), min(finishNanos, readThreadNanos(b)-addedNanos)
		runBytes = 0
		for _, item := range slices.Concat(output.MergeItems...) {
			runBytes += len(item.Data)
		}
	}
	b.ReportMetric(addNanos/spanCount, "add-ns/span")
	b.ReportMetric(finishNanos/spanCount, "finish-ns/span")
	b.ReportMetric(float64(runBytes)/spanCount, "B/span")
}

// BenchmarkMerge merges the flushes of 15 collectors as a worker does, and seals a window of six such runs.
// It reports the CPU time of the fastest pass.
func BenchmarkMerge(b *testing.B) {
	const collectorCount, spansPerFlush, flushCount = 15, 33_333, 6
	config := workload.NewDefaultConfig()
	config.Rate = 50_000
	batch, ruleList := generateWorkloadBatch(b, config, collectorCount*spansPerFlush, 1), generateWorkloadRules(b, config)
	aggregator, rulesByVersion := NewAggregator(fixedProgram{match.Compile(ruleList)}), map[rules.Version]*rules.Rule{}
	for _, rule := range ruleList {
		rulesByVersion[rule.Version] = rule
	}
	var runs [][]byte
	for inputs := range slices.Chunk(listInputs(batch), spansPerFlush) {
		aggregator.Begin(&state.View{})
		_, err := aggregator.AddBatch(batch, inputs, true)
		otlptest.CheckNoError(b, err)
		runs = append(runs, aggregator.Finish(1).MergeItems[0][0].Data)
	}
	mergeRuns := func(runs [][]byte) sortedtable.Iterator {
		var inputs []sortedtable.Iterator
		for _, run := range runs {
			reader, err := sortedtable.OpenBytes(run)
			otlptest.CheckNoError(b, err)
			inputs = append(inputs, reader.Scan(nil, nil))
		}
		return aggregate.MergeRows(inputs)
	}
	findRule := func(version rules.Version) *rules.Rule { return rulesByVersion[version] }
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	mergeNanos, sealNanos, mergedBytes := math.Inf(1), math.Inf(1), 0
	for b.Loop() {
		startNanos := readThreadNanos(b)
		merged, err := aggregate.WriteRun(mergeRuns(runs))
		otlptest.CheckNoError(b, err)
		mergedNanos := readThreadNanos(b)
		_, err = aggregate.WriteRun(aggregate.FinalizeRows(mergeRuns(slices.Repeat([][]byte{merged}, flushCount)), findRule))
		otlptest.CheckNoError(b, err)
		mergeNanos, sealNanos = min(mergeNanos, mergedNanos-startNanos), min(sealNanos, readThreadNanos(b)-mergedNanos)
		mergedBytes = len(merged)
	}
	b.ReportMetric(mergeNanos/float64(len(batch.Rows)), "merge-ns/span")
	b.ReportMetric(sealNanos/float64(flushCount*len(batch.Rows)), "seal-ns/span")
	b.ReportMetric(float64(mergedBytes)/float64(len(batch.Rows)), "B/span")
}
