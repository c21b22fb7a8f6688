package search

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// failurePenalty exceeds any number of calls in progress, so a worker that failed is tried last.
const failurePenalty = 1 << 16

// maxBucketTimeouts is the number of workers that tell an outage of the bucket from a failure of one worker's link.
const maxBucketTimeouts = 2

// balancer spreads the jobs of one request over the holders of their blocks.
type balancer struct {
	workers []*state.Worker
	mutex   sync.Mutex
	loads   map[*state.Worker]int // Calls in progress, plus penalties.
}

func newBalancer(workers []*state.Worker) *balancer {
	created := &balancer{workers: workers, loads: map[*state.Worker]int{}}
	for _, worker := range workers {
		if worker.Unreachable {
			created.loads[worker] = failurePenalty
		}
	}
	return created
}

// callHolder tries call on the holders of block, least loaded first, until it succeeds.
// Any worker can scan an uploaded block.
func (pool *balancer) callHolder(block *state.Object, call func(target string, isLastHolder bool) error) error {
	holders := slices.DeleteFunc(slices.Clone(pool.workers), func(worker *state.Worker) bool {
		return !block.IsUploaded() && !slices.Contains(block.Holders, worker.ID)
	})
	failure := fmt.Errorf("no worker could scan block %s", block.Name)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for timeoutCount := 0; len(holders) > 0 && timeoutCount < maxBucketTimeouts; holders = holders[1:] {
		slices.SortStableFunc(holders, func(left, right *state.Worker) int { return cmp.Compare(pool.loads[left], pool.loads[right]) })
		holder := holders[0]
		pool.loads[holder]++
		pool.mutex.Unlock()
		err := call(holder.FormatTarget(), len(holders) == 1)
		pool.mutex.Lock()
		if pool.loads[holder]--; err == nil {
			return nil
		}
		pool.loads[holder] += failurePenalty
		if errors.Is(err, object.ErrBucketTimeout) {
			timeoutCount++
		}
		failure = fmt.Errorf("%w; %s: %w", failure, holder.ID, err)
	}
	return failure
}
