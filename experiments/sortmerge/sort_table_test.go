//go:build sortmerge

package aggregate

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

type aggregationTable interface {
	Fold(*match.Program, int64, []match.Match, FoldOptions) *rules.Rule
	Flush(partitionCount int) []Run
	Size() int
}

type recordedSpan struct {
	windowStart int64
	matches     []match.Match
	options     FoldOptions
}

func recordWorkload(tb testing.TB, spanCount int, hasHighCardinalityRule bool) (*match.Program, []recordedSpan) {
	config := workload.NewDefaultConfig()
	config.HighCardinalityRule = hasHighCardinalityRule
	program, requests := fixture.CompileRecordingRules(tb, config), fixture.GenerateRequests(tb, config, spanCount)
	evaluator, errorTraces := match.NewEvaluator(program), fixture.FindErrorTraces(tb, requests)
	var spans []recordedSpan
	fixture.VisitSpans(tb, requests, func(span *otlp.Span) {
		recorded := recordedSpan{windowStart: int64(span.EndUnixNanos/60e9) * 60, matches: slices.Clone(evaluator.Evaluate(span))}
		for index, input := range recorded.matches {
			recorded.matches[index].GroupKey, recorded.matches[index].Text = bytes.Clone(input.GroupKey), bytes.Clone(input.Text)
		}
		if errorTraces[span.TraceID] {
			recorded.options = FoldOptions{Exemplar: new(span.TraceID), ExemplarIsError: span.StatusCode == otlp.StatusCodeError}
		}
		spans = append(spans, recorded)
	})
	return program, spans[:spanCount]
}

// aggregateSpans flushes table whenever it reaches spillBytes, and merges the runs at the end.
func aggregateSpans(tb testing.TB, table aggregationTable, spillBytes int, program *match.Program, spans []recordedSpan) (merged []Run, peakBytes int) {
	const partitionCount = 6
	var runs []Run
	for batch := range slices.Chunk(spans, 50) {
		for _, span := range batch {
			table.Fold(program, span.windowStart, span.matches, span.options)
		}
		if peakBytes = max(peakBytes, table.Size()); table.Size() >= spillBytes {
			runs = append(runs, table.Flush(partitionCount)...)
		}
	}
	runs = append(runs, table.Flush(partitionCount)...)
	slices.SortFunc(runs, compareRuns)
	for len(runs) > 0 {
		run, inputs := runs[0], [][]byte(nil)
		for ; len(runs) > 0 && compareRuns(run, runs[0]) == 0; runs = runs[1:] {
			inputs = append(inputs, runs[0].Data)
		}
		if len(inputs) > 1 {
			var err error
			run.Data, err = WriteRun(MergeRows(scanRuns(tb, inputs...)))
			fixture.RequireNoError(tb, err)
		}
		merged = append(merged, run)
	}
	return merged, peakBytes
}

func TestSortMergeEqualsHash(t *testing.T) {
	program, spans := recordWorkload(t, 4000, true)
	for index := range spans {
		spans[index].windowStart += int64(index%3) * 60
	}
	expected, _ := aggregateSpans(t, NewTable(), math.MaxInt, program, spans)
	table := NewSortTable()
	for _, spillBytes := range []int{math.MaxInt, 128 << 10} {
		if actual, _ := aggregateSpans(t, table, spillBytes, program, spans); len(actual) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("spillBytes=%d: the %d runs differ from the %d runs of Table", spillBytes, len(actual), len(expected))
		}
	}
}

func compareTables(b *testing.B, name string, program *match.Program, spans []recordedSpan) {
	measureTable := func(design string, table aggregationTable, spillBytes int) (peakBytes int) {
		b.Run(name+"/"+design, func(b *testing.B) {
			_, peakBytes = aggregateSpans(b, table, spillBytes, program, spans)
			for b.Loop() {
				aggregateSpans(b, table, spillBytes, program, spans)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(spans)), "ns/span")
			b.ReportMetric(float64(peakBytes)/(1<<20), "table-MiB")
		})
		return peakBytes
	}
	const spillBytes = 4 << 20
	measureTable("hash", NewTable(), math.MaxInt)
	if measureTable("sort", NewSortTable(), math.MaxInt) > spillBytes {
		measureTable("merge", NewSortTable(), spillBytes)
	}
}

func BenchmarkSortMerge(b *testing.B) {
	for _, spanCount := range []int{3_333, 33_333, 333_333} {
		program, spans := recordWorkload(b, spanCount, false)
		compareTables(b, fmt.Sprint(spanCount), program, spans)
	}
	program, spans := recordWorkload(b, 333_333, true)
	compareTables(b, "customer", program, spans)
	program = match.Compile(parseRules(b, "count_over_time()"))
	for _, testCase := range []struct {
		name                  string
		spanCount, groupCount int
	}{{"groups100k", 1_000_000, 100_000}, {"unique33k", 33_333, 1 << 30}, {"unique1M", 1_000_000, 1 << 30}} {
		spans, random := make([]recordedSpan, testCase.spanCount), rand.New(rand.NewPCG(1, 0))
		for index := range spans {
			spans[index].matches = []match.Match{{GroupKey: makeGroupKey(fmt.Sprint("user-", random.IntN(testCase.groupCount)))}}
		}
		compareTables(b, testCase.name, program, spans)
	}
}
