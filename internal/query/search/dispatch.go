package search

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// A scan has rounds, each with at most one job per worker. Most need one. Between rounds, all workers learn how old a
// match may be, and the blocks of a failed job go to their other holders.
const (
	// The slice and the number of blocks of a job begin with these values, and grow by roundGrowth.
	firstSlice, maxSlice                 = 250 * time.Millisecond, 2 * time.Second
	firstJobBlockCount, maxJobBlockCount = 256, 4096
	roundGrowth                          = 4
	// maxBucketTimeouts is the number of workers that tell an outage of the bucket from a failure of one worker's link.
	maxBucketTimeouts = 2
)

// scanRequest describes one scan to scanBlocks. The calls of its functions do not overlap.
type scanRequest[Parameters, Result any] struct {
	method transport.Method
	times  TimeRange
	// getParameters is called once per round.
	getParameters func() Parameters
	addResult     func(Result)
	// getMinEnd, unless nil, is that of blockScanner, over all results.
	getMinEnd func() uint64
	// isDone, unless nil, ends the scan after a round.
	isDone func() bool
	// maxSlice, unless 0, replaces the constant.
	maxSlice time.Duration
	// relatedSeconds, unless 0, makes each job list the blocks that were stored within that time of its own.
	relatedSeconds int64
}

// pendingBlock is a block that a scan still has to read.
type pendingBlock struct {
	*state.Object
	maxEndUnixNanos uint64
	// indexHolder, unless nil, is a block whose index may exclude this one.
	indexHolder *pendingBlock
	isFinished  bool
	// failedWorkers have caused failure.
	failedWorkers []*state.Worker
	failure       error
}

// dispatcher assigns the blocks of one scan to workers.
type dispatcher struct {
	*operation
	workers []*state.Worker
	pending []*pendingBlock // In the order of the scan.
	// hasFailed marks the workers that are tried last.
	hasFailed       map[*state.Worker]bool
	isReadingBucket bool
	related         *relatedBlocks // Nil unless the request needs them.
	// bucketTimeout is the last of bucketTimeoutCount such failures.
	bucketTimeout      error
	bucketTimeoutCount int
}

// assignment is the blocks of one job.
type assignment struct {
	worker *state.Worker
	blocks []*pendingBlock
	bytes  int64
	// isLastAttempt is true if one of blocks has no other holder left.
	isLastAttempt bool
}

func (current *operation) newDispatcher(blocks []*state.Object) *dispatcher {
	created := &dispatcher{operation: current, workers: current.environment.View.Get().Workers, hasFailed: map[*state.Worker]bool{}}
	for _, worker := range created.workers {
		created.hasFailed[worker] = worker.Unreachable
	}
	indexHolders := map[string]*pendingBlock{} // The latest one of each partition, in the order of the scan.
	for _, block := range blocks {
		added := &pendingBlock{Object: block, maxEndUnixNanos: findMaxEnd(block, current.snapshot.Settings)}
		partition := findBlockPartition(block.Name)
		if holder := indexHolders[partition]; block.IndexedSince != 0 {
			indexHolders[partition] = added
		} else if holder != nil && holder.IndexedSince <= block.MaxTime && block.MaxTime <= holder.MaxTime {
			added.indexHolder = holder
		}
		created.pending = append(created.pending, added)
		current.coverage.BlockCount, current.coverage.TotalBytes = current.coverage.BlockCount+1, current.coverage.TotalBytes+block.Size
	}
	return created
}

