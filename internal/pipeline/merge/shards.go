package merge

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// maxReadBytes bounds the memory of a LargeReader, which takes scanBytes for each run, or else uses bufferedRun.
	maxReadBytes = 768 << 20
	scanBytes    = 512 << 10
	// A page of a shard ends with the row that makes it reach shardPageBytes.
	shardPageBytes = 32 << 10
)

func newShardWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionS2, PageBytes: shardPageBytes})
}

func addShard(attempt *task.Attempt, window *state.LargeWindow, position state.ShardPosition, data []byte) error {
	contents := state.Contents{MinTime: window.End, MaxTime: window.End, Shard: position}
	_, err := attempt.AddObject(window.SelectShards(), data, contents)
	return err
}

// SelectVersion returns the keys of a version in a run.
func SelectVersion(version rules.Version) sortedtable.KeyRange {
	keys := sortedtable.KeyRange{Start: aggregate.AppendKeyPrefix(nil, version)}
	if version < math.MaxUint64 {
		keys.End = aggregate.AppendKeyPrefix(nil, version+1)
	}
	return keys
}

// ListOmittedVersions returns the versions whose rows at windowEnd do not follow from the partition's shared runs:
// the abandoned ones, and those that need a LargeReader.
func ListOmittedVersions(snapshot *state.Snapshot, partition int, windowEnd int64) []rules.Version {
	versions := snapshot.Schedule.ListAbandoned(windowEnd)
	for _, window := range snapshot.ListLargeWindows(partition, windowEnd) {
		versions = append(versions, window.Version)
	}
	return versions
}

// OmitVersions returns the rows of a run that belong to none of versions.
func OmitVersions(rows sortedtable.Iterator, versions []rules.Version) sortedtable.Iterator {
	if len(versions) == 0 {
		return rows
	}
	return sortedtable.Filter(rows, func(key []byte) (bool, error) {
		version, _ := aggregate.SplitKey(key)
		return !slices.Contains(versions, version), nil
	})
}

// shardRuns holds the shards of one large window by run, each in key order.
type shardRuns map[string][]*state.Object

func groupShards(shards []*state.Object) shardRuns {
	runs := shardRuns{}
	compareIndexes := func(left, right *state.Object) int { return cmp.Compare(left.Shard.Index, right.Shard.Index) }
	for _, shard := range slices.SortedFunc(slices.Values(shards), compareIndexes) {
		runs[shard.Shard.Run] = append(runs[shard.Shard.Run], shard)
	}
	return runs
}

func (runs shardRuns) listIDs() []string { return slices.Sorted(maps.Keys(runs)) }

// LargeReader reads the rows of a large window that are not in a results object yet.
type LargeReader struct {
	Window *state.LargeWindow
	Rule   *rules.Rule
	// Keys is SelectVersion, or a part of it that splits no group.
	Keys sortedtable.KeyRange
	// SelectsKey may be nil. It must depend only on the group, whose key may be followed by other bytes.
	SelectsKey func(key []byte) (bool, error)
	OpenTable  func(*state.Object, state.Section) (*sortedtable.Reader, error)
	// TrimmedShards may be nil. It requires that SelectsKey rejects no key.
	TrimmedShards *TrimCache

	maxBytes int64 // 0 means maxReadBytes.
	// isBuffered selects bufferedRun, whatever estimateMemory returns.
	isBuffered bool
	// runBufferBytes is bufferedRun.bufferBytes, or 0 if all runs can be open at once.
	runBufferBytes int
}

// LargeInputs holds the objects of a large window.
type LargeInputs struct {
	Shards []*state.Object
	// SharedRuns may have rows that merge has not spilled.
	SharedRuns []StoredRun
}

// ListLargeInputs needs a snapshot with the window's shards and, unless the partition has sealed the window, its runs.
func ListLargeInputs(snapshot *state.Snapshot, window *state.LargeWindow) LargeInputs {
	inputs := LargeInputs{Shards: snapshot.ListObjects(window.SelectShards())}
	if !isSealed(snapshot, window) {
		inputs.SharedRuns = ListUnsealedRuns(snapshot, window.Partition)[window.End]
	}
	return inputs
}

