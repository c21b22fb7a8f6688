package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/transport"
)

// rowLoader is the rowcache.Loader of one snapshot.
type rowLoader struct{ *resultCatalog }

// LoadSealed implements rowcache.Loader.
func (loader rowLoader) LoadSealed(ctx context.Context, partition int, loads []*rowcache.Load) (err error) {
	scan := resultScan{
		service: loader.service, only: loads[0].Rule, windowEnds: timeRange{start: loads[0].WindowEnd, end: loads[len(loads)-1].WindowEnd + 1},
	}
	if scan.snapshot, err = loader.readObjects(ctx, scan.windowEnds); err != nil {
		return err
	}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		index, isRequested := slices.BinarySearchFunc(loads, key.WindowEnd, func(load *rowcache.Load, end int64) int { return cmp.Compare(load.WindowEnd, end) })
		if !isRequested {
			return nil
		}
		return loads[index].Rows.AddRow(key.GroupKey, value)
	}
	return scan.readSealed(ctx, partition)
}

// LoadUnsealed implements rowcache.Loader.
func (loader rowLoader) LoadUnsealed(ctx context.Context, partition int, loads []*rowcache.Load, isPrefetch bool) error {
	runs := loads[0].Runs
	response, err := loader.service.callWorker(ctx, workerCall{
		snapshot: loader.snapshot, partition: partition, holders: runs[len(runs)-1].Object.Holders,
		method: transport.MethodFinalizeRows, request: encodeFinalizeRequest(partition, loads, isPrefetch), handle: loader.service.finalizer.handleCall,
	})
	if err != nil {
		return err
	}
	return decodeFinalizeResponse(response, loads, func(windowEnd int64, groupKey []byte) bool {
		return !merge.IsReplacedGroup(groupKey, loader.snapshot, partition, windowEnd)
	})
}

// ListVersions implements rowcache.Loader.
func (loader rowLoader) ListVersions(ctx context.Context, run merge.StoredRun) (versions []rules.Version, err error) {
	var table *sortedtable.Reader
	if cpulimit.Exclude(ctx, func() { table, err = loader.service.objects.OpenTableForScan(run.Object, run.Section) }); err != nil {
		return nil, err
	}
	rows := table.Scan(nil, nil)
	for rows.Next() {
		if version, _ := aggregate.SplitKey(rows.Key()); len(versions) == 0 || versions[len(versions)-1] != version {
			versions = append(versions, version)
		}
	}
	return versions, rows.Err()
}
