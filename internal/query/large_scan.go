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
	extended.snapshot, err = scan.snapshot.ReadShards(scan.service.environment.Meta, func(window *state.LargeWindow) bool {
		return scan.selectsLargeWindow(window) && scan.largeRows[window] == nil
	})
	return &extended, err
}

// readLargeWindows visits the rows of the partition's large windows that readSealed and readUnsealed omit.
func (scan *resultScan) readLargeWindows(ctx context.Context, partition int) (err error) {
	for _, window := range scan.snapshot.LargeWindows {
		if window.Partition != partition || !scan.selectsLargeWindow(window) || scan.snapshot.IsDiscarded(window) {
			continue
		}
		if rows := scan.largeRows[window]; rows != nil {
			err = scan.visitLargeRows(window, rows)
		} else {
			err = scan.streamLargeWindow(ctx, window)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// streamLargeWindow merges the window on this node.
func (scan *resultScan) streamLargeWindow(ctx context.Context, window *state.LargeWindow) error {
	inputs := merge.ListLargeInputs(scan.snapshot, window)
	inputsKey := formatShardsKey(window, inputs) + scan.formatInputsKey(window.Partition, inputs.SharedRuns)
	return scan.readWindow(ctx, window.End, inputsKey, func() (windowMerge, error) {
		reader := &merge.LargeReader{
			Window: window, Rule: scan.versions[window.Version],
			SelectsKey: func(key []byte) (bool, error) { return scan.groups.selectsRunKey(key), ctx.Err() },
		}
		plan, err := scan.service.planLargeMerge(ctx, reader, inputs, scan.groups.listKeyPrefixes())
		return plan.omitLongLabels(scan.snapshot, window.Partition, window.End), err
	})
}

// formatShardsKey identifies the shards of a window. While its record is unchanged, shards are only added.
func formatShardsKey(window *state.LargeWindow, inputs merge.LargeInputs) string {
	return fmt.Sprint(window.FormatName(), "/", window.Revision, "/", len(inputs.Shards), "/")
}

// planLargeMerge returns the merge of the groups that start with groupPrefixes. It sets the Keys and OpenTable of reader.
func (service *Service) planLargeMerge(
	ctx context.Context, reader *merge.LargeReader, inputs merge.LargeInputs, groupPrefixes [][]byte,
) (plan windowMerge, err error) {
	if reader.Rule == nil {
		return plan, fmt.Errorf("version %s of rule %q is unknown", reader.Window.Version, reader.Window.Rule)
	}
	reader.OpenTable = func(stored *state.Object, section state.Section) (*sortedtable.Reader, error) {
		return service.openTable(ctx, stored, section)
	}
	plan.ranges = appendPrefixRanges(nil, aggregate.AppendKeyPrefix(nil, reader.Window.Version), groupPrefixes)
	reader.Keys = sortedtable.KeyRange{Start: plan.ranges[0].Start, End: plan.ranges[len(plan.ranges)-1].End}
	plan.memoryBytes, err = reader.LimitMemory(inputs, service.merges.memoryBytes/shardMemoryDivisor)
	plan.openRows = func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		return sortedtable.Concat(func() (sortedtable.Iterator, error) {
			if len(ranges) == 0 {
				return nil, nil
			}
			reader.Keys, ranges = ranges[0], ranges[1:]
			return reader.FinalizeInputs(inputs)
		}), nil
	}
	return plan, err
}
