package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

func TestConcurrentQueriesShareCalls(t *testing.T) {
	const queryCount, failingVersion = 20, 7
	errRule := errors.New("one rule fails")
	for _, hasFailure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int64
			batcher := &finalizeBatcher{scheduler: platform.NewSystemScheduler(), waiting: map[int][]*batchedCall{}, runningCounts: map[int]int{}}
			batcher.callWorker = func(_ context.Context, _ *state.Snapshot, _ int, items []requestedItem) (responses [][]byte, err error) {
				callCount.Add(1)
				time.Sleep(time.Second)
				for _, item := range items {
					if responses = append(responses, []byte{byte(item.version), byte(item.windowEnd)}); hasFailure && item.version == failingVersion {
						err = errRule
					}
				}
				return responses, err
			}
			var queries sync.WaitGroup
			for version := range rules.Version(queryCount) {
				queries.Go(func() {
					actual, err := batcher.fetchItems(t.Context(), nil, 0, []requestedItem{{version: version, windowEnd: 1}, {version: version, windowEnd: 2}})
					expected, isFailing := [][]byte{{byte(version), 1}, {byte(version), 2}}, hasFailure && version == failingVersion
					if isFailing != (err != nil) || !isFailing && !slices.EqualFunc(actual, expected, slices.Equal) {
						t.Errorf("version %d: responses=%v error=%v, expected %v and isFailing=%t", version, actual, err, expected, isFailing)
					}
				})
				synctest.Wait()
			}
			if queries.Wait(); !hasFailure && callCount.Load() != maxRunningBatchCount+1 {
				t.Errorf("the queries made %d calls, expected %d", callCount.Load(), maxRunningBatchCount+1)
			}
		})
	}
}
