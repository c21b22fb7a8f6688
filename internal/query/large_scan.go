package query

import (
	"context"
	"fmt"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

func (scan *resultScan) selectsLargeWindow(window *state.LargeWindow) bool {
	return (scan.only == nil || scan.only.Version == window.Version) &&
		scan.windowEnds.overlaps(window.End, window.End) && window.End > scan.snapshot.FindLastExpiredWindowEnd()
}

// readShardCatalog returns a copy of the scan whose snapshot holds the shards that it needs.
func (scan *resultScan) readShardCatalog() (*resultScan, error) {
	extended := *scan
	var err error
	extended.snapshot, err = scan.snapshot.ReadShards(scan.service.environment.Meta, scan.selectsLargeWindow)
	return &extended, err
}

// readLargeWindows visits the rows of the partition's large windows that readSealed and readUnsealed omit.
func (scan *resultScan) readLargeWindows(ctx context.Context, partition int) error {
	for _, window := range scan.snapshot.LargeWindows {
		if window.Partition != partition || !scan.selectsLargeWindow(window) || scan.snapshot.IsDiscarded(window) {
			continue
		}
		// While the record is unchanged, shards are only added.
		shardCount := len(scan.snapshot.ListObjects(window.SelectShards()))
		inputsKey := fmt.Sprint(window.FormatName(), "/", window.Revision, "/", shardCount, "/") +
			scan.formatInputsKey(partition, merge.ListUnsealedRuns(scan.snapshot, partition)[window.End])
		planMerge := func() (windowMerge, error) { return scan.planLargeMerge(ctx, window) }
		if err := scan.readWindow(ctx, window.End, inputsKey, planMerge); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) planLargeMerge(ctx context.Context, window *state.LargeWindow) (plan windowMerge, err error) {
	reader := merge.LargeReader{
		Window: window, Rule: scan.versions[window.Version],
		OpenTable: func(stored *state.Object, section state.Section) (*sortedtable.Reader, error) {
			return scan.service.openTable(ctx, stored, section)
		},
		SelectsKey: func(key []byte) (bool, error) { return scan.groups.selectsRunKey(key), ctx.Err() },
	}
	if reader.Rule == nil {
		return plan, fmt.Errorf("version %s of rule %q is unknown", window.Version, window.Rule)
	}
	plan.ranges = appendPrefixRanges(nil, aggregate.AppendKeyPrefix(nil, window.Version), scan.groups.listKeyPrefixes())
	reader.Keys = sortedtable.KeyRange{Start: plan.ranges[0].Start, End: plan.ranges[len(plan.ranges)-1].End}
	plan.memoryBytes, err = reader.LimitMemory(scan.snapshot, scan.service.merges.memoryBytes/shardMemoryDivisor)
	plan.openRows = func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		return sortedtable.Concat(func() (sortedtable.Iterator, error) {
			if len(ranges) == 0 {
				return nil, nil
			}
			reader.Keys, ranges = ranges[0], ranges[1:]
			return reader.ReadRows(scan.snapshot)
		}), nil
	}
	return plan, err
}
