package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// maxScansPerWorker leaves half of the processors to the pipeline. It is read before the tuning
// governor changes GOMAXPROCS.
var maxScansPerWorker = min(max(runtime.GOMAXPROCS(0)/2, 1), 8)

const (
	// Reads of the bucket mostly wait. A worker reads maxBucketIndexCount indexes there at once, and scans at least
	// minBucketScanCount blocks at once, each with up to bucketReadConcurrency reads.
	maxBucketIndexCount, minBucketScanCount, bucketReadConcurrency = 48, 4, 8
)

type server struct {
	environment *state.Environment
	tables      *tableOpener
	// Uploaded blocks have their own slots, so an outage of the bucket delays no other scan.
	slots, bucketIndexSlots, bucketScanSlots *semaphore
	lastBucketTimeout                        atomic.Pointer[error]
}

// ServeJobs makes a worker scan blocks for query nodes. It starts no background work.
func ServeJobs(environment *state.Environment, objects *object.Client) {
	scheduler := environment.Scheduler
	worker := &server{
		environment: environment, tables: newTableOpener(objects), slots: newSemaphore(scheduler, maxScansPerWorker),
		bucketIndexSlots: newSemaphore(scheduler, maxBucketIndexCount),
		bucketScanSlots:  newSemaphore(scheduler, max(maxScansPerWorker, minBucketScanCount)),
	}
	handleJobs(worker, transport.MethodSearchTraces, newTraceScanner)
	handleJobs(worker, transport.MethodEstimateFilters, newCostScanner)
	handleJobs(worker, transport.MethodQueryMetrics, newMetricsScanner)
	handleJobs(worker, transport.MethodListTags, newTagScanner)
	handleJobs(worker, transport.MethodPreviewRules, (&previewScanner{windowSeconds: environment.Settings.WindowSeconds(), initialRatio: environment.Settings.SampleRatio}).beginJob)
}

func handleJobs[Parameters, Result any](
	worker *server, method transport.Method, newScanner func(Parameters, TimeRange) (jobScanner[Result], error),
) {
	transport.HandleJSON(worker.environment.Network, method, func(request job[Parameters]) (jobResponse[Result], error) {
		scanner, err := newScanner(request.Parameters, request.Times)
		if err != nil {
			return jobResponse[Result]{}, err
		}
		restoreNames(request.Blocks)
		restoreNames(request.RelatedBlocks)
		run := newJobRun(worker, request.jobScope, scanner, worker.environment.Scheduler.Uptime())
		run.scanBlocks()
		return jobResponse[Result]{jobProgress: run.progress, Result: scanner.getResult()}, nil
	})
}

// jobRun is one job on a worker.
type jobRun struct {
	*server
	jobScope
	scanner   blockScanner
	condition traceblock.Condition // That of scanner, for the job's reader.
	startTime time.Duration

	mutex    sync.Mutex
	progress jobProgress
}

func newJobRun(worker *server, scope jobScope, scanner blockScanner, startTime time.Duration) *jobRun {
	condition := restrictCondition(scope.Reader, *scanner.getCondition())
	return &jobRun{server: worker, jobScope: scope, scanner: scanner, condition: condition, startTime: startTime}
}

func (run *jobRun) measureElapsed() time.Duration {
	return run.environment.Scheduler.Uptime() - run.startTime
}

// scanBlocks starts the blocks in order, until the slice has ended or one has failed.
func (run *jobRun) scanBlocks() {
	concurrency := maxScansPerWorker
	if slices.ContainsFunc(run.Blocks, func(block jobBlock) bool { return block.Object.IsUploaded() }) {
		concurrency = maxBucketIndexCount
	}
	run.progress.Outcomes = make([]blockOutcome, len(run.Blocks))
	// The tasks of the blocks count as one request.
	request, finishRequest := run.environment.ReadLimiter.StartTask(context.Background())
	defer finishRequest()
	cpulimit.Exclude(request, func() {
		_ = platform.RunParallel(run.environment.Scheduler, len(run.Blocks), concurrency, func(index int) error {
			run.mutex.Lock()
			hasFailed := run.progress.Failure != ""
			run.mutex.Unlock()
			if !hasFailed {
				run.advanceBlock(request, index)
			}
			return nil
		})
	})
}

func (run *jobRun) advanceBlock(request context.Context, index int) {
	pass := blockPass{jobRun: run, block: &run.Blocks[index], request: request, mayPostpone: index > 0}
	outcome, err := pass.runPass()
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if err != nil {
		outcome, run.progress.Failure = outcomeFailed, cmp.Or(run.progress.Failure, err.Error())
		run.progress.HasBucketTimeout = run.progress.HasBucketTimeout || errors.Is(err, object.ErrBucketTimeout)
	}
	run.progress.Outcomes[index] = outcome
	if pass.scan.selection != nil && run.Reader == nil { // The bytes depend on hidden values.
		run.progress.ReadBytes += pass.scan.selection.GetReadBytes() + pass.scan.traceReadBytes
	}
}

// blockPass is the work of a job on one block.
type blockPass struct {
	*jobRun
	block   *jobBlock
	request context.Context
	// paced is the task of the current step.
	paced context.Context
	// mayPostpone is false for the first block, so that each job makes progress.
	mayPostpone bool
	scan        blockScan
}

// errPostponed ends a pass that has waited for its slot until the end of the slice.
var errPostponed = errors.New("the job's slice has ended")

func (pass *blockPass) isPostponed() bool {
	return pass.mayPostpone && (pass.measureElapsed() > pass.Slice || pass.scanner.isFull())
}

