package aggregate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// generateWorkload returns the default recording rules, and requests of the default fleet with at least spanCount spans.
func generateWorkload(b *testing.B, spanCount int) (*match.Program, [][]byte) {
	b.Helper()
	config := workload.NewDefaultConfig()
	ruleList, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 60)
	requireNoError(b, err)
	program := match.Compile(slices.DeleteFunc(ruleList, func(rule *rules.Rule) bool { return rule.Keep }))
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	requireNoError(b, err)
	var requests [][]byte
	block := fleet.NewBlock()
	for blockIndex := 0; spanCount > 0; blockIndex++ {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			requests = append(requests, block.AppendRequest(nil, request.ID))
			spanCount -= request.SpanCount
		}
	}
	return program, requests
}

// generateWorkloadMatches returns the matches of each span of generateWorkload.
func generateWorkloadMatches(b *testing.B, spanCount int) (*match.Program, [][]match.Match) {
	b.Helper()
	program, requests := generateWorkload(b, spanCount)
	var spans [][]match.Match
	var scanner otlp.Scanner
	evaluator := match.NewEvaluator(program)
	copyMatches := func(span *otlp.Span) error {
		matches := slices.Clone(evaluator.Evaluate(span))
		for index, input := range matches {
			matches[index].GroupKey, matches[index].Text = bytes.Clone(input.GroupKey), bytes.Clone(input.Text)
		}
		spans = append(spans, matches)
		return nil
	}
	for _, request := range requests {
		requireNoError(b, scanner.Scan(request, copyMatches))
	}
	return program, spans[:spanCount]
}

func countRows(b *testing.B, rows sortedtable.Iterator) (rowCount int) {
	b.Helper()
	for rows.Next() {
		rowCount++
	}
	requireNoError(b, rows.Err())
	return rowCount
}

func measureFoldAndFlush(b *testing.B, program *match.Program, spans [][]match.Match) {
	b.Helper()
	b.ReportAllocs()
	var foldTime time.Duration
	var runs []Run
	table, matchCount, rowCount, byteCount := NewTable(), 0, 0, 0
	for b.Loop() {
		start := b.Elapsed()
		for _, matches := range spans {
			table.Fold(program, 0, matches, enforceBudgets)
			matchCount += len(matches)
		}
		foldTime += b.Elapsed() - start
		runs = table.Flush(16)
	}
	for _, run := range runs {
		rowCount, byteCount = rowCount+countRows(b, scanRuns(b, run.Data)[0]), byteCount+len(run.Data)
	}
	b.ReportMetric(float64(foldTime)/float64(matchCount), "fold-ns/match")
	b.ReportMetric(float64(b.Elapsed()-foldTime)/float64(matchCount), "flush-ns/match")
	b.ReportMetric(float64(matchCount)/float64(b.N*len(spans)), "matches/span")
	b.ReportMetric(float64(rowCount)/float64(len(spans)), "rows/span")
	b.ReportMetric(float64(byteCount)/float64(len(spans)), "run-bytes/span")
}

func BenchmarkFoldWorkload(b *testing.B) {
	program, spans := generateWorkloadMatches(b, 333_333)
	for _, spanCount := range []int{3_333, 33_333, 333_333} {
		b.Run(fmt.Sprintf("spans=%d", spanCount), func(b *testing.B) { measureFoldAndFlush(b, program, spans[:spanCount]) })
	}
}

// BenchmarkReduceWorkload scans, evaluates, folds and flushes, so these steps share the CPU cache as in
// a collector. A quarter of the traces are exemplar candidates.
func BenchmarkReduceWorkload(b *testing.B) {
	for _, spanCount := range []int{33_333, 1_000_000} {
		b.Run(fmt.Sprintf("spans=%d", spanCount), func(b *testing.B) {
			b.ReportAllocs()
			program, requests := generateWorkload(b, spanCount)
			evaluator, table, foldedCount := match.NewEvaluator(program), NewTable(), 0
			foldSpan := func(span *otlp.Span) error {
				options := enforceBudgets
				if span.TraceID[15]%4 == 0 {
					options.Exemplar, options.ExemplarIsError = &span.TraceID, span.StatusCode == otlp.StatusCodeError
				}
				table.Fold(program, 0, evaluator.Evaluate(span), options)
				foldedCount++
				return nil
			}
			var scanner otlp.Scanner
			var buffer []byte // Holds the request in the CPU cache, as decompression does.
			for b.Loop() {
				for _, request := range requests {
					buffer = append(buffer[:0], request...)
					if err := scanner.Scan(buffer, foldSpan); err != nil {
						b.Fatal(err)
					}
				}
				table.Flush(16)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(foldedCount), "ns/span")
		})
	}
}

func BenchmarkFoldOneRule(b *testing.B) {
	for _, testCase := range []struct {
		name, function string
		groupCount     int
	}{
		{"count", "count_over_time()", 100},
		{"float_sum", "sum_over_time(span.v)", 100},
		{"quantile", "quantile_over_time(duration, 0.5)", 100},
		{"native_histogram", "histogram_over_time(duration)", 100},
		{"unique_groups", "count_over_time()", 1 << 30},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			program, random := match.Compile(parseRules(b, testCase.function)), rand.New(rand.NewPCG(1, 0))
			spans := make([][]match.Match, 1_000_000)
			for index := range spans {
				number := generateDuration(random)
				if !program.Rules()[0].Query.IsDuration() {
					number = makeFloat(number.ToFloat() / 1e9)
				}
				spans[index] = []match.Match{{GroupKey: makeGroupKey(fmt.Sprint("user-", random.IntN(testCase.groupCount))), Number: number}}
			}
			measureFoldAndFlush(b, program, spans)
		})
	}
}

func measureMergeAndFinalize(b *testing.B, program *match.Program, runs [][]byte, itemCount int, unit string) {
	b.Helper()
	b.ReportAllocs()
	findRule := makeRuleFinder(program.Rules())
	for b.Loop() {
		countRows(b, FinalizeRows(MergeRows(scanRuns(b, runs...)), findRule))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*itemCount), unit)
}

func BenchmarkMergeWorkload(b *testing.B) {
	program, spans := generateWorkloadMatches(b, 240_000)
	for _, inputCount := range []int{8, 600} {
		b.Run(fmt.Sprintf("inputs=%d", inputCount), func(b *testing.B) {
			runs, table := make([][]byte, 0, inputCount), NewTable()
			for chunk := range slices.Chunk(spans, len(spans)/inputCount) {
				for _, matches := range chunk {
					table.Fold(program, 0, matches, enforceBudgets)
				}
				runs = append(runs, table.Flush(1)[0].Data)
			}
			measureMergeAndFinalize(b, program, runs, countRows(b, sortedtable.Merge(scanRuns(b, runs...))), "ns/input-row")
		})
	}
}

func BenchmarkMergeLargeQuantileRow(b *testing.B) {
	program := match.Compile(parseRules(b, "quantile_over_time(duration, 0.5, 0.99)"))
	for _, inputCount := range []int{2, 8, 600} {
		b.Run(fmt.Sprintf("inputs=%d", inputCount), func(b *testing.B) {
			runs, values := generateQuantileRuns(program, inputCount, 3_000_000/inputCount)
			measureMergeAndFinalize(b, program, runs, len(values), "ns/value")
		})
	}
}
