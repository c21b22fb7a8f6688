package merge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// planMerges returns the window's merges, of which the last is to advance, or none.
//
// fanIn runs of one level become one run of the next, so a row is rewritten a logarithmic number of times. A merge
// interrupts those of higher levels, which take long enough for many new runs to arrive. The final merge starts when no
// other is due, so it has fewer than fanIn inputs of each level. See also canDeferMerges.
func planMerges(window *state.LargeWindow, runs shardRuns, fanIn int, isComplete bool) []state.ShardMerge {
	merges, output := slices.Clone(window.Merges), fmt.Sprint(window.Revision)
	idsByLevel := map[int][]string{}
	for _, id := range runs.listIDs() {
		usesRun := func(merge state.ShardMerge) bool { return merge.Output == id || slices.Contains(merge.Inputs, id) }
		if !slices.ContainsFunc(merges, usesRun) {
			level := runs[id][0].Shard.Level
			idsByLevel[level] = append(idsByLevel[level], id)
		}
	}
	for _, level := range slices.Sorted(maps.Keys(idsByLevel)) {
		if len(idsByLevel[level]) >= fanIn && (len(merges) == 0 || level+1 < merges[len(merges)-1].Level) {
			return append(merges, state.ShardMerge{Inputs: idsByLevel[level][:fanIn], Output: output, Level: level + 1})
		}
	}
	if len(merges) == 0 && isComplete {
		return []state.ShardMerge{{Inputs: runs.listIDs(), Output: output, IsFinal: true}}
	}
	return merges
}

// largeStep is one commit of a large window.
type largeStep struct {
	*task.Attempt
	options  LargeRuleOptions
	snapshot *state.Snapshot
	// window will replace the record.
	window *state.LargeWindow
	runs   shardRuns
	reader LargeReader
}

func (merger *LargeMerger) runStep(snapshot *state.Snapshot, window *state.LargeWindow) (hasWork bool, err error) {
	environment := merger.environment
	// This list is newer than snapshot, so it is complete if the window is sealed there. Unless the commit loses its
	// comparison, the only difference is that merge has added runs.
	shards, err := state.ReadRecords[state.Object](environment.Meta, window.SelectShards().Range())
	if err != nil {
		return false, err
	}
	step := &largeStep{
		Attempt: task.Begin(environment, merger.objects, window.FormatName(), window.Revision),
		options: merger.options, snapshot: snapshot, window: new(*window), runs: groupShards(shards),
	}
	defer step.Release()
	isComplete := isSealed(snapshot, window) ||
		failpoint.HasDefect(failpoint.FinalizeUnsealedWindow) && window.End <= snapshot.FindSettledBoundary()
	if snapshot.IsDiscarded(window) {
		if len(shards) == 0 && !isComplete {
			return false, nil
		}
		return true, step.commitRecord(step.deleteShards(shards) && isComplete)
	}
	step.window.Merges = planMerges(window, step.runs, merger.options.FanIn, isComplete)
	if len(step.window.Merges) == 0 {
		return false, nil
	}
	versions, err := ruleset.ReadVersions(environment.Meta, window.Rule)
	if err != nil || versions[window.Version] == nil {
		return true, cmp.Or(err, fmt.Errorf("rule version %s is unknown", window.Version))
	}
	step.reader = LargeReader{Window: window, Rule: versions[window.Version], Keys: SelectVersion(window.Version)}
	step.reader.OpenTable = func(shard *state.Object, section state.Section) (*sortedtable.Reader, error) {
		if err := merger.checkCurrent(snapshot, window); err != nil {
			return nil, err
		}
		return merger.objects.OpenTableForScan(shard, section)
	}
	if len(window.Merges) == 0 && !step.window.Merges[0].IsFinal {
		if isDeferred, err := step.canDeferMerges(); err != nil {
			return true, err
		} else if isDeferred {
			step.window.Merges = planMerges(window, step.runs, math.MaxInt, isComplete)
		}
	}
	if len(step.window.Merges) == 0 {
		return false, nil
	}
	return true, step.advanceLastMerge()
}

func (step *largeStep) commitRecord(isDeleted bool) (err error) {
	if isDeleted {
		_, err = step.Commit(nil)
	} else {
		_, err = step.Commit(step.window)
	}
	return err
}

// deleteShards deletes as many of shards as fit in the commit, and reports whether that is all of them.
func (step *largeStep) deleteShards(shards []*state.Object) bool {
	for _, shard := range shards[:min(len(shards), task.MaxDeletedObjects)] {
		step.DeleteObject(shard.Name)
	}
	return len(shards) <= task.MaxDeletedObjects
}

