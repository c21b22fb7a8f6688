package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// The cost limits of one request. docs/reference/limits.md states them.
const (
	// requestTimeout is below the 30 s after which Grafana abandons a request.
	requestTimeout        = 25 * time.Second
	maxScannedBytes       = 16 << 30
	maxConcurrentRequests = 8
	// maxTeamRequests of those may have the same teams.Reader. One scan already uses all workers.
	maxTeamRequests = 2
	// summaryTimeout is the least time that a search has for its summaries.
	summaryTimeout = 3 * time.Second
	// jobTimeout leaves time to try a block's other holder.
	jobTimeout = 10 * time.Second
	// responseTimeout lets a worker report its own timeout, so a busy worker does not count as a broken link.
	responseTimeout = 2 * time.Second
	readConcurrency = 16
)

// Searcher runs the scans of one query node. It is safe for concurrent use.
type Searcher struct {
	environment            *state.Environment
	objects                *object.Client
	openTable              func(*state.Object, state.Section) (*sortedtable.Reader, error)
	readObjects            objectReader
	lookups                []lookupClass
	readSnapshot           func() (*state.Snapshot, error)
	pages                  *traceblock.PageCache
	slots, largeTraceSlots *semaphore
	teamSlots              *sync.Map // The teams of a reader, quoted, to a *semaphore.
	bucket                 *bucketAccess
	statuses               *tracestatus.Checker
	reader                 *teams.Reader // See ForRequest.
}

// NewSearcher returns a searcher. readSnapshot must return all live records.
func NewSearcher(environment *state.Environment, objects *object.Client, readSnapshot func() (*state.Snapshot, error)) *Searcher {
	return &Searcher{
		environment: environment, objects: objects, openTable: objects.OpenTableForLookup, readSnapshot: readSnapshot,
		readObjects: newObjectReader(environment.Meta),
		slots:       newSemaphore(environment.Scheduler, maxConcurrentRequests), lookups: newLookupClasses(environment.Scheduler),
		statuses: tracestatus.NewChecker(environment, objects), pages: traceblock.NewPageCache(),
		largeTraceSlots: newSemaphore(environment.Scheduler, maxLargeTraceCount), teamSlots: new(sync.Map),
		bucket: &bucketAccess{slots: newSemaphore(environment.Scheduler, maxConcurrentRequests)},
	}
}

// StatusChecker returns the checker that computes the statuses of search results.
func (searcher *Searcher) StatusChecker() *tracestatus.Checker { return searcher.statuses }

// Coverage says how many of the blocks in a time range have no further result.
// ScannedBytes counts the index rows and row groups that were read.
type Coverage struct {
	ScannedBlockCount, BlockCount int
	ScannedBytes, TotalBytes      int64
}

// operation is one request's snapshot, deadline and progress.
type operation struct {
	Searcher  // A copy, whose openTable and readObjects have the request's caches.
	ctx       context.Context
	startTime time.Duration
	snapshot  *state.Snapshot
	coverage  Coverage
	// summaryDeadline, unless 0, replaces the cost limits. It is an elapsed time.
	summaryDeadline time.Duration
	// extraScannedBytes raises maxScannedBytes.
	extraScannedBytes int64

	hasSummaryFailed atomic.Bool
	// callTimeout is the error of a call that has waited in vain for a node's answer.
	callTimeout atomic.Pointer[error]
	// heldSlots is the semaphore of the operation's one slot.
	heldSlots                    atomic.Pointer[semaphore]
	readsBucket, lacksBucketSlot atomic.Bool
}

func (searcher *Searcher) newOperation(ctx context.Context, startTime time.Duration, slots *semaphore) *operation {
	current, cache := &operation{Searcher: *searcher.ForRequest(ctx), ctx: ctx, startTime: startTime}, searcher.objects.NewReadCache()
	current.readObjects = (&catalogCache{scheduler: searcher.environment.Scheduler, read: searcher.readObjects}).readObjects
	current.heldSlots.Store(slots)
	current.readsBucket.Store(slots == searcher.bucket.slots)
	current.openTable = func(block *state.Object, section state.Section) (*sortedtable.Reader, error) {
		if block.IsUploaded() {
			if err := current.acquireBucketSlot(); err != nil {
				return nil, err
			}
		}
		return cache.OpenTableForLookup(block, section)
	}
	return current
}

// runOperation calls run with a slot and a pinned snapshot. It calls it again if it has to wait for a bucket slot.
func runOperation[Result any](ctx context.Context, searcher *Searcher, run func(*operation) (Result, error)) (result Result, err error) {
	first := searcher.newOperation(ctx, searcher.environment.Scheduler.Uptime(), searcher.slots)
	releaseTeamSlot, err := first.acquireTeamSlot()
	if err != nil {
		return result, err
	}
	defer releaseTeamSlot()
	if result, err := runInOperationSlot(first, run); !first.lacksBucketSlot.Load() {
		return result, err
	}
	return runInOperationSlot(searcher.newOperation(ctx, first.startTime, searcher.bucket.slots), run)
}

