package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
)

const (
	// maxRunningFinalizeCount bounds the calls, other than prefetches, that hold buffers.
	maxRunningFinalizeCount = 16
	// maxFinalizeResponseBytes is the size from which the remaining items of a response count as too large.
	maxFinalizeResponseBytes = 64 << 20
	// finalizedItemOverheadBytes is the approximate fixed size of a cached item.
	finalizedItemOverheadBytes = 128
)

type finalizedItemKey struct {
	runsHash      xxh3.Uint128
	version       rules.Version
	knownRunCount int
}

// finalizer computes the rows of unsealed windows next to their runs, once for all query nodes.
type finalizer struct {
	service *Service
	items   boundedcache.Cache[finalizedItemKey, []byte]
	// prefetchLocks makes the query nodes, which all prefetch the same rows after a commit, find them in items.
	// listLocks does so for the versions of runs, which queries wait for. Both are by partition.
	prefetchLocks, listLocks []platform.Lock
	slots                    memoryPool

	versionsLock platform.Lock
	versions     atomic.Pointer[map[rules.Version]*rules.Rule]
}

func newFinalizer(service *Service, maxCacheBytes int64) *finalizer {
	scheduler := service.environment.Scheduler
	created := &finalizer{service: service, versionsLock: platform.NewLock(scheduler)}
	created.slots.scheduler, created.slots.capacityBytes = scheduler, maxRunningFinalizeCount
	created.items.MaxBytes = int(maxCacheBytes)
	created.versions.Store(new(map[rules.Version]*rules.Rule))
	for range service.environment.Settings.CountMergePartitions() {
		created.prefetchLocks = append(created.prefetchLocks, platform.NewLock(scheduler))
		created.listLocks = append(created.listLocks, platform.NewLock(scheduler))
	}
	return created
}