// scanBlocks scans blocks in about their order, and returns those that it has not finished. If no holder can scan a
// block, the scan fails. The first uploaded block waits for the blocks before it, so a scan that they complete does not
// read the bucket.
func scanBlocks[Parameters, Result any](
	current *operation, request scanRequest[Parameters, Result], blocks []*state.Object,
) (unfinished []*pendingBlock, err error) {
	scan := current.newDispatcher(blocks)
	if request.relatedSeconds != 0 {
		if scan.related, err = current.readRelatedBlocks(blocks, request.relatedSeconds); err != nil {
			return scan.pending, err
		}
	}
	slice, blockCount := firstSlice, firstJobBlockCount
	for {
		var minEnd uint64
		if request.getMinEnd != nil {
			minEnd = request.getMinEnd()
		}
		scan.pending = slices.DeleteFunc(scan.pending, func(block *pendingBlock) bool {
			if block.maxEndUnixNanos < minEnd {
				scan.finishBlock(block)
			}
			return block.isFinished
		})
		if len(scan.pending) == 0 || request.isDone != nil && request.isDone() {
			return scan.pending, nil
		}
		assignments, err := scan.assignBlocks(blockCount * len(scan.workers))
		if err != nil {
			return scan.pending, err
		}
		parameters, responses := request.getParameters(), make([]jobResponse[Result], len(assignments))
		failures := make([]error, len(assignments))
		_ = platform.RunParallel(current.environment.Scheduler, len(assignments), len(assignments), func(index int) error {
			scope, target := scan.describeJob(assignments[index], request.times, slice), assignments[index].worker.FormatTarget()
			scope.Reader = current.reader
			failures[index] = current.runCall(func() (err error) {
				responses[index], err = transport.CallJSON[jobResponse[Result]](current.environment.Network, target,
					request.method, scope.Timeout+responseTimeout, job[Parameters]{jobScope: scope, Parameters: parameters})
				return err
			})
			return nil
		})
		var excluded []traceblock.BlockID
		for index, response := range responses {
			if scan.recordProgress(assignments[index], response.jobProgress, failures[index]) {
				request.addResult(response.Result)
				excluded = append(excluded, response.ExcludedBlocks...)
			}
		}
		scan.excludeBlocks(excluded)
		slice, blockCount = min(slice*roundGrowth, cmp.Or(request.maxSlice, maxSlice)), min(blockCount*roundGrowth, maxJobBlockCount)
	}
}

// selectReadyBlocks returns the next round's blocks.
func (scan *dispatcher) selectReadyBlocks(maxCount int) (ready []*pendingBlock, err error) {
	for _, block := range scan.pending {
		if block.indexHolder != nil && !block.indexHolder.isFinished {
			continue
		}
		if len(ready) == max(maxCount, 1) || block.IsUploaded() && len(ready) > 0 && !scan.isReadingBucket {
			break
		}
		if block.IsUploaded() && !scan.isReadingBucket {
			if scan.isReadingBucket, err = true, scan.acquireBucketSlot(); err != nil {
				return nil, err
			}
		}
		ready = append(ready, block)
	}
	return ready, nil
}

// assignBlocks returns the jobs of the next round.
func (scan *dispatcher) assignBlocks(maxCount int) ([]*assignment, error) {
	if scan.bucketTimeout != nil && scan.bucketTimeoutCount >= min(maxBucketTimeouts, len(scan.workers)) {
		return nil, scan.bucketTimeout
	}
	if err := scan.checkLimits(); err != nil {
		return nil, cmp.Or(scan.bucketTimeout, err) // After a timeout of the bucket, a shorter time range would not help.
	}
	ready, err := scan.selectReadyBlocks(maxCount)
	if err != nil {
		return nil, err
	}
	assignments := make([]*assignment, len(scan.workers))
	for index, worker := range scan.workers {
		assignments[index] = &assignment{worker: worker}
	}
	var candidates []*assignment
	for _, block := range ready {
		candidates = slices.DeleteFunc(append(candidates[:0], assignments...), func(candidate *assignment) bool {
			canRead := block.IsUploaded() || slices.Contains(block.Holders, candidate.worker.ID)
			return !canRead || slices.Contains(block.failedWorkers, candidate.worker)
		})
		if len(candidates) == 0 {
			return nil, errors.Join(fmt.Errorf("no worker could scan block %s", block.Name), block.failure)
		}
		isLastAttempt := len(candidates) == 1
		selected := scan.selectAssignment(candidates, block)
		selected.blocks, selected.bytes = append(selected.blocks, block), selected.bytes+block.Size
		selected.isLastAttempt = selected.isLastAttempt || isLastAttempt
	}
	return slices.DeleteFunc(assignments, func(assigned *assignment) bool { return len(assigned.blocks) == 0 }), nil
}

