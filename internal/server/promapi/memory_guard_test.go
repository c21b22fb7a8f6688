package promapi

import (
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestMemoryGuardRequiresLargeAndGrowingHeap(t *testing.T) {
	for _, scenario := range []struct {
		livePercents []int64
		isCanceled   bool
	}{
		{[]int64{1, 65}, false}, {[]int64{1, 66, 1}, true},
		{[]int64{80, 85}, false}, {[]int64{80, 86}, true},
		{[]int64{80, 10, 66}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			readCount, isCanceled := 0, false
			stop := startMemoryGuard(100<<20, func() int64 {
				readCount++
				return scenario.livePercents[min(readCount, len(scenario.livePercents))-1] << 20
			}, func() { isCanceled = true })
			time.Sleep(time.Second)
			if err := stop(); isCanceled != scenario.isCanceled || (err != nil) != isCanceled {
				t.Errorf("%+v: canceled=%t error=%v", scenario, isCanceled, err)
			}
		})
	}
}

// The query holds several MiB, and would run until its timeout.
func TestQueryIsCanceledBeforeMemoryIsExhausted(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 1 << 20
	handler, responded := newTestHandler(makeResults(t, 1, selectAllWindows), limits), make(chan struct{})
	runtime.GC()
	runtime.GC()
	go func() {
		defer close(responded)
		query := formatRangeQuery("max_over_time(stddev_over_time(vector(1)[200s:1ms])[200s:1ms])", 60, 60)
		checkResponse(t, handler, query, http.StatusServiceUnavailable, "live heap")
	}()
	for {
		select {
		case <-responded:
			return
		case <-time.After(memoryCheckInterval):
			runtime.GC()
		}
	}
}
