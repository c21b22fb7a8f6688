package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// sharedCoreShare is the part of its cores that a worker or collector gives to reads.
	sharedCoreShare = 0.5
	// These divide the node's memory, which counts as assumedMemoryBytes if it is unknown.
	sharedRowCacheDivisor, dedicatedRowCacheDivisor = 12, 4
	finalizerCacheDivisor, pageCacheDivisor         = 96, 48
	remoteRunCacheDivisor                           = 24
	largeCacheDivisor                               = 192
	assumedMemoryBytes                              = 2 << 30
)

func (service *Service) runsPipeline() bool {
	self := &service.environment.Self
	return self.HasRole(state.RoleWorker) || self.HasRole(state.RoleCollector)
}

// LimitCPU gives the reads of a worker or collector their share of its coreCount cores. It must precede all other calls.
func (service *Service) LimitCPU(coreCount int) {
	if service.runsPipeline() {
		service.environment.ReadLimiter = cpulimit.NewLimiter(service.environment.Scheduler, sharedCoreShare*float64(coreCount))
	}
}

// Limiter returns the limiter that all reads of this node share, which may be nil.
func (service *Service) Limiter() *cpulimit.Limiter { return service.environment.ReadLimiter }

// startResultServers creates the caches of results, and serves the calls of other nodes' queries for them.
func (service *Service) startResultServers() {
	environment, memoryBytes := service.environment, cmp.Or(service.memoryBytes, assumedMemoryBytes)
	rowCacheBytes := memoryBytes / dedicatedRowCacheDivisor
	if service.runsPipeline() {
		rowCacheBytes = memoryBytes / sharedRowCacheDivisor
	}
	service.pages.MaxBytes = int(memoryBytes / pageCacheDivisor)
	service.remoteRuns = service.objects.NewReadCacheOfSize(int(memoryBytes / remoteRunCacheDivisor))
	service.rows = rowcache.New(environment.Scheduler, service.Limiter(), rowCacheBytes)
	service.finalizer, service.usage = newFinalizer(service, memoryBytes/finalizerCacheDivisor), newUsageCounter(service)
	service.batcher = &finalizeBatcher{
		scheduler: environment.Scheduler, limiter: service.Limiter(), waiting: map[int][]*batchedCall{}, runningCounts: map[int]int{},
		callWorker: func(ctx context.Context, snapshot *state.Snapshot, partition int, items []requestedItem) ([][]byte, error) {
			return service.fetchFinalRows(ctx, snapshot, partition, items, false)
		},
	}
	service.recent.openLatest, service.recent.openCurrent, service.recent.isPrefetching = service.openLatestResults, service.openCurrentResults, service.rows.IsPrefetching
	service.large = newLargeFinalizer(service, memoryBytes/largeCacheDivisor)
	if environment.Self.HasRole(state.RoleWorker) {
		service.serveWorkerCalls(transport.MethodFinalizeLargeWindow, service.large.handleCall)
		service.serveWorkerCalls(transport.MethodFinalizeRows, service.finalizer.handleCall)
		service.serveWorkerCalls(transport.MethodMeasureRows, service.usage.handleCall)
		prober := &nodeProber{environment: environment, roundLock: platform.NewLock(environment.Scheduler)}
		transport.HandleJSON(environment.Network, transport.MethodConfirmNodes, prober.confirmNodes)
		transport.HandleJSON(environment.Network, transport.MethodRelayProbes, prober.relayProbes)
	}
}

// excludedReader reads a section of an object, and charges no task for the wait.
type excludedReader struct {
	ctx    context.Context
	read   func(stored *state.Object, offset, size int64) ([]byte, error)
	object *state.Object
	offset int64
}

func (reader excludedReader) ReadAt(buffer []byte, offset int64) (_ int, err error) {
	var data []byte
	cpulimit.Exclude(reader.ctx, func() { data, err = reader.read(reader.object, reader.offset+offset, int64(len(buffer))) })
	return copy(buffer, data), err
}

func isRun(stored *state.Object) bool {
	return strings.HasPrefix(stored.Name, string(state.CollectionRuns)+".")
}

// openTable is object.Client.OpenTableForLookup for the task of ctx, with the page cache.
func (service *Service) openTable(ctx context.Context, stored *state.Object, section state.Section) (table *sortedtable.Reader, err error) {
	cpulimit.Exclude(ctx, func() { table, err = service.objects.OpenTableForLookup(stored, section) })
	if err != nil {
		return nil, err
	}
	source := excludedReader{ctx: ctx, read: service.objects.Read, object: stored, offset: section.Offset}
	// After a partition has moved, all calls for it need the same remote runs, and the page cache omits most of their bytes.
	if self := &service.environment.Self; self.HasRole(state.RoleWorker) && !slices.Contains(stored.Holders, self.ID) && isRun(stored) {
		source.read = service.remoteRuns.Read
	}
	table = table.WithSource(source)
	return table.WithPageCache(&service.pages, sortedtable.TableKey{Name: stored.Name, Offset: section.Offset}), nil
}