// ReadRows returns the rows of ListLargeInputs as FinalizeRuns does. The rows of a sealed window are exact.
func (reader *LargeReader) ReadRows(snapshot *state.Snapshot) (sortedtable.Iterator, error) {
	window := reader.Window
	if snapshot.IsDiscarded(window) {
		return sortedtable.Merge(nil), nil
	}
	rows, err := reader.FinalizeInputs(ListLargeInputs(snapshot, window))
	return OmitLongLabels(rows, snapshot, window.Partition, window.End), err
}

// FinalizeInputs is ReadRows without OmitLongLabels, for a window that is not discarded.
func (reader *LargeReader) FinalizeInputs(objects LargeInputs) (sortedtable.Iterator, error) {
	runs := groupShards(objects.Shards)
	trimmedBytes, err := reader.measureTrimming(runs)
	if err != nil {
		return nil, err
	}
	reader.runBufferBytes = 0
	if maxBytes := cmp.Or(reader.maxBytes, maxReadBytes); trimmedBytes == 0 && (reader.isBuffered || reader.estimateMemory(runs) > maxBytes) {
		// The other half is for the open shard, and for replaced buffers until they are collected.
		reader.runBufferBytes = int(maxBytes)/2/len(runs) + 1
	}
	sharedTables, err := reader.openSharedRuns(objects.SharedRuns)
	if err != nil {
		return nil, err
	}
	if len(reader.Window.Merges) == 0 && reader.runBufferBytes == 0 && reader.hasOnlyQuantileResiduals(runs) {
		return reader.finalizeResiduals(sharedTables, runs, reader.Keys.Start)
	}
	var inputs []sortedtable.Iterator
	for _, table := range sharedTables {
		inputs = append(inputs, aggregate.ExpandRows(reader.scanTable(table, reader.Keys.Start), reader.Rule))
	}
	shardInputs, err := reader.scanShards(runs)
	if err != nil {
		return nil, err
	}
	return reader.finalizeRows(aggregate.MergeRows(append(inputs, shardInputs...))), nil
}

// scanShards returns the expanded rows that count in runs.
func (reader *LargeReader) scanShards(runs shardRuns) (inputs []sortedtable.Iterator, err error) {
	for _, merge := range reader.Window.Merges {
		if !merge.IsDone {
			resumeKey, err := reader.findResumeKey(runs[merge.Output])
			if err != nil {
				return nil, err
			}
			inputs = append(inputs, reader.scanRuns(runs, merge.Inputs, resumeKey)...)
		}
		for _, id := range listReplacedRuns(merge) {
			delete(runs, id)
		}
	}
	return append(inputs, reader.scanRuns(runs, runs.listIDs(), nil)...), nil
}

// listReplacedRuns returns the runs that are deleted once merge is done.
func listReplacedRuns(merge state.ShardMerge) []string {
	if merge.IsFinal {
		return append(slices.Clip(merge.Inputs), merge.Output)
	}
	return merge.Inputs
}

func (reader *LargeReader) estimateMemory(runs shardRuns) (totalBytes int64) {
	for _, shards := range runs {
		totalBytes += estimateScanBytes(shards[0])
		if reader.hasResiduals(shards[0]) {
			totalBytes += shards[0].Size // The shard may consist of one group.
		}
	}
	return totalBytes
}

func estimateScanBytes(shard *state.Object) int64 { return min(scanBytes, 16*shard.Size) }

// hasResiduals reports whether the rows of shard have members that are not expanded yet.
func (reader *LargeReader) hasResiduals(shard *state.Object) bool {
	return shard.Shard.Level == 0 && aggregate.HasMembers(reader.Rule)
}

func (reader *LargeReader) finalizeRows(merged sortedtable.Iterator) *resultRows {
	return &resultRows{Iterator: aggregate.FinalizeExpandedRows(merged, reader.Rule), windowEnd: reader.Window.End}
}

func (reader *LargeReader) scanTable(table *sortedtable.Reader, start []byte) sortedtable.Iterator {
	rows := table.Scan(start, reader.Keys.End)
	if reader.SelectsKey == nil {
		return rows
	}
	return sortedtable.Filter(rows, reader.SelectsKey)
}

