package promapi

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-lookups-delay-settling.md.
func TestSmallQueryDoesNotWaitForLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 3600))
		source.scanRows = func(context.Context, query.RowSelection, func(merge.ResultKey, []byte) error) error {
			time.Sleep(20 * time.Second)
			return nil
		}
		handler := newTestHandler(source, defaultLimits)
		for range defaultLimits.MaxConcurrency {
			go sendRequest(handler, formatRangeQuery("calls", 60, 60))
		}
		synctest.Wait()
		startTime := time.Now()
		sendRequest(handler, formatRangeQuery("1", 60, 60))
		var violation error
		if elapsed := time.Since(startTime); elapsed > time.Second {
			violation = fmt.Errorf("the small query took %s, expected at most 1s", elapsed)
		}
		knownbug.ExpectFailure(t, violation)
		time.Sleep(time.Minute)
	})
}

func TestQueriesOfLargeWindowsDelayNoOtherQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 3600))
		var waiterCount atomic.Int64
		source.scanRows = func(_ context.Context, selection query.RowSelection, _ func(merge.ResultKey, []byte) error) error {
			return selection.WrapLargeLoad(func() error {
				waiterCount.Add(1)
				time.Sleep(20 * time.Second)
				return nil
			})
		}
		handler := newTestHandler(source, defaultLimits)
		for range admittedPerSlot * defaultLimits.MaxConcurrency {
			go sendRequest(handler, formatRangeQuery("calls", 60, 60))
		}
		synctest.Wait()
		startTime, expectedCount := time.Now(), int64(longWaitsPerSlot*defaultLimits.MaxConcurrency)
		sendRequest(handler, formatRangeQuery("1", 60, 60))
		if elapsed := time.Since(startTime); elapsed > 0 || waiterCount.Load() != expectedCount {
			t.Errorf("the small query took %s beside %d waiters, expected 0s and %d", elapsed, waiterCount.Load(), expectedCount)
		}
		time.Sleep(time.Minute)
	})
}
