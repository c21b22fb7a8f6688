package merge

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// quantileWindow is a large window of log-normal durations, in shards of level 0.
type quantileWindow struct {
	reader LargeReader
	inputs LargeInputs
	tables map[string]*sortedtable.Reader
	// readBytes counts the reads of tables.
	readBytes int
}

// newQuantileWindow returns shardCount shards, each with flushCount flushes of valueCount values.
func newQuantileWindow(tb testing.TB, groupCount, shardCount, flushCount, valueCount int) *quantileWindow {
	query, err := traceql.Parse("{} | quantile_over_time(duration, 0.5, 0.99) by (name)")
	otlptest.CheckNoError(tb, err)
	rule := &rules.Rule{Version: 1, Query: query, IntervalSeconds: 60, MaxGroups: 1 << 20, MaxBytes: 1 << 30}
	created := &quantileWindow{tables: map[string]*sortedtable.Reader{}}
	created.reader = LargeReader{Window: &state.LargeWindow{Version: rule.Version, End: 120}, Rule: rule, Keys: SelectVersion(rule.Version)}
	created.reader.OpenTable = func(shard *state.Object, _ state.Section) (*sortedtable.Reader, error) {
		return created.tables[shard.Name], nil
	}
	random, program, table := rand.New(rand.NewPCG(1, 0)), match.Compile([]*rules.Rule{rule}), aggregate.NewTable()
	var groupKeys [][]byte
	for group := range groupCount {
		groupKeys = append(groupKeys, codec.AppendBytes(nil, fmt.Append(nil, group)))
	}
	for shardIndex := range shardCount {
		var flushes []sortedtable.Iterator
		for range flushCount {
			for range valueCount {
				duration := traceql.Number{Int: int64(2e7 * math.Exp(random.NormFloat64()))}
				table.Fold(program, 60, []match.Match{{GroupKey: groupKeys[random.IntN(groupCount)], Number: duration}}, aggregate.FoldOptions{})
			}
			run, err := sortedtable.OpenBytes(table.Flush(1)[0].Data)
			otlptest.CheckNoError(tb, err)
			flushes = append(flushes, run.Scan(nil, nil))
		}
		writer := newShardWriter()
		for rows := sortedtable.Merge(flushes); rows.Next(); {
			writer.Add(rows.Key(), rows.Value())
		}
		data, name := writer.Finish(), fmt.Sprint(shardIndex)
		created.tables[name], err = sortedtable.Open(countingSource{bytes.NewReader(data), &created.readBytes}, int64(len(data)))
		otlptest.CheckNoError(tb, err)
		shard := &state.Object{Name: name, Size: int64(len(data)), Contents: state.Contents{Shard: state.ShardPosition{Run: name}}}
		created.inputs.Shards = append(created.inputs.Shards, shard)
	}
	return created
}

// mergeValues returns the final rows by a merge of the expanded rows.
func (window *quantileWindow) mergeValues(resumeKey []byte) sortedtable.Iterator {
	runs := groupShards(window.inputs.Shards)
	return window.reader.finalizeRows(aggregate.MergeRows(window.reader.scanRuns(runs, runs.listIDs(), resumeKey)))
}

func TestSelectionFromShardsEqualsMerge(t *testing.T) {
	window := newQuantileWindow(t, 3, 5, 2, 3000)
	rows, err := window.reader.FinalizeInputs(window.inputs)
	otlptest.CheckNoError(t, err)
	expected := formatRows(t, window.mergeValues(nil))
	if actual := formatRows(t, rows); len(actual) != 3 || !slices.Equal(actual, expected) {
		t.Errorf("the rows of a query are %v, expected %v", actual, expected)
	}
	runs, firstKey := groupShards(window.inputs.Shards), codec.AppendBytes(aggregate.AppendKeyPrefix(nil, 1), []byte("0"))
	rows, err = window.reader.finalizeRuns(runs, runs.listIDs(), append(aggregate.AppendGroupEnd(nil, firstKey), 0))
	otlptest.CheckNoError(t, err)
	if actual := formatRows(t, rows); !slices.Equal(actual, expected[1:]) {
		t.Errorf("the rows of a resumed final merge are %v, expected %v", actual, expected[1:])
	}
}

// countingSource counts the bytes that are read from all shards.
type countingSource struct {
	*bytes.Reader
	byteCount *int
}

