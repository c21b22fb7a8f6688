package fold

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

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
		inputs[index] = Input{RowIndex: uint32(index), IsStored: isKept, IsTraceKept: isKept}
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
	}{{"fleet", 50_000, 15, 33_333}, {"dense", 200_000, 3, 48 << 10}} {
		b.Run(shape.name, func(b *testing.B) {
			config := workload.NewDefaultConfig()
			config.Rate = shape.rate
			batch := generateWorkloadBatch(b, config, shape.spanCount, shape.collectorCount)
			for _, config.RuleCount = range []int{10_000, 1400} {
				b.Run(fmt.Sprintf("rules=%d", config.RuleCount), func(b *testing.B) { measureFlush(b, config, batch) })
			}
			config.HighCardinalityRule = true
			b.Run("high_cardinality", func(b *testing.B) { measureFlush(b, config, batch) })
		})
	}
}

func measureFlush(b *testing.B, config workload.Config, batch *spanbatch.Batch) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	aggregator := NewAggregator(fixedProgram{match.Compile(generateWorkloadRules(b, config))})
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
