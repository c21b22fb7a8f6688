package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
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
	// cache may be nil. groupsKey identifies groups in it.
	cache     *windowCache
	groupsKey string
	// checkCanceled fails once the conditions of groups may have been interrupted. It is set with cache.
	checkCanceled func() error
}

func (scan *resultScan) readPartitions(ctx context.Context) error {
	extended, err := scan.readShardCatalog()
	if err != nil {
		return err
	}
	for partition := range scan.snapshot.Settings.PartitionCount {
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
	groupPrefixes, lastExpiredEnd := scan.groups.listKeyPrefixes(), scan.snapshot.FindLastExpiredWindowEnd()
	visitRetained := func(key merge.ResultKey, value []byte) error {
		if key.WindowEnd <= lastExpiredEnd {
			return nil
		}
		return scan.visit(key, value)
	}
	for _, stored := range objects {
		table, err := scan.service.objects.OpenTableForLookup(stored, stored.SelectWhole())
		if err != nil {
			return err
		}
		if err := visitResultRows(scanSelectedRows(ctx, table, scan.listSealedRanges(stored, groupPrefixes), scan.groups.selectsResultKey), visitRetained); err != nil {
			return err
		}
	}
	return nil
}

// prefetchedRows has already read its first page, so the first reads of a merge's inputs can overlap.
type prefetchedRows struct {
	sortedtable.Iterator
	hasFirstRow, isStarted bool
}

func prefetchFirstRow(rows sortedtable.Iterator) sortedtable.Iterator {
	return &prefetchedRows{Iterator: rows, hasFirstRow: rows.Next()}
}

func (rows *prefetchedRows) Next() bool {
	if rows.isStarted {
		return rows.Iterator.Next()
	}
	rows.isStarted = true
	return rows.hasFirstRow
}

type storedRun struct {
	object  *state.Object
	section state.Section
}

// listUnsealedRuns returns, by window end, the runs of the windows that the partition has not sealed.
func (scan *resultScan) listUnsealedRuns(partition int) map[int64][]storedRun {
	runs := map[int64][]storedRun{}
	for _, stored := range scan.snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)) {
		for _, section := range stored.Sections {
			if section.Time > scan.snapshot.Cursors.Merge[partition].SealedBefore && scan.windowEnds.overlaps(section.Time, section.Time) {
				runs[section.Time] = append(runs[section.Time], storedRun{object: stored, section: section})
			}
		}
	}
	return runs
}

// readUnsealed merges the runs of each window that the partition has not sealed, as sealing will.
func (scan *resultScan) readUnsealed(ctx context.Context, partition int) error {
	runs := scan.listUnsealedRuns(partition)
	for _, windowEnd := range slices.Sorted(maps.Keys(runs)) {
		omitted := merge.ListOmittedVersions(scan.snapshot, partition, windowEnd)
		if scan.only != nil && slices.Contains(omitted, scan.only.Version) {
			continue
		}
		planMerge := func() (windowMerge, error) {
			return scan.planRunMerge(ctx, partition, windowEnd, runs[windowEnd], omitted)
		}
		if err := scan.readWindow(ctx, windowEnd, scan.formatInputsKey(partition, runs[windowEnd]), planMerge); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) planRunMerge(
	ctx context.Context, partition int, windowEnd int64, runs []storedRun, omitted []rules.Version,
) (windowMerge, error) {
	plan, scheduler := windowMerge{ranges: []sortedtable.KeyRange{{}}}, scan.service.environment.Scheduler
	if scan.only != nil {
		plan.ranges = appendPrefixRanges(nil, aggregate.AppendKeyPrefix(nil, scan.only.Version), scan.groups.listKeyPrefixes())
	}
	tables, sizes := make([]*sortedtable.Reader, len(runs)), make([]sortedtable.ScanSize, len(runs))
	err := platform.RunParallel(scheduler, len(runs), readConcurrency, func(index int) (err error) {
		if tables[index], err = scan.service.objects.OpenTableForLookup(runs[index].object, runs[index].section); err == nil {
			sizes[index] = tables[index].MeasureScan(plan.ranges...)
		}
		return err
	})
	decodedBytes, expandedBytes := merge.EstimateRunMemory(sizes, scan.only == nil || aggregate.HasMembers(scan.only))
	finalizeRuns := merge.FinalizeRuns
	if plan.memoryBytes = decodedBytes; !scan.service.merges.isSmall(decodedBytes) {
		plan.memoryBytes, finalizeRuns = expandedBytes, merge.FinalizeExpandedRuns
	}
	plan.openRows = func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		inputs := make([]sortedtable.Iterator, len(tables))
		err := platform.RunParallel(scheduler, len(inputs), readConcurrency, func(index int) error {
			rows := scanSelectedRows(ctx, tables[index], slices.Clone(ranges), scan.groups.selectsRunKey)
			inputs[index] = prefetchFirstRow(merge.OmitVersions(rows, omitted))
			return nil
		})
		return merge.OmitLongLabels(finalizeRuns(inputs, windowEnd, scan.versions), scan.snapshot, partition, windowEnd), err
	}
	return plan, err
}
