package aggregate

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
)

var enforceBudgets = FoldOptions{EnforceBudgets: true}

// makeMatches returns one match for each rule of program.
func makeMatches(program *match.Program, label string, value int64) []match.Match {
	matches := make([]match.Match, len(program.Rules()))
	for index := range matches {
		matches[index] = match.Match{RuleIndex: index, GroupKey: makeGroupKey(label), Number: makeInteger(value), Text: strconv.AppendInt(nil, value, 10)}
	}
	return matches
}

func TestGroupBudgetRejectsWholeSpan(t *testing.T) {
	ruleList := parseRules(t, allFunctions...)
	limited := ruleList[len(ruleList)-1]
	limited.MaxGroups = 2
	program, otherProgram := match.Compile(ruleList), match.Compile(ruleList[3:])
	table, expectedTable := NewTable(), NewTable()
	for _, label := range []string{"a", "b", "a"} {
		requireEqual(t, "exceeded rule", table.Fold(program, 0, makeMatches(program, label, 1), enforceBudgets), nil)
		expectedTable.Fold(program, 0, makeMatches(program, label, 1), FoldOptions{})
	}
	options := FoldOptions{EnforceBudgets: true, Exemplar: &otlp.TraceID{1}}
	requireEqual(t, "rule exceeded by a group", table.Fold(program, 0, makeMatches(program, "c", 2), options), limited)
	requireEqual(t, "rule exceeded by a window", table.Fold(program, 60, makeMatches(program, "a", 2), options), limited)
	requireEqual(t, "rule exceeded in another program", table.Fold(otherProgram, 0, makeMatches(otherProgram, "c", 2), options), limited)
	requireEqual(t, "size", table.Size(), expectedTable.Size())
	requireEqual(t, "runs", table.Flush(4), expectedTable.Flush(4))

	requireEqual(t, "exceeded rule after a flush", table.Fold(program, 0, makeMatches(program, "c", 2), options), nil)
	for _, label := range []string{"d", "e"} {
		requireEqual(t, "exceeded rule without enforcement", table.Fold(program, 0, makeMatches(program, label, 1), FoldOptions{}), nil)
	}
}

func TestByteBudget(t *testing.T) {
	values := []int64{1, 1, 2, 3, 1, 2}
	const groupBytes = groupChargeBytes + 2
	for _, testCase := range []struct {
		function string
		maxBytes int64
		expected []int64
	}{
		{"sum_over_time(span.v)", groupBytes - 1, nil},
		{"sum_over_time(span.v)", groupBytes, values},
		{"quantile_over_time(span.v, 0.5)", groupBytes + 3*quantileValueChargeBytes, []int64{1, 1, 2}},
		{"count_distinct_over_time(span.v)", groupBytes + 2*(memberChargeBytes+1), []int64{1, 1, 2, 1, 2}},
		{"histogram_over_time(span.v)", groupBytes + memberChargeBytes + 4, []int64{1, 1, 1}},
	} {
		ruleList := parseRules(t, testCase.function)
		ruleList[0].MaxBytes = testCase.maxBytes
		program, table := match.Compile(ruleList), NewTable()
		var actual []int64
		for _, value := range values {
			if table.Fold(program, 0, makeMatches(program, "a", value), enforceBudgets) == nil {
				actual = append(actual, value)
			}
		}
		requireEqual(t, "values accepted by "+testCase.function, actual, testCase.expected)
		requireEqual(t, "run count", len(table.Flush(1)), min(1, len(testCase.expected)))
	}
}

func TestKeysAroundInlineLengthStayDistinct(t *testing.T) {
	const parentCount, repeatCount, keyCount = 2, 3, 2 * maxInlineKeyBytes
	var set keySet
	var batch keyBatch
	set.reset(0)
	for range repeatCount {
		for index := range parentCount * keyCount {
			batch.addKey(uint32(index%parentCount), make([]byte, index/parentCount), 1) // Zero bytes equal the padding.
		}
		set.countKeys(&batch)
		batch.reset()
	}
	requireEqual(t, "entry count", len(set.entries), parentCount*keyCount)
	for index := range set.entries {
		key := make([]byte, index/parentCount)
		requireEqual(t, "entry index", set.findEntry(uint32(index%parentCount), key), uint32(index))
		requireEqual(t, "key", set.getKey(&set.entries[index]), key)
		requireEqual(t, "count", set.entries[index].count, repeatCount)
	}
}

