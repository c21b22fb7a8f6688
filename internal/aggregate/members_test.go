package aggregate

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/match"
)

func TestExpandedRowsHaveSameFinalValues(t *testing.T) {
	for _, function := range allFunctions {
		ruleList := parseRules(t, function)
		program, table := match.Compile(ruleList), NewTable()
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 0))
			var runs [][]byte
			spans := generateSpans(random, 1)
			for index, span := range spans {
				table.Fold(program, 0, span.matches, span.options)
				if index == len(spans)-1 || random.IntN(50) == 0 {
					runs = append(runs, table.Flush(1)[0].Data)
				}
			}
			expected, err := WriteRun(FinalizeRows(MergeRows(scanRuns(t, runs...)), makeRuleFinder(ruleList)))
			requireNoError(t, err)

			expandRuns := func(runs [][]byte) sortedtable.Iterator {
				return ExpandRows(sortedtable.Merge(scanRuns(t, runs...)), ruleList[0])
			}
			stored, err := WriteRun(MergeRows([]sortedtable.Iterator{expandRuns(runs[:len(runs)/2])}))
			requireNoError(t, err)
			inputs := append(scanRuns(t, stored), expandRuns(runs[len(runs)/2:]))
			actual, err := WriteRun(FinalizeExpandedRows(MergeRows(inputs), ruleList[0]))
			requireNoError(t, err)
			requireEqual(t, function, actual, expected)
		}
	}
}

// BenchmarkLargeWindow measures each pass over a large window, for 16 flushes of 50,000 random trace IDs.
func BenchmarkLargeWindow(b *testing.B) {
	const runCount, idCount = 16, 50_000
	functions := map[string]string{"groups": "count_over_time()", "members": "count_distinct_over_time(span.v)"}
	for name, function := range functions {
		ruleList := parseRules(b, function)
		rule, program, table := ruleList[0], match.Compile(ruleList), NewTable()
		writeRun := func(rows sortedtable.Iterator) []byte {
			run, err := WriteRun(rows)
			requireNoError(b, err)
			return run
		}
		var runs, expanded [][]byte
		for index := range runCount {
			for range idCount {
				id := fmt.Appendf(nil, "%016x%016x", rand.Uint64(), rand.Uint64())
				input := match.Match{GroupKey: makeGroupKey(""), Text: id}
				if !HasMembers(rule) {
					input.GroupKey = makeGroupKey(string(input.Text))
				}
				table.Fold(program, 0, []match.Match{input}, FoldOptions{})
			}
			runs = append(runs, table.Flush(1)[0].Data)
			expanded = append(expanded, writeRun(ExpandRows(scanRuns(b, runs[index])[0], rule)))
		}
		for pass, readRows := range map[string]func() sortedtable.Iterator{
			"shared": func() sortedtable.Iterator { return MergeRows(scanRuns(b, runs...)) },
			"spill":  func() sortedtable.Iterator { return sortedtable.Merge(scanRuns(b, runs...)) },
			"level":  func() sortedtable.Iterator { return MergeRows(scanRuns(b, expanded...)) },
			"finalize": func() sortedtable.Iterator {
				return FinalizeExpandedRows(MergeRows(scanRuns(b, expanded...)), rule)
			},
		} {
			b.Run(name+"/"+pass, func(b *testing.B) {
				startTime := readCPUTime(b)
				for b.Loop() {
					writeRun(readRows())
				}
				b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*runCount*idCount), "cpu-ns/ID")
			})
		}
	}
}

func readCPUTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	requireNoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