// handleCall serves transport.MethodFinalizeRows.
func (server *finalizer) handleCall(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := decodeFinalizeRequest(encoded)
	if err != nil {
		return nil, err
	}
	if request.kind != kindQuery {
		locks := server.prefetchLocks
		if request.kind == kindListVersions {
			locks = server.listLocks
		}
		lock := locks[uint(request.partition)%uint(len(locks))]
		cpulimit.Exclude(ctx, lock.Acquire)
		defer lock.Release()
	} else {
		release, err := server.slots.reserveMemory(ctx, 1)
		if err != nil {
			return nil, fmt.Errorf("wait for one of %d running merges of queries: %w", maxRunningFinalizeCount, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		defer release()
	}
	if request.kind == kindListVersions {
		return server.listVersions(ctx, request)
	}
	return server.finalizeWindows(ctx, request)
}

// finalizeWindows returns the response to request.
func (server *finalizer) finalizeWindows(ctx context.Context, request finalizeRequest) (response []byte, err error) {
	for _, window := range request.windows {
		if len(response) < maxFinalizeResponseBytes {
			if err := server.finalizeWindow(ctx, window); err != nil {
				return nil, err
			}
		}
		for _, item := range window.items {
			if len(response) >= maxFinalizeResponseBytes {
				item.response = []byte{statusTooLarge}
			}
			response = codec.AppendBytes(response, item.response)
		}
	}
	return response, nil
}

// findVersions returns rule versions that include those of items.
func (server *finalizer) findVersions(items []*finalizeItem) (map[rules.Version]*rules.Rule, error) {
	isUnknown := func(item *finalizeItem) bool { return (*server.versions.Load())[item.version] == nil }
	if slices.ContainsFunc(items, isUnknown) {
		server.versionsLock.Acquire()
		defer server.versionsLock.Release()
	}
	if slices.ContainsFunc(items, isUnknown) {
		versions, err := ruleset.RefreshVersions(*server.versions.Load(), server.service.environment.Meta, "")
		if err != nil {
			return nil, err
		}
		server.versions.Store(&versions)
	}
	if index := slices.IndexFunc(items, isUnknown); index >= 0 {
		return nil, fmt.Errorf("finalize rows: rule version %s is unknown", items[index].version)
	}
	return *server.versions.Load(), nil
}

// finalizeWindow sets the response of each item. The items that need the same runs share one pass over them.
func (server *finalizer) finalizeWindow(ctx context.Context, window finalizeWindow) (err error) {
	runsHash := xxh3.Hash128(window.encodedRuns)
	buildKey := func(item *finalizeItem) finalizedItemKey {
		return finalizedItemKey{runsHash: runsHash, version: item.version, knownRunCount: item.knownRunCount}
	}
	var missing []*finalizeItem
	firstItems := map[finalizedItemKey]*finalizeItem{}
	for index, item := range window.items {
		if first := firstItems[buildKey(item)]; first != nil { // Two queries of a batch have the same rule.
			window.items[index] = first
			continue
		}
		firstItems[buildKey(item)] = item
		if item.response, _ = server.items.Get(buildKey(item)); item.response == nil {
			missing = append(missing, item)
		}
	}
	pass := finalizePass{service: server.service}
	cpulimit.Exclude(ctx, func() { pass.versions, err = server.findVersions(missing) })
	slices.SortFunc(missing, func(left, right *finalizeItem) int {
		return cmp.Or(cmp.Compare(left.knownRunCount, right.knownRunCount), cmp.Compare(left.version, right.version))
	})
	for err == nil && len(missing) > 0 {
		count := 1
		for count < len(missing) && missing[count].knownRunCount == missing[0].knownRunCount {
			count++
		}
		pass.items, missing = missing[:count], missing[count:]
		if err = pass.finalizeItems(ctx, window.runs); err != nil {
			break
		}
		for _, item := range pass.items {
			server.items.Put(buildKey(item), item.response, finalizedItemOverheadBytes+cap(item.response))
		}
	}
	return err
}

// finalizePass computes items that have the same knownRunCount.
type finalizePass struct {
	service  *Service
	versions map[rules.Version]*rules.Rule
	items    []*finalizeItem // By version.
}

// finalizeItems merges the new runs. That is the whole update of a rule without members, which the client merges with its
// rows. The final value of any other rule needs all runs, which a second pass reads only for the groups of the new ones.
func (pass *finalizePass) finalizeItems(ctx context.Context, runs []merge.StoredRun) error {
	knownRunCount := pass.items[0].knownRunCount
	var ranges, touched []sortedtable.KeyRange
	for _, item := range pass.items {
		ranges = append(ranges, selectKeyPrefix(aggregate.AppendKeyPrefix(nil, item.version)))
		item.response = []byte{statusComplete}
	}
	err := pass.mergeRuns(ctx, runs[knownRunCount:], ranges, func(item *finalizeItem, groupKey, value []byte) {
		if knownRunCount == 0 || !aggregate.HasMembers(pass.versions[item.version]) {
			item.addRow(groupKey, value)
			return
		}
		key := append(aggregate.AppendKeyPrefix(nil, item.version), groupKey...)
		touched = append(touched, sortedtable.KeyRange{Start: key, End: append(key, 0)})
	})
	if err != nil || len(touched) == 0 {
		return err
	}
	return pass.mergeRuns(ctx, runs, touched, (*finalizeItem).addRow)
}

// mergeRuns calls visit for the final row of each key in the ascending, disjoint ranges.
func (pass *finalizePass) mergeRuns(
	ctx context.Context, runs []merge.StoredRun, ranges []sortedtable.KeyRange, visit func(item *finalizeItem, groupKey, value []byte),
) error {
	hasMembers := slices.ContainsFunc(pass.items, func(item *finalizeItem) bool { return aggregate.HasMembers(pass.versions[item.version]) })
	plan, err := pass.service.planRunMerge(ctx, runMerge{
		runs: runs, ranges: ranges, versions: pass.versions, hasMembers: hasMembers,
		newKeyFilter: func() func([]byte) bool { return newRangeFilter(ranges) },
	})
	if err != nil {
		return err
	}
	release, err := pass.service.merges.reserveMemory(ctx, plan.memoryBytes)
	if err != nil {
		return err
	}
	defer release()
	rows, err := plan.openRows(ranges)
	if err != nil {
		return err
	}
	items := pass.items
	return visitResultRows(rows, func(key merge.ResultKey, value []byte) error {
		for items[0].version != key.Version {
			items = items[1:]
		}
		visit(items[0], key.GroupKey, value)
		return nil
	})
}

// newRangeFilter returns a test for the ascending, disjoint ranges. It must get keys in ascending order.
func newRangeFilter(ranges []sortedtable.KeyRange) func(key []byte) bool {
	return func(key []byte) bool {
		for len(ranges) > 0 && ranges[0].End != nil && bytes.Compare(key, ranges[0].End) >= 0 {
			ranges = ranges[1:]
		}
		return len(ranges) > 0 && bytes.Compare(key, ranges[0].Start) >= 0
	}
}