func (pass *blockPass) runPass() (outcome blockOutcome, err error) {
	stored := &pass.block.Object
	switch {
	case pass.block.MaxEndUnixNanos < pass.scanner.getMinEnd():
		return outcomeScanned, nil
	case pass.isPostponed():
		return outcomePending, nil
	case stored.IsUploaded():
		err = pass.runInSlot(pass.bucketIndexSlots, pass.readIndex)
		if err == nil && pass.mayHaveMatch() {
			err = pass.runInSlot(pass.bucketScanSlots, pass.scanSelection)
		}
	default:
		err = pass.runInSlot(pass.slots, func() error {
			if err := pass.readIndex(); err != nil || !pass.mayHaveMatch() {
				return err
			}
			return pass.scanSelection()
		})
	}
	switch {
	case errors.Is(err, errPostponed):
		return outcomePending, nil
	case pass.scan.isTruncated:
		return outcomeTruncated, err
	}
	return outcomeScanned, err
}

// runInSlot calls step with a slot, as a paced task. A timeout of the bucket also fails the passes that were waiting.
func (pass *blockPass) runInSlot(slots *semaphore, step func() error) error {
	previous, deadline := pass.lastBucketTimeout.Load(), pass.Timeout
	if pass.mayPostpone {
		deadline = min(deadline, pass.Slice)
	}
	if !slots.acquire(deadline - pass.measureElapsed()) {
		if pass.mayPostpone {
			return errPostponed
		}
		return fmt.Errorf("all scan slots were in use for %s", pass.Timeout)
	}
	defer slots.release()
	if latest := pass.lastBucketTimeout.Load(); latest != previous && pass.block.Object.IsUploaded() {
		return *latest
	}
	if pass.isPostponed() {
		return errPostponed
	}
	paced, finishTask := pass.environment.ReadLimiter.StartTask(pass.request)
	defer finishTask()
	var timeoutError error // An interrupted evaluator returns no error itself.
	pass.scan.checkDeadline = func() error {
		_ = paced.Err() // It is never canceled, but sleeps while the node's reads exceed their share.
		if platform.YieldOnlyProcessor(); pass.measureElapsed() > pass.Timeout {
			timeoutError = fmt.Errorf("the scan exceeded its timeout of %s", pass.Timeout)
		}
		return timeoutError
	}
	pass.paced = paced
	err := step()
	if errors.Is(err, object.ErrBucketTimeout) {
		pass.lastBucketTimeout.Store(&err)
	}
	return cmp.Or(err, timeoutError)
}

// runBucketReads is the sortedtable.ParallelRunner of an uploaded block.
func (pass *blockPass) runBucketReads(count int, read func(int) error) (err error) {
	cpulimit.Exclude(pass.paced, func() {
		err = platform.RunParallel(pass.environment.Scheduler, count, bucketReadConcurrency, read)
	})
	return err
}

// openTable returns the block's table and, for an uploaded block, the runner of its concurrent reads.
func (pass *blockPass) openTable() (table *sortedtable.Reader, runParallel sortedtable.ParallelRunner, err error) {
	stored := &pass.block.Object
	if !stored.IsUploaded() {
		table, err = pass.tables.openTable(stored)
		return table, nil, err
	}
	if cpulimit.Exclude(pass.paced, func() { table, err = pass.tables.openTable(stored) }); err != nil {
		return nil, nil, err
	}
	return table.WithLargeReads(), pass.runBucketReads, nil
}

// openRelated is blockScan.openRelated.
func (pass *blockPass) openRelated() ([]relatedTable, error) {
	tables := make([]relatedTable, len(pass.block.RelatedIndexes))
	err := pass.runBucketReads(len(tables), func(position int) (err error) {
		index := pass.block.RelatedIndexes[position]
		if index < 0 || index >= len(pass.RelatedBlocks) {
			return fmt.Errorf("related block %d is not among the job's %d", index, len(pass.RelatedBlocks))
		}
		stored := &pass.RelatedBlocks[index].Object
		if tables[position].table, err = pass.tables.openPageIndex(stored); stored.IsUploaded() {
			tables[position].runParallel = pass.runBucketReads
		}
		return err
	})
	return tables, err
}

// readIndex selects the block's row groups, and excludes the other blocks that its index covers.
func (pass *blockPass) readIndex() error {
	table, runParallel, err := pass.openTable()
	if err != nil {
		return err
	}
	condition := &pass.condition
	pass.scan.setReader(pass.Reader)
	pass.scan.table, pass.scan.times, pass.scan.isWithinTimes = table, pass.Times, pass.block.IsWithinTimes
	pass.scan.runParallel, pass.scan.openRelated = runParallel, pass.openRelated
	excluded, err := traceblock.ExcludeBlocks(table, condition, runParallel)
	if err != nil {
		return err
	}
	pass.mutex.Lock()
	pass.progress.ExcludedBlocks = append(pass.progress.ExcludedBlocks, excluded...)
	pass.mutex.Unlock()
	if !slices.Contains(excluded, traceblock.OwnBlockID) {
		pass.scan.selection, err = traceblock.SelectGroups(table, condition, pass.scanner.getMinEnd(), runParallel)
	}
	return err
}

// mayHaveMatch requires readIndex.
func (pass *blockPass) mayHaveMatch() bool {
	return pass.scan.selection != nil && !pass.scan.selection.IsEmpty()
}

func (pass *blockPass) scanSelection() error { return pass.scanner.scanBlock(&pass.scan) }