func (reader *LargeReader) openSharedRuns(runs []StoredRun) (tables []*sortedtable.Reader, err error) {
	for _, run := range runs {
		table, err := reader.OpenTable(run.Object, run.Section)
		if err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return tables, nil
}

func isSealed(snapshot *state.Snapshot, window *state.LargeWindow) bool {
	return window.End <= snapshot.Cursors.Merge[window.Partition].SealedBefore
}

// findResumeKey returns the least key that follows all rows of a merge's output, or nil if that has none.
func (reader *LargeReader) findResumeKey(output []*state.Object) ([]byte, error) {
	if len(output) == 0 {
		return nil, nil
	}
	last := output[len(output)-1]
	table, err := reader.OpenTable(last, last.SelectWhole())
	if err != nil {
		return nil, err
	}
	return append(bytes.Clone(table.GetLastKey()), 0), nil
}

// countShardsBefore returns how many of a run's shards have only expanded rows before key.
func (reader *LargeReader) countShardsBefore(shards []*state.Object, key []byte) (count int, err error) {
	if len(shards) == 0 || shards[0].Shard.Level == 0 { // The members of its last row follow its last key.
		return 0, nil
	}
	count = sort.Search(len(shards), func(index int) bool {
		table, openErr := reader.OpenTable(shards[index], shards[index].SelectWhole())
		err = cmp.Or(err, openErr)
		return err != nil || bytes.Compare(table.GetLastKey(), key) >= 0
	})
	return count, err
}

// scanRuns returns the expanded rows, from resumeKey on, of each of the runs ids.
func (reader *LargeReader) scanRuns(runs shardRuns, ids []string, resumeKey []byte) (inputs []sortedtable.Iterator) {
	start := slices.MaxFunc([][]byte{reader.Keys.Start, resumeKey}, bytes.Compare)
	for _, id := range ids {
		run := runIterator{reader: reader, shards: runs[id], start: start}
		if reader.runBufferBytes > 0 {
			inputs = append(inputs, &bufferedRun{remainder: run, bufferBytes: reader.runBufferBytes})
		} else {
			inputs = append(inputs, &run)
		}
	}
	return inputs
}

// ScanLargeResults returns the rows of one large window's results objects, of which it has one open at a time.
func ScanLargeResults(
	results []*state.Object, openTable func(*state.Object, state.Section) (*sortedtable.Reader, error),
) []sortedtable.Iterator {
	reader, runs := &LargeReader{OpenTable: openTable}, groupShards(results)
	return reader.scanRuns(runs, runs.listIDs(), nil)
}

// runIterator has one shard of a run open at a time.
type runIterator struct {
	sortedtable.Iterator // Nil before the first shard.
	reader               *LargeReader
	shards               []*state.Object // The unopened ones.
	start                []byte
	err                  error
}

func (rows *runIterator) Err() error { return rows.err }

func (rows *runIterator) Next() bool {
	for rows.err == nil {
		switch {
		case rows.Iterator == nil:
			var skippedCount int
			skippedCount, rows.err = rows.reader.countShardsBefore(rows.shards, rows.start)
			rows.shards = rows.shards[skippedCount:]
		case rows.Iterator.Next():
			return true
		default:
			rows.err = rows.Iterator.Err()
		}
		if rows.err != nil || len(rows.shards) == 0 {
			break
		}
		rows.err = rows.openNextShard()
	}
	return false
}

func (rows *runIterator) openNextShard() error {
	reader, shard := rows.reader, rows.shards[0]
	table, err := reader.OpenTable(shard, shard.SelectWhole())
	if err != nil {
		return err
	}
	rows.shards = rows.shards[1:]
	if reader.Keys.End != nil && bytes.Compare(table.GetLastKey(), reader.Keys.End) >= 0 {
		rows.shards = nil
	}
	if !reader.hasResiduals(shard) {
		rows.Iterator = reader.scanTable(table, rows.start)
		return nil
	}
	// start may be within a group, whose residual has an earlier key.
	expanded := aggregate.ExpandRows(reader.scanTable(table, reader.Keys.Start), reader.Rule)
	rows.Iterator = sortedtable.Filter(expanded, func(key []byte) (bool, error) {
		return bytes.Compare(key, rows.start) >= 0, nil
	})
	return nil
}
