package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/transport"
)

// ListVersions implements rowcache.Loader.
func (loader rowLoader) ListVersions(ctx context.Context, partition int, runs []merge.StoredRun) ([][]rules.Version, error) {
	request := codec.AppendVarints(nil, int64(partition), int64(kindListVersions))
	for _, run := range runs {
		request = codec.AppendBytes(codec.AppendBytes(request, appendRun(nil, run)), nil)
	}
	response, err := loader.service.callWorker(ctx, workerCall{
		snapshot: loader.snapshot, partition: partition, holders: runs[len(runs)-1].Object.Holders,
		method: transport.MethodFinalizeRows, request: request, handle: loader.service.finalizer.handleCall,
	})
	decoder, versionsByRun := codec.NewDecoder(response), make([][]rules.Version, len(runs))
	for index := range versionsByRun {
		list := codec.NewDecoder(decoder.ReadBytes())
		for list.HasMore() && list.Err() == nil {
			versionsByRun[index] = append(versionsByRun[index], rules.Version(list.ReadUvarint()))
		}
		err = cmp.Or(err, decoder.Err(), list.Err())
	}
	return versionsByRun, err
}

// listVersions returns the response to a request of kindListVersions.
func (server *finalizer) listVersions(ctx context.Context, request finalizeRequest) (response []byte, err error) {
	for _, window := range request.windows {
		if len(window.runs) != 1 {
			return nil, fmt.Errorf("list the rule versions of a window with %d runs, expected 1", len(window.runs))
		}
		key := finalizedItemKey{runsHash: xxh3.Hash128(window.encodedRuns), knownRunCount: -1} // No item has that count.
		list, isCached := server.items.Get(key)
		if !isCached {
			if list, err = server.service.encodeRunVersions(ctx, window.runs[0]); err != nil {
				return nil, err
			}
			server.items.Put(key, list, finalizedItemOverheadBytes+cap(list))
		}
		response = codec.AppendBytes(response, list)
	}
	return response, nil
}

func (service *Service) encodeRunVersions(ctx context.Context, run merge.StoredRun) (list []byte, err error) {
	table, err := service.openTable(ctx, run.Object, run.Section)
	if err != nil {
		return nil, err
	}
	release, err := service.merges.reserveMemory(ctx, table.MeasureScan(sortedtable.KeyRange{}).BufferBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	versions, err := aggregate.ListVersions(table)
	for _, version := range versions {
		list = binary.AppendUvarint(list, uint64(version))
	}
	return list, err
}
