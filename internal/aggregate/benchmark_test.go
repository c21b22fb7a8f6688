package aggregate

import (
	"bytes"
	"fmt"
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
