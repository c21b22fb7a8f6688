// Package query is step 7: it answers the native API from committed objects and records.
package query

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	readConcurrency = 16
	// maxTime leaves room to add a rule's interval to any bound of a query.
	maxTime = math.MaxInt64 / 2
)

// Service answers queries and administrative requests. Errors other than *api.Error are retryable.
type Service struct {
	environment *state.Environment
	objects     *object.Client
	digests     *digest.Server
	searcher    *search.Searcher
	isStarted   atomic.Bool
	applyLock   platform.Lock
	merges      *mergeLimiter
	windows     windowCache
	memoryBytes int64
	rows        *rowcache.Cache
	finalizer   *finalizer
	batcher     *finalizeBatcher
	recent      recentResults
	large       *largeFinalizer
	usage       *usageCounter
	remoteRuns  *object.ReadCache
	pages       sortedtable.PageCache
	// traceReaders serve the queries for traces, by the partition that those had before any split.
	traceReaders   []*state.Reader
	timeline       atomic.Pointer[ruleset.Timeline]
	scheduleReader *state.Reader
	teams          ruleset.TeamsCache
}

// NewService returns a service that refuses requests until Start. memoryBytes is the node's memory, or 0 if that is unknown.
func NewService(environment *state.Environment, memoryBytes int64) *Service {
	return &Service{
		environment: environment, applyLock: platform.NewLock(environment.Scheduler), merges: newMergeLimiter(environment.Scheduler, memoryBytes),
		windows: windowCache{MaxBytes: maxWindowCacheBytes}, memoryBytes: memoryBytes,
	}
}

// Start makes the service answer requests.
func (service *Service) Start(objects *object.Client, digests *digest.Server) {
	service.objects, service.digests = objects, digests
	service.searcher, service.scheduleReader = service.newSearcher(), service.environment.NewReader()
	for range service.environment.Settings.PartitionCount {
		service.traceReaders = append(service.traceReaders, service.environment.NewReader())
	}
	service.startResultServers()
	service.isStarted.Store(true)
}

// CheckStarted fails until Start has been called.
func (service *Service) CheckStarted() error {
	if !service.isStarted.Load() {
		return errors.New("this node has not joined the cluster yet")
	}
	return nil
}

// readSnapshot returns a linearizable snapshot, so no reply is older than an earlier one.
func (service *Service) readSnapshot(catalogRanges ...meta.Range) (*state.Snapshot, error) {
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	snapshot, err := service.environment.ReadCurrentSnapshot()
	if err != nil {
		return nil, err
	}
	if snapshot.Coordinator.Revision == 0 {
		return nil, state.ErrNoCoordinator
	}
	service.recent.recordRevision(snapshot.Revision)
	if len(catalogRanges) == 0 {
		return snapshot, nil
	}
	return snapshot.ReadObjects(service.environment.Meta, catalogRanges...)
}

// timeRange is the times [start, end).
type timeRange struct{ start, end int64 }

func newTimeRange(start, end *int64) timeRange {
	bounds := timeRange{end: maxTime}
	if start != nil {
		bounds.start = min(max(*start, 0), maxTime)
	}
	if end != nil {
		bounds.end = min(max(*end, 0), maxTime)
	}
	return bounds
}

func (bounds timeRange) shift(seconds int64) timeRange {
	return timeRange{start: bounds.start + seconds, end: bounds.end + seconds}
}

// overlaps reports whether bounds holds a time in [minTime, maxTime].
func (bounds timeRange) overlaps(minTime, maxTime int64) bool {
	return bounds.start <= maxTime && minTime < bounds.end
}
