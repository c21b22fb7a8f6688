package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	finalizeTimeout = 3 * time.Second
	prefetchTimeout = 30 * time.Second
	// A worker that has not answered a call gets no other for finalizerRetryDelay.
	finalizerRetryDelay = 10 * time.Second
)

// failedFinalizers remembers the workers that have not answered.
type failedFinalizers struct {
	mutex   sync.Mutex
	retryAt map[state.Process]time.Duration
}

func (failed *failedFinalizers) contains(worker state.Process, now time.Duration) bool {
	failed.mutex.Lock()
	defer failed.mutex.Unlock()
	if now >= failed.retryAt[worker] {
		delete(failed.retryAt, worker)
	}
	return now < failed.retryAt[worker]
}

func (failed *failedFinalizers) addWorker(worker state.Process, now time.Duration) {
	failed.mutex.Lock()
	defer failed.mutex.Unlock()
	if failed.retryAt == nil {
		failed.retryAt = map[state.Process]time.Duration{}
	}
	failed.retryAt[worker] = now + finalizerRetryDelay
}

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

// LoadUnsealed implements rowcache.Loader. If no worker computes the rows for a query, this node does.
func (loader rowLoader) LoadUnsealed(ctx context.Context, partition int, loads []*rowcache.Load, isPrefetch bool) (err error) {
	request := encodeFinalizeRequest(partition, loads, isPrefetch)
	var response []byte
	cpulimit.Exclude(ctx, func() { response, err = loader.callFinalizer(partition, loads, request, isPrefetch) })
	if err != nil && !isPrefetch {
		var decoded finalizeRequest
		if decoded, err = decodeFinalizeRequest(request); err == nil {
			response, err = loader.service.finalizer.finalizeWindows(ctx, decoded)
		}
	}
	if err != nil {
		return err
	}
	return decodeFinalizeResponse(response, loads, func(windowEnd int64, groupKey []byte) bool {
		return !merge.IsReplacedGroup(groupKey, loader.snapshot, partition, windowEnd)
	})
}

// selectWorker returns the partition's worker, which normally holds a copy of its objects, or else the first of
// alternatives. It skips those that are unreachable or have just failed, and returns nil if none remains.
func (service *Service) selectWorker(snapshot *state.Snapshot, partition int, alternatives []string) *state.Node {
	candidates, now := alternatives, service.environment.Scheduler.Uptime()
	if assignments := snapshot.Coordinator.Assignments; partition < len(assignments) {
		candidates = slices.Concat(assignments[partition:partition+1], alternatives)
	}
	for _, id := range candidates {
		worker := snapshot.FindNode(id)
		if worker != nil && worker.HasRole(state.RoleWorker) && snapshot.IsReachable(id) && !service.failedFinalizers.contains(worker.Process, now) {
			return worker
		}
	}
	return nil
}

func (loader rowLoader) callFinalizer(partition int, loads []*rowcache.Load, request []byte, isPrefetch bool) ([]byte, error) {
	environment, holders := loader.service.environment, loads[0].Runs[len(loads[0].Runs)-1].Object.Holders
	worker, timeout := loader.service.selectWorker(loader.snapshot, partition, holders), finalizeTimeout
	switch {
	case worker == nil:
		return nil, fmt.Errorf("neither the worker of partition %d nor one of %v is reachable", partition, holders)
	case worker.Process == environment.Self.Process:
		return loader.service.finalizer.handleCall(request)
	case isPrefetch:
		timeout = prefetchTimeout
	}
	response, err := environment.Network.Call(worker.FormatTarget(), transport.MethodFinalizeRows, timeout, request)
	if _, hasAnswered := errors.AsType[*transport.RemoteError](err); err != nil && !hasAnswered {
		loader.service.failedFinalizers.addWorker(worker.Process, environment.Scheduler.Uptime())
	}
	return response, err
}