func runInOperationSlot[Result any](current *operation, run func(*operation) (Result, error)) (result Result, err error) {
	if !current.heldSlots.Load().acquire(jobTimeout) {
		return result, &api.Error{StatusCode: http.StatusTooManyRequests, Message: fmt.Sprintf("this node is running its limit of %d scans; retry later", maxConcurrentRequests)}
	}
	defer func() { current.heldSlots.Load().release() }()
	if current.snapshot, err = current.readSnapshot(); err != nil {
		return result, err
	}
	defer current.objects.PinSnapshot(current.snapshot.Revision)()
	return run(current)
}

func (current *operation) measureElapsed() time.Duration {
	return current.environment.Scheduler.Uptime() - current.startTime
}

// runCall returns the error of call, and remembers it if a node's silence has used up some of the operation's time.
func (current *operation) runCall(call func() error) error {
	startTime := current.measureElapsed()
	err := call()
	_, isAnswer := errors.AsType[*transport.RemoteError](err)
	if err != nil && !isAnswer && current.measureElapsed()-startTime >= responseTimeout {
		current.callTimeout.Store(&err)
	}
	return err
}

// checkLimits fails once the client has disconnected or a cost limit is reached. The error is permanent only if the
// scan's own cost has caused it.
func (current *operation) checkLimits() error {
	elapsed, maxBytes := current.measureElapsed(), maxScannedBytes+current.extraScannedBytes
	if elapsed < current.summaryDeadline || elapsed < requestTimeout && current.coverage.ScannedBytes <= maxBytes {
		return current.ctx.Err()
	}
	if cause := current.callTimeout.Load(); cause != nil && current.coverage.ScannedBytes <= maxBytes {
		return fmt.Errorf("the scan reached its limit of %s while a node did not answer; retry later: %w",
			requestTimeout, *cause)
	}
	if current.reader != nil { // Its scans count no bytes.
		return newLimitError(fmt.Errorf("the scan reached its limit of %s; shorten the time range", requestTimeout))
	}
	return &api.Error{StatusCode: http.StatusUnprocessableEntity, Message: fmt.Sprintf(
		"the scan reached its limit of %s or %d GiB after %d of %d blocks; shorten the time range",
		requestTimeout, maxBytes>>30, current.coverage.ScannedBlockCount, current.coverage.BlockCount)}
}

// isLimitError reports whether err is the permanent error of checkLimits.
func isLimitError(err error) bool {
	failure, hasStatus := errors.AsType[*api.Error](err)
	return hasStatus && failure.StatusCode == http.StatusUnprocessableEntity
}

// findLastWindow returns an upper bound of the windows of a block's admitted spans.
func findLastWindow(block *state.Object, settings state.Settings) int64 {
	return cmp.Or(block.LastWindow, block.MaxTime+state.ToSeconds(settings.MaxClockSkew))
}

// findMaxEnd returns an upper bound of the end times of a block's admitted spans, in Unix nanoseconds.
func findMaxEnd(block *state.Object, settings state.Settings) uint64 {
	return uint64(findLastWindow(block, settings)+settings.WindowSeconds())*1e9 - 1
}

// isBlockBefore reports whether the catalog shows that all admitted spans of block end before times.
func isBlockBefore(block *state.Object, times TimeRange, settings state.Settings) bool {
	return findLastWindow(block, settings) < settings.AlignToWindow(times.Start)
}

// selectBlocks returns the blocks of collection, which is all blocks or one partition's, that may hold a span in times, newest first.
func (current *operation) selectBlocks(collection state.Collection, times TimeRange) ([]*state.Object, error) {
	settings := current.snapshot.Settings
	firstWindow := settings.AlignToWindow(times.Start)
	// MaxTime is the time of storage. It bounds the end times from above only, because an outage delays storage without limit.
	firstStorageTime := firstWindow - state.ToSeconds(settings.MaxClockSkew)
	snapshot, err := current.readBlocksByTime(collection, firstStorageTime, times.End-1)
	if err != nil {
		return nil, err
	}
	blocks := slices.DeleteFunc(slices.Clone(snapshot.ListObjects(collection)), func(block *state.Object) bool {
		return isBlockBefore(block, times, settings) || block.FirstWindow >= times.End
	})
	var legacyIndexes []int // Only these blocks themselves have their bounds.
	for index, block := range blocks {
		if block.LastWindow == 0 {
			legacyIndexes = append(legacyIndexes, index)
		}
	}
	err = platform.RunParallel(current.environment.Scheduler, len(legacyIndexes), readConcurrency, func(position int) error {
		index := legacyIndexes[position]
		if err := current.checkLimits(); err != nil {
			return err
		}
		table, err := current.openTable(blocks[index], blocks[index].SelectWhole())
		if err != nil {
			return err
		}
		if bounds := traceblock.GetWindowBounds(table); bounds.Last < firstWindow || bounds.First >= times.End {
			blocks[index] = nil
		}
		return nil
	})
	blocks = slices.DeleteFunc(blocks, func(block *state.Object) bool { return block == nil })
	slices.SortStableFunc(blocks, func(left, right *state.Object) int { return cmp.Compare(right.MaxTime, left.MaxTime) })
	return blocks, err
}
