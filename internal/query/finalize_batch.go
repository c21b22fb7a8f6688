package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// Up to maxRunningBatchCount calls of queries run for one partition, so one large rule does not delay all others.
	maxRunningBatchCount = 2
	// A call takes the waiting queries until it has maxBatchItemCount items.
	maxBatchItemCount = 256
)

// batchedCall is the part of a call of transport.MethodFinalizeRows that one query waits for.
type batchedCall struct {
	ctx      context.Context
	snapshot *state.Snapshot
	items    []requestedItem
	finished platform.Event
	// responses and err are set before finished. Neither is if the query must make a call of its own.
	responses [][]byte
	err       error
}

// finalizeBatcher joins the calls that concurrent queries make for one partition. A worker then decodes each page once for
// all their rules, which matters when a query node starts with an empty cache. A call outlasts its canceled queries, because
// the worker continues it. Their successors thus wait here, and do not lengthen the queue of a slow worker.
type finalizeBatcher struct {
	scheduler platform.Scheduler
	limiter   *cpulimit.Limiter
	// callWorker returns the response of each of items.
	callWorker func(ctx context.Context, snapshot *state.Snapshot, partition int, items []requestedItem) ([][]byte, error)

	mutex         sync.Mutex
	waiting       map[int][]*batchedCall // By partition.
	runningCounts map[int]int
}

// fetchItems has the result of callWorker.
func (batcher *finalizeBatcher) fetchItems(ctx context.Context, snapshot *state.Snapshot, partition int, items []requestedItem) ([][]byte, error) {
	call := &batchedCall{ctx: ctx, snapshot: snapshot, items: items, finished: batcher.scheduler.NewEvent()}
	batcher.mutex.Lock()
	batcher.waiting[partition] = append(batcher.waiting[partition], call)
	canStart := batcher.runningCounts[partition] < maxRunningBatchCount
	if canStart {
		batcher.runningCounts[partition]++
	}
	batcher.mutex.Unlock()
	if canStart {
		batcher.startNextBatch(partition)
	}
	cpulimit.Exclude(ctx, func() {
		for isFinished := false; !isFinished && ctx.Err() == nil; {
			isFinished = call.finished.Wait(mergePollInterval)
		}
	})
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case call.responses == nil && call.err == nil:
		return batcher.callWorker(ctx, snapshot, partition, items)
	}
	return call.responses, call.err
}

// startNextBatch starts one of the running calls, or ends it if no query waits.
func (batcher *finalizeBatcher) startNextBatch(partition int) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	waiting := slices.DeleteFunc(batcher.waiting[partition], func(call *batchedCall) bool { return call.ctx.Err() != nil })
	callCount := 0
	for itemCount := 0; callCount < len(waiting) && itemCount < maxBatchItemCount; callCount++ {
		itemCount += len(waiting[callCount].items)
	}
	if batcher.waiting[partition] = slices.Clone(waiting[callCount:]); callCount == 0 {
		batcher.runningCounts[partition]--
		return
	}
	batcher.scheduler.Go(func() {
		defer batcher.startNextBatch(partition)
		batcher.runBatch(partition, waiting[:callCount])
	})
}

func (batcher *finalizeBatcher) runBatch(partition int, calls []*batchedCall) {
	type batchItem struct {
		requestedItem
		response *[]byte
	}
	var batch []batchItem
	responses, snapshot := make([][][]byte, len(calls)), calls[len(calls)-1].snapshot
	for callIndex, call := range calls {
		responses[callIndex] = make([][]byte, len(call.items))
		for index, item := range call.items {
			batch = append(batch, batchItem{requestedItem: item, response: &responses[callIndex][index]})
		}
	}
	slices.SortStableFunc(batch, func(left, right batchItem) int {
		return cmp.Or(cmp.Compare(left.windowEnd, right.windowEnd), cmp.Compare(len(left.runs), len(right.runs)))
	})
	items := make([]requestedItem, len(batch))
	for index := range batch {
		items[index] = batch[index].requestedItem
	}
	ctx, finishTask := batcher.limiter.StartTask(context.Background())
	defer finishTask()
	batchResponses, err := batcher.callWorker(ctx, snapshot, partition, items)
	for index, response := range batchResponses {
		*batch[index].response = response
	}
	for index, call := range calls {
		if err == nil {
			call.responses = responses[index]
		} else if len(calls) == 1 || errors.Is(err, errWorkerOverloaded) { // Any other failure may concern only one query's rule.
			call.err = err
		}
		call.finished.Set()
	}
}