func (step *largeStep) advanceLastMerge() error {
	lastIndex := len(step.window.Merges) - 1
	merge := &step.window.Merges[lastIndex]
	if !merge.IsDone {
		resumeKey, err := step.reader.findResumeKey(step.runs[merge.Output])
		if err != nil {
			return err
		}
		if merge.IsDone, err = step.mergeRows(merge, resumeKey); err != nil {
			return err
		}
		if !merge.IsDone {
			return step.commitUnfinishedMerge(merge, resumeKey)
		}
	}
	var replaced []*state.Object
	for _, id := range listReplacedRuns(*merge) {
		replaced = append(replaced, step.runs[id]...)
	}
	isFinished := step.deleteShards(replaced)
	if isFinished {
		step.window.Merges = step.window.Merges[:lastIndex]
	}
	return step.commitRecord(isFinished && merge.IsFinal)
}

// commitUnfinishedMerge deletes the shards that earlier steps have passed, so a merge needs little extra disk space.
func (step *largeStep) commitUnfinishedMerge(merge *state.ShardMerge, resumeKey []byte) error {
	var passed []*state.Object
	for _, id := range merge.Inputs {
		count, err := step.reader.countShardsBefore(step.runs[id], resumeKey)
		if err != nil {
			return err
		}
		passed = append(passed, step.runs[id][:count]...)
	}
	step.deleteShards(passed)
	return step.commitRecord(false)
}

// mergeRows adds the merge's next objects, and reports whether they are the last.
func (step *largeStep) mergeRows(merge *state.ShardMerge, resumeKey []byte) (isDone bool, err error) {
	window := step.window
	position := state.ShardPosition{Run: merge.Output, Level: merge.Level, Index: len(step.runs[merge.Output])}
	addOutputShard := func(data []byte) error {
		defer func() { position.Index++ }()
		return addShard(step.Attempt, window, position, data)
	}
	if !merge.IsFinal {
		rows := aggregate.MergeRows(step.reader.scanRuns(step.runs, merge.Inputs, resumeKey))
		lastKey, err := step.writeObjects(rows, newShardWriter(), func(_, _ []byte) error { return nil }, addOutputShard)
		return lastKey == nil, err
	}
	contents := state.Contents{MinTime: window.End, MaxTime: window.End, RuleVersion: window.Version}
	contents.RecordSeal(&step.snapshot.Coordinator)
	contents.Shard = state.ShardPosition{Run: merge.Output, Level: 1, Index: position.Index * meta.MaxTransactionWrites}
	finalized, err := step.reader.finalizeRuns(step.runs, merge.Inputs, resumeKey)
	if err != nil {
		return false, err
	}
	results := OmitLongLabels(finalized, step.snapshot, window.Partition, window.End)
	resultsWriter := NewResultsWriter()
	countRow := func(key, value []byte) error { return CountRow(&contents.Rows, DecodeResultKey(key), value) }
	lastKey, err := step.writeObjects(results, resultsWriter, countRow, func(data []byte) error {
		contents.RowDigest = resultsWriter.RowDigest()
		contents.Shard.Index++
		_, err := step.AddObject(state.CollectionResults.SelectPartition(window.Partition), data, contents)
		contents.Rows = state.RowCounts{}
		return err
	})
	if err != nil || lastKey == nil {
		return true, err
	}
	// A key can be too long for the record, and compaction may replace a results object, so a shard holds the position.
	rowKey := append(aggregate.AppendKeyPrefix(nil, window.Version), DecodeResultKey(lastKey).GroupKey...)
	writer := newShardWriter()
	writer.Add(aggregate.AppendGroupEnd(nil, rowKey), nil)
	return false, addOutputShard(writer.Finish())
}

// writeObjects writes up to StepShardCount objects. It returns their last key if rows remain, and otherwise nil.
func (step *largeStep) writeObjects(
	rows sortedtable.Iterator, writer *sortedtable.Writer, visitRow func(key, value []byte) error, addObject func(data []byte) error,
) (lastKey []byte, err error) {
	hasRow := rows.Next()
	for objectCount := 0; hasRow && objectCount < step.options.StepShardCount; objectCount++ {
		for ; hasRow && writer.Size() < step.options.ShardBytes; hasRow = rows.Next() {
			key, value := rows.Key(), rows.Value()
			writer.Add(key, value)
			if err := visitRow(key, value); err != nil {
				return nil, err
			}
			lastKey = append(lastKey[:0], key...)
		}
		if err := addObject(writer.Finish()); err != nil {
			return nil, err
		}
	}
	if !hasRow {
		return nil, rows.Err()
	}
	return lastKey, nil
}
