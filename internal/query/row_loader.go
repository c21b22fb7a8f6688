package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/state"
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
func (loader rowLoader) LoadUnsealed(ctx context.Context, partition int, loads []*rowcache.Load, isPrefetch bool) (err error) {
	items := make([]requestedItem, len(loads))
	for index, load := range loads {
		items[index] = requestedItem{windowEnd: load.WindowEnd, runs: load.Runs, version: load.Rule.Version, knownRunCount: load.KnownRunCount}
	}
	var responses [][]byte
	if isPrefetch {
		responses, err = loader.service.fetchFinalRows(ctx, loader.snapshot, partition, items, true)
	} else {
		responses, err = loader.service.batcher.fetchItems(ctx, loader.snapshot, partition, items)
	}
	for index := 0; err == nil && index < len(loads); index++ {
		err = decodeFinalRows(responses[index], &loads[index].Rows, func(groupKey []byte) bool {
			return !merge.IsReplacedGroup(groupKey, loader.snapshot, partition, loads[index].WindowEnd)
		})
	}
	return err
}

// fetchFinalRows returns the response of each of items.
func (service *Service) fetchFinalRows(ctx context.Context, snapshot *state.Snapshot, partition int, items []requestedItem, isPrefetch bool) ([][]byte, error) {
	runs := items[0].runs
	response, err := service.callWorker(ctx, workerCall{
		snapshot: snapshot, partition: partition, holders: runs[len(runs)-1].Object.Holders,
		method: transport.MethodFinalizeRows, request: encodeFinalizeRequest(partition, items, isPrefetch), handle: service.finalizer.handleCall,
	})
	decoder, responses := codec.NewDecoder(response), make([][]byte, len(items))
	for index := range responses {
		responses[index] = decoder.ReadBytes()
	}
	return responses, cmp.Or(err, decoder.Err())
}
