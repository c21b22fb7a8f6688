package merge

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// backlog is a sealed large window with 100 unmerged runs, whose catalog entries claim 16 MiB per shard.
type backlog struct {
	t        *testing.T
	snapshot *state.Snapshot
	reader   LargeReader
	shards   map[string][]byte
	opened   []weak.Pointer[sortedtable.Reader]
	expected []string // The rows of a merge of all residuals in memory.
}

func newBacklog(t *testing.T, function string) *backlog {
	query, err := traceql.Parse("{} | " + function + " by (name)")
	otlptest.CheckNoError(t, err)
	rule := &rules.Rule{Name: "large", Version: 1, Query: query, IntervalSeconds: 60, MaxGroups: 1 << 20, MaxBytes: 1 << 30}
	window := &state.LargeWindow{Version: rule.Version, End: 120, Rule: rule.Name}
	created := &backlog{t: t, snapshot: newSnapshot(), shards: map[string][]byte{}}
	created.snapshot.Cursors.Merge = []state.MergeCursor{{SealedBefore: window.End}}
	created.reader = LargeReader{Window: window, Rule: rule, Keys: SelectVersion(rule.Version), OpenTable: created.openTable}
	random, program, table := rand.New(rand.NewPCG(1, 0)), match.Compile([]*rules.Rule{rule}), aggregate.NewTable()
	var allRuns []sortedtable.Iterator
	for index := range 100 {
		var inputs []sortedtable.Iterator
		for range 3 { // The keys of a shard of level 0 repeat.
			for range 20 {
				value, groupKey := random.Int64N(3000), codec.AppendBytes(nil, fmt.Append(nil, random.IntN(8)))
				input := match.Match{GroupKey: groupKey, Text: fmt.Append(nil, value), Number: traceql.Number{Int: value}}
				table.Fold(program, 60, []match.Match{input}, aggregate.FoldOptions{})
			}
			run, err := sortedtable.OpenBytes(table.Flush(1)[0].Data)
			otlptest.CheckNoError(t, err)
			inputs, allRuns = append(inputs, run.Scan(nil, nil)), append(allRuns, run.Scan(nil, nil))
		}
		position := state.ShardPosition{Run: fmt.Sprintf("%03d", index), Level: index % 2}
		if rows := sortedtable.Merge(inputs); position.Level == 0 {
			created.addRun(position, rows, 1<<20)
		} else {
			created.addRun(position, aggregate.MergeRows([]sortedtable.Iterator{aggregate.ExpandRows(rows, rule)}), 5)
		}
	}
	created.expected = formatRows(t, FinalizeRuns(allRuns, window.End, map[rules.Version]*rules.Rule{rule.Version: rule}))
	return created
}

func (backlog *backlog) addRun(position state.ShardPosition, rows sortedtable.Iterator, rowsPerShard int) {
	writer := newShardWriter()
	for hasRow := rows.Next(); hasRow; position.Index++ {
		for ; hasRow && writer.RowCount() < rowsPerShard; hasRow = rows.Next() {
			writer.Add(rows.Key(), rows.Value())
		}
		name := fmt.Sprintf("%s.%s.%03d", backlog.reader.Window.SelectShards(), position.Run, position.Index)
		backlog.shards[name] = writer.Finish()
		shard := &state.Object{Name: name, Size: 16 << 20, Contents: state.Contents{Shard: position}}
		backlog.snapshot.Objects = append(backlog.snapshot.Objects, shard)
	}
}

func (backlog *backlog) openTable(shard *state.Object, _ state.Section) (*sortedtable.Reader, error) {
	table, err := sortedtable.OpenBytes(backlog.shards[shard.Name])
	backlog.opened = append(backlog.opened, weak.Make(table))
	return table, err
}

func (backlog *backlog) readRows() sortedtable.Iterator {
	rows, err := backlog.reader.ReadRows(backlog.snapshot)
	otlptest.CheckNoError(backlog.t, err)
	return rows
}

func formatRows(t testing.TB, rows sortedtable.Iterator) (texts []string) {
	for rows.Next() {
		texts = append(texts, fmt.Sprintf("%x=%x", rows.Key(), rows.Value()))
	}
	otlptest.CheckNoError(t, rows.Err())
	return texts
}

func TestLargeWindowWithMergeBacklogIsReadable(t *testing.T) {
	for _, function := range []string{"count_distinct_over_time(span.v)", "quantile_over_time(span.v, 0.5)", "sum_over_time(span.v)"} {
		backlog := newBacklog(t, function)
		for _, backlog.reader.maxBytes = range []int64{0, 1, 30_000} {
			if actual := formatRows(t, backlog.readRows()); len(actual) != 8 || !slices.Equal(actual, backlog.expected) {
				t.Errorf("%s with maxBytes=%d: the rows are %v, expected %v", function, backlog.reader.maxBytes, actual, backlog.expected)
			}
		}
	}
}

func TestLimitMemoryBuffersShardsAboveLimit(t *testing.T) {
	backlog := newBacklog(t, "count_distinct_over_time(span.v)")
	for _, shard := range backlog.snapshot.Objects {
		shard.Size = 1 // As if it were highly compressed.
	}
	unlimitedBytes, err := backlog.reader.LimitMemory(LargeInputs{Shards: backlog.snapshot.Objects}, maxReadBytes)
	otlptest.CheckNoError(t, err)
	limitedBytes, err := backlog.reader.LimitMemory(LargeInputs{Shards: backlog.snapshot.Objects}, unlimitedBytes/2)
	otlptest.CheckNoError(t, err)
	if actual := formatRows(t, backlog.readRows()); !slices.Equal(actual, backlog.expected) {
		t.Errorf("the rows are %v, expected %v", actual, backlog.expected)
	}
	if limitedBytes != unlimitedBytes/2 || backlog.reader.runBufferBytes == 0 {
		t.Errorf("memory=%d runBufferBytes=%d, expected %d and a buffer", limitedBytes, backlog.reader.runBufferBytes, unlimitedBytes/2)
	}
}

func TestReaderOfMergeBacklogRetainsNoShard(t *testing.T) {
	backlog := newBacklog(t, "count_distinct_over_time(span.v)")
	rows := backlog.readRows()
	rows.Next()
	runtime.GC()
	isClosed := func(table weak.Pointer[sortedtable.Reader]) bool { return table.Value() == nil }
	if openCount := len(slices.DeleteFunc(backlog.opened, isClosed)); openCount > 0 {
		t.Errorf("%d shards are open, expected none", openCount)
	}
	runtime.KeepAlive(rows)
}

// A backup ends at the finalized boundary, and only disk space limits how far the merge of one rule falls behind.
func TestMergeBacklogDoesNotDelayBackups(t *testing.T) {
	snapshot := newSnapshot()
	snapshot.Cursors.Merge = []state.MergeCursor{{SealedBefore: 24 * 3600}}
	snapshot.LargeWindows = []*state.LargeWindow{{Version: 1, End: 120}}
	var violation error
	if actual, expected := snapshot.FindFinalizedBoundary(), snapshot.FindSealedBoundary(); actual != expected {
		violation = fmt.Errorf("a backup has the results before %d, expected %d", actual, expected)
	}
	knownbug.ExpectFailure(t, violation)
}
