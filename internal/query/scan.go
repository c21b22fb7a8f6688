package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// rowVisitor receives a final result. Its arguments are valid until it returns.
type rowVisitor func(key merge.ResultKey, value []byte) error

// resultScan reads the rows of some rule versions from one snapshot.
type resultScan struct {
	service  *Service
	snapshot *state.Snapshot
	versions map[rules.Version]*rules.Rule
	// only is the one version to read, or nil to read every row. groups applies to it.
	only   *rules.Rule
	groups GroupSelection
	// windowEnds holds the end of every selected rule window.
	windowEnds timeRange
	visit      rowVisitor
	// visitCounted, unless nil, replaces visit for the rows of each results object whose entry counts them.
	visitCounted func(*state.Object)
	// cache may be nil. groupsKey identifies groups in it.
	cache     *windowCache
	groupsKey string
	// checkCanceled fails once the conditions of groups may have been interrupted. It is set with cache.
	checkCanceled func() error
	// largeRows holds the result of loadLargeRows. The other large windows are streamed.
	largeRows map[*state.LargeWindow]largeRows
}

func (scan *resultScan) readPartitions(ctx context.Context) error {
	extended, err := scan.readShardCatalog()
	if err != nil {
		return err
	}
	for partition := range scan.snapshot.Settings.CountMergePartitions() {
		if err := extended.readPartition(ctx, partition); err != nil {
			return err
		}
	}
	return nil
}

// readPartition needs a result of readShardCatalog.
func (scan *resultScan) readPartition(ctx context.Context, partition int) error {
	if err := scan.readSealed(ctx, partition); err != nil {
		return err
	}
	if err := scan.readProvisional(ctx, partition); err != nil {
		return err
	}
	if err := scan.readUnsealed(ctx, partition); err != nil {
		return err
	}
	return scan.readLargeWindows(ctx, partition)
}

func visitResultRows(rows sortedtable.Iterator, visit rowVisitor) error {
	for rows.Next() {
		if err := visit(merge.DecodeResultKey(rows.Key()), rows.Value()); err != nil {
			return err
		}
	}
	return rows.Err()
}

// listSealedRanges returns ranges that hold the selected keys of a results object.
func (scan *resultScan) listSealedRanges(stored *state.Object, groupPrefixes [][]byte) []sortedtable.KeyRange {
	if scan.only == nil {
		return []sortedtable.KeyRange{{}}
	}
	encodeKey := func(windowEnd int64) []byte {
		return merge.ResultKey{Version: scan.only.Version, WindowEnd: windowEnd}.AppendEncoded(nil)
	}
	if len(groupPrefixes[0]) == 0 {
		return []sortedtable.KeyRange{{Start: encodeKey(scan.windowEnds.start), End: encodeKey(scan.windowEnds.end)}}
	}
	var ranges []sortedtable.KeyRange
	for windowEnd := stored.MinTime; windowEnd <= stored.MaxTime; windowEnd += scan.snapshot.Settings.WindowSeconds() {
		if windowEnd%scan.only.IntervalSeconds == 0 && scan.windowEnds.overlaps(windowEnd, windowEnd) {
			ranges = appendPrefixRanges(ranges, encodeKey(windowEnd), groupPrefixes)
		}
	}
	return ranges
}

// readSealed reads the partition's results objects in order of MinTime. Their time ranges can overlap.
func (scan *resultScan) readSealed(ctx context.Context, partition int) error {
	objects := slices.DeleteFunc(slices.Clone(scan.snapshot.ListObjects(state.CollectionResults.SelectPartition(partition))), func(stored *state.Object) bool {
		isOfOtherRule := scan.only != nil && stored.RuleVersion != 0 && stored.RuleVersion != scan.only.Version
		return isOfOtherRule || !scan.windowEnds.overlaps(stored.MinTime, stored.MaxTime)
	})
	slices.SortStableFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) })
	lastExpiredEnd := scan.snapshot.FindLastExpiredWindowEnd()
	visitRetained := func(key merge.ResultKey, value []byte) error {
		if key.WindowEnd <= lastExpiredEnd {
			return nil
		}
		return scan.visit(key, value)
	}
	for _, stored := range objects {
		if scan.visitCounted != nil && stored.Rows.GroupCount > 0 && stored.MaxTime > lastExpiredEnd {
			scan.visitCounted(stored)
		} else if err := scan.readResultsObject(ctx, stored, visitRetained); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) readResultsObject(ctx context.Context, stored *state.Object, visit rowVisitor) error {
	table, err := scan.service.openTable(ctx, stored, stored.SelectWhole())
	if err != nil {
		return err
	}
	ranges := scan.listSealedRanges(stored, scan.groups.listKeyPrefixes())
	return visitResultRows(scanSelectedRows(ctx, table, ranges, scan.groups.selectsResultKey), visit)
}

// readUnsealed merges the runs of each window that the partition has not sealed.
func (scan *resultScan) readUnsealed(ctx context.Context, partition int) error {
	if scan.windowEnds.end <= scan.snapshot.Cursors.Merge[partition].SealedBefore || scan.only != nil && scan.only.IsJoin() {
		return nil
	}
	runs := merge.ListUnsealedRuns(scan.snapshot, partition)
	for _, windowEnd := range slices.Sorted(maps.Keys(runs)) {
		omitted := merge.ListOmittedVersions(scan.snapshot, partition, windowEnd)
		if !scan.windowEnds.overlaps(windowEnd, windowEnd) || scan.only != nil && slices.Contains(omitted, scan.only.Version) {
			continue
		}
		planMerge := func() (windowMerge, error) {
			return scan.planUnsealedMerge(ctx, partition, windowEnd, runs[windowEnd], omitted)
		}
		if err := scan.readWindow(ctx, windowEnd, scan.formatInputsKey(partition, runs[windowEnd]), planMerge); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) planUnsealedMerge(
	ctx context.Context, partition int, windowEnd int64, runs []merge.StoredRun, omitted []rules.Version,
) (windowMerge, error) {
	selectsKey := func(key []byte) bool {
		version, groupKey := aggregate.SplitKey(key)
		return !slices.Contains(omitted, version) && scan.groups.selectsGroupKey(groupKey)
	}
	selected := runMerge{
		runs: runs, windowEnd: windowEnd, ranges: []sortedtable.KeyRange{{}}, newKeyFilter: func() func([]byte) bool { return selectsKey },
		versions: scan.versions, hasMembers: scan.only == nil || aggregate.HasMembers(scan.only),
	}
	if scan.only != nil {
		selected.ranges = appendPrefixRanges(nil, aggregate.AppendKeyPrefix(nil, scan.only.Version), scan.groups.listKeyPrefixes())
	}
	plan, err := scan.service.planRunMerge(ctx, selected)
	return plan.omitLongLabels(scan.snapshot, partition, windowEnd), err
}