// selectAssignment overwrites candidates. An uploaded block always goes to the same worker, which caches its page index.
func (scan *dispatcher) selectAssignment(candidates []*assignment, block *pendingBlock) *assignment {
	hasFailed := func(candidate *assignment) bool { return scan.hasFailed[candidate.worker] }
	if slices.ContainsFunc(candidates, func(candidate *assignment) bool { return !hasFailed(candidate) }) {
		candidates = slices.DeleteFunc(candidates, hasFailed)
	}
	if block.IsUploaded() && scan.related != nil { // Blocks that are close in time have the same related blocks.
		return candidates[xxh3.HashStringSeed(findBlockPartition(block.Name), uint64(block.MaxTime/(8*relatedSeconds)))%uint64(len(candidates))]
	}
	if block.IsUploaded() {
		return candidates[xxh3.HashString(block.Name)%uint64(len(candidates))]
	}
	return slices.MinFunc(candidates, func(left, right *assignment) int { return cmp.Compare(left.bytes, right.bytes) })
}

func (scan *dispatcher) describeJob(assigned *assignment, times TimeRange, slice time.Duration) jobScope {
	scope := jobScope{Times: times, Slice: slice, Timeout: max(requestTimeout-scan.measureElapsed(), 0)}
	if !assigned.isLastAttempt {
		scope.Timeout = min(scope.Timeout, jobTimeout)
	}
	for _, block := range assigned.blocks {
		added := describeBlock(block.Object)
		added.MaxEndUnixNanos = block.maxEndUnixNanos
		added.IsWithinTimes = block.FirstWindow >= times.Start && int64(block.maxEndUnixNanos/1e9) < times.End
		scope.Blocks = append(scope.Blocks, added)
	}
	if scan.related != nil {
		scan.related.addToJob(&scope, assigned.blocks)
	}
	return scope
}

// recordProgress reports whether the job has a result. failure is the error of its call.
func (scan *dispatcher) recordProgress(assigned *assignment, progress jobProgress, failure error) (hasResult bool) {
	hasResult = failure == nil && len(progress.Outcomes) == len(assigned.blocks)
	switch {
	case !hasResult:
		failure = cmp.Or(failure, errors.New("the response has the wrong number of outcomes"))
		progress = jobProgress{Outcomes: slices.Repeat([]blockOutcome{outcomeFailed}, len(assigned.blocks))}
	case progress.HasBucketTimeout:
		failure = fmt.Errorf("%s: %w: %s", assigned.worker.ID, object.ErrBucketTimeout, progress.Failure)
		scan.bucketTimeout, scan.bucketTimeoutCount = failure, scan.bucketTimeoutCount+1
	default:
		failure = errors.New(progress.Failure)
	}
	scan.coverage.ScannedBytes += progress.ReadBytes
	for index, block := range assigned.blocks {
		switch progress.Outcomes[index] {
		case outcomePending:
		case outcomeFailed:
			scan.hasFailed[assigned.worker], block.failedWorkers = true, append(block.failedWorkers, assigned.worker)
			block.failure = errors.Join(block.failure, fmt.Errorf("%s: %w", assigned.worker.ID, failure))
		case outcomeScanned:
			scan.finishBlock(block)
		default:
			block.isFinished = true
		}
	}
	return hasResult
}

// finishBlock records that block has no further result.
func (scan *dispatcher) finishBlock(block *pendingBlock) {
	if !block.isFinished {
		block.isFinished = true
		scan.coverage.ScannedBlockCount++
	}
}

func (scan *dispatcher) excludeBlocks(ids []traceblock.BlockID) {
	slices.Sort(ids)
	for index := 0; index < len(scan.pending) && len(ids) > 0; index++ {
		block := scan.pending[index]
		if _, isExcluded := slices.BinarySearch(ids, traceblock.ComputeBlockID(block.Name)); isExcluded {
			scan.finishBlock(block)
		}
	}
}
