package promapi

import (
	"context"
	"fmt"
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