func (source countingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	*source.byteCount += len(buffer)
	return source.Reader.ReadAt(buffer, offset)
}

func TestTrimmedSelectionEqualsMergeAndReadsOnlyNewShards(t *testing.T) {
	window := newQuantileWindow(t, 2, 12, 3, 60_000)
	window.reader.TrimmedShards = &TrimCache{MaxBytes: 64 << 20}
	allShards := window.inputs.Shards
	for _, shardCount := range []int{11, 12} {
		window.inputs.Shards = allShards[:shardCount]
		memoryBytes, err := window.reader.LimitMemory(window.inputs, 2<<20) // Less than half of the residuals.
		otlptest.CheckNoError(t, err)
		window.readBytes = 0
		rows, err := window.reader.FinalizeInputs(window.inputs)
		otlptest.CheckNoError(t, err)
		actual, readBytes := formatRows(t, rows), window.readBytes
		if expected := formatRows(t, window.mergeValues(nil)); len(actual) != 2 || !slices.Equal(actual, expected) {
			t.Errorf("the rows of %d shards are %v, expected %v", shardCount, actual, expected)
		}
		if memoryBytes >= 2<<20 || shardCount == 12 && int64(readBytes) > allShards[11].Size {
			t.Errorf("%d shards: memoryBytes=%d readBytes=%d, expected a trimmed selection that reads each shard once", shardCount, memoryBytes, readBytes)
		}
	}
}

func TestOnlyMergesOfFewGroupsAreDeferred(t *testing.T) {
	fewGroups, manyGroups := newQuantileWindow(t, 1, 4, 1, 100_000), newQuantileWindow(t, 1_000_000, 4, 1, 20_000)
	for name, test := range map[string]struct {
		window   *quantileWindow
		options  LargeRuleOptions
		expected bool
	}{
		"few groups":     {window: fewGroups, expected: true},
		"many shards":    {window: newQuantileWindow(t, 1, 200, 1, 50_000), options: LargeRuleOptions{MemoryBytes: 320 << 20}, expected: true},
		"many groups":    {window: manyGroups},
		"little memory":  {window: fewGroups, options: LargeRuleOptions{MemoryBytes: 16 << 20}},
		"too many bytes": {window: fewGroups, options: LargeRuleOptions{LargeRuleBytes: 1000}},
	} {
		step := largeStep{options: test.options.applyDefaults(), runs: groupShards(test.window.inputs.Shards), reader: test.window.reader}
		if actual, err := step.canDeferMerges(); err != nil || actual != test.expected {
			t.Errorf("%s: isDeferred=%t error=%v, expected %t", name, actual, err, test.expected)
		}
	}
}

// BenchmarkLargeQuantile finalizes one group of 100M values, in residuals of one collector or of a combiner.
func BenchmarkLargeQuantile(b *testing.B) {
	for _, valueCount := range []int{10_000, 500_000} {
		b.Run(fmt.Sprint("residual=", valueCount), func(b *testing.B) {
			window := newQuantileWindow(b, 1, 25, 4_000_000/valueCount, valueCount)
			results := map[string][]string{}
			b.Run("select", func(b *testing.B) {
				for b.Loop() {
					rows, err := window.reader.FinalizeInputs(window.inputs)
					otlptest.CheckNoError(b, err)
					results["select"] = formatRows(b, rows)
				}
			})
			b.Run("new shard", func(b *testing.B) {
				reader, last := window.reader, window.inputs.Shards[24]
				reader.TrimmedShards = &TrimCache{MaxBytes: 1 << 30}
				_, err := reader.FinalizeInputs(window.inputs)
				otlptest.CheckNoError(b, err)
				for b.Loop() {
					window.tables[last.Name+"."], last.Name = window.tables[last.Name], last.Name+"."
					rows, err := reader.FinalizeInputs(window.inputs)
					otlptest.CheckNoError(b, err)
					formatRows(b, rows)
				}
			})
			b.Run("merge", func(b *testing.B) {
				for b.Loop() {
					results["merge"] = formatRows(b, window.mergeValues(nil))
				}
			})
			if len(results) == 2 && !slices.Equal(results["select"], results["merge"]) {
				b.Errorf("the rows are %v, expected equal ones", results)
			}
		})
	}
}
