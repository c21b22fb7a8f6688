package merge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// sharedRuns holds 4 runs of one rule per function. Run i has no row of rule i+1.
type sharedRuns struct {
	tables   []*sortedtable.Reader
	versions map[rules.Version]*rules.Rule
}

func newSharedRuns(t *testing.T, groupCount, valueCount int, functions ...string) sharedRuns {
	created, random := sharedRuns{versions: map[rules.Version]*rules.Rule{}}, rand.New(rand.NewPCG(1, 0))
	for runIndex := range 4 {
		table := aggregate.NewTable()
		for index, function := range functions {
			query, err := traceql.Parse("{} | " + function + " by (name)")
			otlptest.CheckNoError(t, err)
			rule := &rules.Rule{Version: rules.Version(index + 1), Query: query, IntervalSeconds: 60, MaxGroups: 1 << 20, MaxBytes: 1 << 30}
			if created.versions[rule.Version] = rule; index == runIndex+1 {
				continue
			}
			program := match.Compile([]*rules.Rule{rule})
			for range valueCount {
				value, groupKey := random.Int64N(int64(50*valueCount)), codec.AppendBytes(nil, fmt.Append(nil, random.IntN(groupCount)))
				input := match.Match{GroupKey: groupKey, Text: fmt.Append(nil, value), Number: traceql.Number{Int: value}}
				table.Fold(program, 60, []match.Match{input}, aggregate.FoldOptions{})
			}
		}
		data := table.Flush(1)[0].Data
		run, err := sortedtable.Open(bytes.NewReader(data), int64(len(data)))
		otlptest.CheckNoError(t, err)
		created.tables = append(created.tables, run)
	}
	return created
}

func (runs sharedRuns) scanTables() (inputs []sortedtable.Iterator) {
	for _, table := range runs.tables {
		inputs = append(inputs, table.Scan(nil, nil))
	}
	return inputs
}

func TestExpandedRunsHaveSameRows(t *testing.T) {
	runs := newSharedRuns(t, 30, 100, "count_distinct_over_time(span.v)", "sum_over_time(span.v)",
		"quantile_over_time(span.v, 0.5, 0.9)", "count_distinct_over_time(span.v)", "count_over_time()")
	expected := formatRows(t, FinalizeRuns(runs.scanTables(), 120, runs.versions))
	if actual := formatRows(t, FinalizeExpandedRuns(runs.scanTables(), 120, runs.versions)); len(actual) != 150 || !slices.Equal(actual, expected) {
		t.Errorf("the rows are %v, expected %v", actual, expected)
	}
	delete(runs.versions, 3)
	rows := FinalizeExpandedRuns(runs.scanTables(), 120, runs.versions)
	for rows.Next() {
	}
	if rows.Err() == nil {
		t.Error("the rows of an unknown version caused no error")
	}
}

func TestRunMemoryIsWithinEstimate(t *testing.T) {
	const slackBytes = 256 << 10
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	for _, function := range []string{"count_distinct_over_time(span.v)", "quantile_over_time(span.v, 0.5)"} {
		runs := newSharedRuns(t, 2, 60_000, function)
		var sizes []sortedtable.ScanSize
		for _, table := range runs.tables {
			sizes = append(sizes, table.MeasureScan(sortedtable.KeyRange{}))
		}
		checkMemory := func(name string, estimatedBytes int64, rows sortedtable.Iterator, initialBytes int64) {
			if !rows.Next() {
				t.Fatalf("%s, %s: no row: %v", function, name, rows.Err())
			}
			if actual := measureHeap() - initialBytes; actual > estimatedBytes+slackBytes {
				t.Errorf("%s, %s: the merge holds %d bytes, expected at most %d", function, name, actual, estimatedBytes)
			}
			runtime.KeepAlive(rows)
		}
		decodedBytes, expandedBytes := EstimateRunMemory(sizes, true)
		initialBytes := measureHeap()
		checkMemory("decoded", decodedBytes, FinalizeRuns(runs.scanTables(), 120, runs.versions), initialBytes)
		checkMemory("expanded", expandedBytes, FinalizeExpandedRuns(runs.scanTables(), 120, runs.versions), initialBytes)
	}
}