func TestFlushSeparatesWindowsAndPartitions(t *testing.T) {
	const partitionCount, groupCount = 3, 200
	ruleList := parseRules(t, "count_over_time()", "rate()")
	ruleList[1].IntervalSeconds = 180
	programs, table := []*match.Program{match.Compile(ruleList), match.Compile(ruleList[1:])}, NewTable()
	for group := range groupCount {
		for _, windowStart := range []int64{60, -60, 120} {
			for _, program := range programs {
				table.Fold(program, windowStart, makeMatches(program, strconv.Itoa(group), 0), enforceBudgets)
			}
		}
	}
	var order [][2]int64
	rowCounts := map[string]int{}
	for _, run := range table.Flush(partitionCount) {
		order = append(order, [2]int64{int64(run.Partition), run.WindowEnd})
		for rows := scanRuns(t, run.Data)[0]; rows.Next(); {
			version, groupKey := SplitKey(rows.Key())
			requireEqual(t, "partition", run.Partition, int(xxh3.HashSeed(groupKey, uint64(version))>>32%partitionCount))
		}
		results, err := computeResults(ruleList, scanRuns(t, run.Data))
		requireNoError(t, err)
		for _, result := range results {
			rowCounts[fmt.Sprintf("%s end=%d count=%d", result.Rule, run.WindowEnd, result.Count)]++
		}
	}
	requireEqual(t, "run order", order, [][2]int64{{0, 0}, {0, 120}, {0, 180}, {1, 0}, {1, 120}, {1, 180}, {2, 0}, {2, 120}, {2, 180}})
	requireEqual(t, "row counts", rowCounts, map[string]int{
		"rule_00 end=0 count=1": groupCount, "rule_00 end=120 count=1": groupCount, "rule_00 end=180 count=1": groupCount,
		"rule_01 end=0 count=2": groupCount, "rule_01 end=180 count=4": groupCount,
	})
	requireEqual(t, "size after a flush", table.Size(), 0)
	requireEqual(t, "runs of an empty table", table.Flush(partitionCount), nil)
}

func TestExemplarPreference(t *testing.T) {
	program := match.Compile(parseRules(t, "quantile_over_time(span.v, 0.5)"))
	ascending := []Exemplar{
		{TraceID: otlp.TraceID{1}, Value: makeInteger(5)},
		{TraceID: otlp.TraceID{2}, Value: makeFloat(5.5)},
		{TraceID: otlp.TraceID{4}, Value: makeInteger(1), IsError: true},
		{TraceID: otlp.TraceID{3}, Value: makeInteger(1), IsError: true},
	}
	random := rand.New(rand.NewPCG(1, 0))
	runs := [][]byte{foldNumbers(program, FoldOptions{}, makeInteger(9))}
	for _, expected := range ascending {
		runs = append(runs, foldNumbers(program, FoldOptions{Exemplar: &expected.TraceID, ExemplarIsError: expected.IsError}, expected.Value))
		random.Shuffle(len(runs), func(left, right int) { runs[left], runs[right] = runs[right], runs[left] })
		rows := FinalizeRows(MergeRows(scanRuns(t, runs...)), makeRuleFinder(program.Rules()))
		requireEqual(t, "Next", rows.Next(), true)
		actual, err := DecodeResult(program.Rules()[0], rows.Value())
		requireNoError(t, err)
		requireEqual(t, "exemplar", actual.Exemplar, &expected)
		formatted, err := FormatResult(program.Rules()[0], makeGroupKey(""), rows.Value())
		requireNoError(t, err)
		requireEqual(t, "exemplar trace ID", formatted.ExemplarTraceID, expected.TraceID.String())
	}
}

func TestAllocationsDoNotGrowWithRows(t *testing.T) {
	program, table := match.Compile(parseRules(t, allFunctions...)), NewTable()
	spans := make([][]match.Match, 2000)
	for index := range spans {
		spans[index] = makeMatches(program, strconv.Itoa(index), int64(index))
	}
	findRule := makeRuleFinder(program.Rules())
	actual := testing.AllocsPerRun(3, func() {
		for _, matches := range spans {
			table.Fold(program, 0, matches, enforceBudgets)
		}
		run := table.Flush(1)[0].Data
		_, err := WriteRun(FinalizeRows(MergeRows(scanRuns(t, run, run)), findRule))
		requireNoError(t, err)
	})
	if actual > 300 {
		t.Errorf("allocation count is %v for %d rows per rule, expected at most 300", actual, len(spans))
	}
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the sync.Pool victim caches.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLargeFlushReleasesMemory(t *testing.T) {
	program, table := match.Compile(parseRules(t, allFunctions...)), NewTable()
	initialBytes := measureHeapBytes()
	for _, groupCount := range []int{50_000, 10} {
		for group := range groupCount {
			table.Fold(program, 0, makeMatches(program, strconv.Itoa(group), 1), FoldOptions{Exemplar: &otlp.TraceID{1}})
		}
		table.Flush(4)
	}
	if actual := measureHeapBytes() - initialBytes; actual > 2<<20 {
		t.Errorf("table retains %d bytes, expected at most 2 MiB", actual)
	}
	runtime.KeepAlive(table)
}
