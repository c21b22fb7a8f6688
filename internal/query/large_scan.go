package query

import (
	"context"
	"fmt"

	"github.com/spanfold/spanfold/internal/aggregate"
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
		if window.Partition != partition || !scan.selectsLargeWindow(window) {
			continue
		}
		// While the record is unchanged, shards are only added.
		shardCount := len(scan.snapshot.ListObjects(window.SelectShards()))
		inputsKey := fmt.Sprint(window.FormatName(), "/", window.Revision, "/", shardCount, "/") +
			joinRunNames(scan.listUnsealedRuns(partition)[window.End])
		readRows := func(visit rowVisitor) error { return scan.mergeLargeWindow(ctx, window, visit) }
		if err := scan.readThroughCache(window.End, inputsKey, readRows); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) mergeLargeWindow(ctx context.Context, window *state.LargeWindow, visit rowVisitor) error {
	reader := merge.LargeReader{
		Window: window, Rule: scan.versions[window.Version], OpenTable: scan.service.objects.OpenTableForLookup,
		SelectsKey: func(key []byte) (bool, error) { return scan.groups.selectsRunKey(key), ctx.Err() },
	}
	if reader.Rule == nil {
		return fmt.Errorf("version %s of rule %q is unknown", window.Version, window.Rule)
	}
	keyPrefix := aggregate.AppendKeyPrefix(nil, window.Version)
	for _, reader.Keys = range appendPrefixRanges(nil, keyPrefix, scan.groups.listKeyPrefixes()) {
		rows, err := reader.ReadRows(scan.snapshot)
		if err != nil {
			return err
		}
		if err := visitResultRows(rows, visit); err != nil {
			return err
		}
	}
	return nil
}
