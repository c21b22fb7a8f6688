package promapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
)

// clockCounter counts the checkpoints of a task. Each takes a little time, which is too short for a sleep.
type clockCounter struct {
	platform.Scheduler
	readCount atomic.Int64
}

func (counter *clockCounter) Uptime() time.Duration {
	return time.Duration(counter.readCount.Add(1)) * 10 * time.Microsecond
}

func TestEngineReachesACheckpointAtEachStepOfASubquery(t *testing.T) {
	const stepCount = 10_000
	source, counter := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 3600)), &clockCounter{}
	handler := newHandler(func(context.Context) (*results, error) { return source, nil }, defaultLimits, cpulimit.NewLimiter(counter, 4), getWindow)
	checkResponse(t, handler, formatRangeQuery("count_over_time(vector(time())[10s:1ms])", 60, 60), http.StatusOK, `"10000"`)
	if actual := counter.readCount.Load(); actual < stepCount {
		t.Errorf("the query reached %d checkpoints, expected at least %d", actual, stepCount)
	}
}
