package query

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxLargeRowsBytes is the size above which the selected rows of a large window are streamed on the query node.
	maxLargeRowsBytes = 128 << 10
	// maxLargeMergeCount large windows are finalized at once.
	maxLargeMergeCount = 4
	// trimCacheFactor is the size of the cache of trimmed shards, relative to that of the rows.
	trimCacheFactor = 4
	// After largePollTimeout a call gets statusPending, and its client repeats it. A canceled request thus starts no later merge.
	largePollTimeout = 2 * time.Second
)

// largeFinalizer computes the rows of large windows next to their shards, once for all requests and query nodes.
// A merge belongs to no request, so its rows are cached even if all its waiters have been canceled.
type largeFinalizer struct {
	service *Service
	rows    boundedcache.Cache[xxh3.Uint128, largeRows]
	// trimmedShards lets the merge after a late span read only the new shards.
	trimmedShards merge.TrimCache
	// finalize is Service.finalizeLargeWindow, except in tests.
	finalize func(ctx context.Context, request *largeRequest) (largeRows, error)

	mutex   sync.Mutex
	running map[state.RecordName]*largeMerge // By window.
	// finished is set and replaced whenever a merge ends.
	finished platform.Event
}

// largeMerge is a running merge. The mutex protects rows and err, of which one is set at its end.
type largeMerge struct {
	keys largeKeys
	rows largeRows
	err  error
}

func newLargeFinalizer(service *Service, maxCacheBytes int64) *largeFinalizer {
	created := &largeFinalizer{
		service: service, finalize: service.finalizeLargeWindow,
		running: map[state.RecordName]*largeMerge{}, finished: service.environment.Scheduler.NewEvent(),
	}
	created.rows.MaxBytes, created.trimmedShards.MaxBytes = int(maxCacheBytes), int(trimCacheFactor*maxCacheBytes)
	return created
}

// findRows returns nil unless the rows are cached. It caches them for the other key too, which the next change may leave valid.
func (server *largeFinalizer) findRows(keys largeKeys) largeRows {
	for _, key := range []xxh3.Uint128{keys.Selection, keys.Objects, keys.Commit} {
		if rows, isCached := server.rows.Get(key); isCached {
			server.addRows(keys, rows)
			return rows
		}
	}
	return nil
}

func (server *largeFinalizer) addRows(keys largeKeys, rows largeRows) {
	cachedKeys := []xxh3.Uint128{keys.Objects, keys.Commit}
	if rows[0] == statusTooLarge {
		cachedKeys = []xxh3.Uint128{keys.Selection}
	}
	for _, key := range cachedKeys {
		if _, isCached := server.rows.Get(key); !isCached {
			server.rows.Put(key, rows, finalizedItemOverheadBytes+cap(rows))
		}
	}
}

// handleCall serves transport.MethodFinalizeLargeWindow.
func (server *largeFinalizer) handleCall(ctx context.Context, encoded []byte) (response []byte, err error) {
	var request largeRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	if request.Window == nil || len(request.GroupPrefixes) == 0 {
		return nil, errors.New("the request has no window or no group_prefixes, expected both")
	}
	cpulimit.Exclude(ctx, func() { response, err = server.waitForRows(ctx, &request) })
	return response, err
}

func (server *largeFinalizer) waitForRows(ctx context.Context, request *largeRequest) (largeRows, error) {
	scheduler := server.service.environment.Scheduler
	var joined *largeMerge
	for deadline := scheduler.Uptime() + largePollTimeout; ctx.Err() == nil; {
		server.mutex.Lock()
		rows, err, finished := server.findRows(request.Keys), error(nil), server.finished
		if rows == nil && joined == nil {
			joined = server.joinMerge(request)
		} else if rows == nil {
			rows, err = joined.rows, joined.err
		}
		server.mutex.Unlock()
		if rows != nil || err != nil {
			return rows, err
		}
		if !finished.Wait(mergePollInterval) && scheduler.Uptime() >= deadline {
			return largeRows{statusPending}, nil
		}
	}
	return nil, ctx.Err()
}

// joinMerge needs the mutex. It returns the merge that computes the rows of request, or nil if none can start now.
func (server *largeFinalizer) joinMerge(request *largeRequest) *largeMerge {
	name, scheduler := request.Window.FormatName(), server.service.environment.Scheduler
	current := server.running[name]
	if current != nil && (current.keys.Objects == request.Keys.Objects || current.keys.Commit == request.Keys.Commit) {
		return current
	}
	if current != nil || len(server.running) == maxLargeMergeCount {
		return nil
	}
	started := &largeMerge{keys: request.Keys}
	server.running[name] = started
	scheduler.Go(func() {
		ctx, finishTask := server.service.Limiter().StartTask(context.Background())
		defer finishTask()
		rows, err := server.finalize(ctx, request)
		server.mutex.Lock()
		defer server.mutex.Unlock()
		if started.err = err; err == nil {
			started.rows = rows
			server.addRows(request.Keys, rows)
		}
		delete(server.running, name)
		server.finished.Set()
		server.finished = scheduler.NewEvent()
	})
	return started
}

// finalizeLargeWindow returns statusTooLarge as soon as the rows exceed maxLargeRowsBytes.
func (service *Service) finalizeLargeWindow(ctx context.Context, request *largeRequest) (largeRows, error) {
	defer service.objects.PinSnapshot(request.Revision)()
	versions, err := service.finalizer.findVersions([]*finalizeItem{{version: request.Window.Version}})
	if err != nil {
		return nil, err
	}
	reader := &merge.LargeReader{
		Window: request.Window, Rule: versions[request.Window.Version], SelectsKey: func([]byte) (bool, error) { return true, ctx.Err() },
		TrimmedShards: &service.large.trimmedShards,
	}
	plan, err := service.planLargeMerge(ctx, reader, request.listInputs(), request.GroupPrefixes)
	if err != nil {
		return nil, err
	}
	release, err := service.merges.reserveMemory(ctx, plan.memoryBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	rows, err := plan.openRows(plan.ranges)
	if err != nil {
		return nil, err
	}
	response := largeRows{statusComplete}
	for rows.Next() {
		response = codec.AppendBytes(codec.AppendBytes(response, merge.DecodeResultKey(rows.Key()).GroupKey), rows.Value())
		if len(response) > maxLargeRowsBytes {
			return largeRows{statusTooLarge}, nil
		}
	}
	return response, rows.Err()
}
