package compact

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// salvageResults lists the lost rows that the orphans have. It removes a lost entry only if its digest proves that
// exactly its rows are listed again. For any other, package discard marks the windows as partial.
func (run *salvage) salvageResults() error {
	if run.index >= run.environment.Settings.CountMergePartitions() {
		return nil
	}
	if err := run.detachLargeWindows(); err != nil {
		return err
	}
	if err := run.loadJoinVersions(); err != nil {
		return err
	}
	if err := run.visitOrphans(state.CollectionResults, run.salvageRows); err != nil {
		return err
	}
	digestsByEnd, err := run.computeSalvagedDigests()
	if err != nil {
		return err
	}
	var restored []*state.Object
	for _, group := range groupOverlapping(run.lost) {
		expected, actualDigest := mergeContents(group), uint32(0)
		for windowEnd, digest := range digestsByEnd {
			if expected.MinTime <= windowEnd && windowEnd <= expected.MaxTime {
				actualDigest += digest
			}
		}
		if expected.RowDigest != 0 && actualDigest == expected.RowDigest {
			restored = append(restored, group...)
		}
	}
	return run.deleteEntries(restored)
}

// groupOverlapping divides objects into as many groups as possible whose time ranges are disjoint.
func groupOverlapping(objects []*state.Object) (groups [][]*state.Object) {
	var maxTime int64
	compareMinTimes := func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) }
	for _, stored := range slices.SortedStableFunc(slices.Values(objects), compareMinTimes) {
		if len(groups) == 0 || stored.MinTime > maxTime {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], maxTime = append(groups[len(groups)-1], stored), max(maxTime, stored.MaxTime)
	}
	return groups
}

func selectOverlapping(objects []*state.Object, times state.Contents) []*state.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(stored *state.Object) bool {
		return stored.MaxTime < times.MinTime || times.MaxTime < stored.MinTime
	})
}

func (run *salvage) loadJoinVersions() (err error) {
	run.joinVersions, err = ruleset.ReadVersions(run.environment.Meta, "")
	maps.DeleteFunc(run.joinVersions, func(_ rules.Version, rule *rules.Rule) bool { return !rule.IsJoin() })
	return err
}

// isLostRow excludes the rows of a large window or a rule across spans whose merge the metadata lists as unfinished,
// and so will repeat.
func (run *salvage) isLostRow(encodedKey []byte) (bool, error) {
	key := merge.DecodeResultKey(encodedKey)
	if run.joinVersions[key.Version] != nil &&
		key.WindowEnd > run.snapshot.FindNextJoinWindow(run.snapshot.Cursors.JoinMerge[run.index].FinalBefore) {
		return false, nil
	}
	isDetached := run.isDetached(key)
	coversRow := func(lost *state.Object) bool { return lost.MinTime <= key.WindowEnd && key.WindowEnd <= lost.MaxTime }
	willWriteRow := func(window *state.LargeWindow) bool {
		return window.Partition == run.index && window.Version == key.Version && window.End == key.WindowEnd &&
			(!window.IsLost || !isDetached)
	}
	return (isDetached || slices.ContainsFunc(run.lost, coversRow)) &&
		!slices.ContainsFunc(run.snapshot.LargeWindows, willWriteRow), nil
}

// salvageRows lists the rows of an orphan that are in the windows of a lost object, and in no intact one.
func (run *salvage) salvageRows(_ *state.Object, table *sortedtable.Reader) (hasCommitted bool, err error) {
	var contents state.Contents
	rows := sortedtable.Filter(table.Scan(nil, nil), run.isLostRow)
	var firstKey []byte
	for rows.Next() {
		if firstKey == nil {
			firstKey = bytes.Clone(rows.Key())
		}
		contents.IncludeTime(merge.DecodeResultKey(rows.Key()).WindowEnd)
	}
	if err := rows.Err(); err != nil || contents.MaxTime == 0 {
		return false, err
	}
	listedRows, err := run.scanObjects(selectOverlapping(run.intact, contents), firstKey)
	if err != nil {
		return false, err
	}
	writer, hasListedRow := merge.NewResultsWriter(), listedRows.Next()
	for rows = sortedtable.Filter(table.Scan(nil, nil), run.isLostRow); rows.Next(); {
		for hasListedRow && bytes.Compare(listedRows.Key(), rows.Key()) < 0 {
			hasListedRow = listedRows.Next()
		}
		if !hasListedRow || !bytes.Equal(listedRows.Key(), rows.Key()) {
			writer.Add(rows.Key(), rows.Value())
		}
	}
	if err := cmp.Or(rows.Err(), listedRows.Err()); err != nil || writer.RowCount() == 0 {
		return false, err
	}
	contents.RowDigest = writer.RowDigest()
	return true, run.commitStep(func(attempt *task.Attempt) error {
		_, err := attempt.AddObject(run.collection, writer.Finish(), contents)
		return err
	})
}

func (run *salvage) isSalvaged(stored *state.Object) bool {
	return isWrittenAfterLoss(run.snapshot, stored)
}

// isWrittenAfterLoss reports whether compact has written stored since the metadata last lost writes.
func isWrittenAfterLoss(snapshot *state.Snapshot, stored *state.Object) bool {
	revision, isCompacted := state.ParseCompactionRevision(stored.Name)
	return isCompacted && revision != 0 && !snapshot.MayLackWritesAfter(revision)
}

// computeSalvagedDigests returns the digest of the salvaged rows of each window end.
func (run *salvage) computeSalvagedDigests() (map[int64]uint32, error) {
	rows, err := run.scanObjects(slices.DeleteFunc(slices.Clone(run.intact), func(stored *state.Object) bool {
		return !run.isSalvaged(stored)
	}), nil)
	if err != nil {
		return nil, err
	}
	digestsByEnd := map[int64]uint32{}
	for rows.Next() {
		if key := merge.DecodeResultKey(rows.Key()); !run.isDetached(key) {
			digestsByEnd[key.WindowEnd] += sortedtable.HashRow(rows.Key(), rows.Value())
		}
	}
	return digestsByEnd, rows.Err()
}

func (run *salvage) deleteEntries(objects []*state.Object) error {
	for _, batch := range state.GroupDeletions(objects, task.MaxDeletedObjects) {
		err := run.commitStep(func(attempt *task.Attempt) error {
			for _, stored := range batch {
				attempt.Delete(stored.Key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
