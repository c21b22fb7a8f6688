package promapi

import (
	"context"
	"math"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func TestMemoryGuardRequiresLargeAndGrowingHeap(t *testing.T) {
	for _, scenario := range []struct {
		livePercents     []int64
		allocatedPercent int64
		isCanceled       bool
	}{
		{[]int64{1, 65}, 100, false}, {[]int64{1, 66, 1}, 100, true},
		{[]int64{80, 85}, 100, false}, {[]int64{80, 86}, 100, true},
		{[]int64{80, 10, 66}, 100, true},
		{[]int64{60, 80}, 5, false}, {[]int64{60, 80}, 6, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			readCount, isCanceled := 0, false
			var isLarge atomic.Bool
			isLarge.Store(true)
			stop := startMemoryGuard(100<<20, func() (int64, int64) {
				readCount++
				return scenario.livePercents[min(readCount, len(scenario.livePercents))-1] << 20,
					(1000 + scenario.allocatedPercent*int64(min(readCount-1, 1))) << 20
			}, &isLarge, func() { isCanceled = true })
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
		path := formatRangeQuery("max_over_time(stddev_over_time(vector(1)[200s:1ms])[200s:1ms])", 60, 60)
		checkResponse(t, handler, path, http.StatusServiceUnavailable, "live heap")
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

func growHeapAfterScans(source *results, byteCount int64) {
	scanRows := source.scanRows
	source.scanRows = func(ctx context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error) error {
		err := scanRows(ctx, selection, visit)
		unrelatedMemory := make([]byte, byteCount)
		runtime.GC()
		time.Sleep(2 * memoryCheckInterval)
		runtime.KeepAlive(unrelatedMemory)
		return err
	}
}

func TestUnrelatedHeapGrowthCancelsOnlyLargeRequests(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20
	for _, scenario := range []struct {
		expression     string
		groupCount     int
		expectedStatus int
	}{
		{"sum(calls) > 5", 10, http.StatusOK},
		{"max(calls) > 5", 1000, http.StatusServiceUnavailable},
		// The scan of a pushed-down sum holds an index of its groups.
		{"sum(calls) > 5", 10_000, http.StatusServiceUnavailable},
		{"max_over_time(sum(calls)[1m:1ms])", 10, http.StatusServiceUnavailable},
		{`count_values("value", calls)`, 10, http.StatusServiceUnavailable},
		{"calls * on() group_left vector(1)", 10, http.StatusServiceUnavailable},
		// A parameter that varies can cause a different warning at each step.
		{"max_over_time(histogram_quantile(2, calls)[3s:1ms])", 1, http.StatusOK},
		{"max_over_time(histogram_quantile(time(), calls)[3s:1ms])", 1, http.StatusServiceUnavailable},
		{"max_over_time(quantile(time(), calls)[3s:1ms])", 1, http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := makeResults(t, scenario.groupCount, selectAllWindows, makePeriod(t, "count_over_time() by (name)", 60, 0, 600))
			growHeapAfterScans(source, limits.MemoryBytes)
			handler := newTestHandler(source, limits)
			for range 50 { // Their reservations would exhaust maxExemptPercent unless they were released.
				sendRequest(handler, formatRangeQuery("1", 120, 120))
			}
			runtime.GC()
			runtime.GC()
			checkResponse(t, handler, formatRangeQuery(scenario.expression, 120, 120), scenario.expectedStatus, "")
		})
	}
}

func TestSumOfManyWindowsIsNotExemptDuringItsScan(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20
	synctest.Test(t, func(t *testing.T) {
		source := makeResults(t, 50, selectAllWindows, makePeriod(t, "count_over_time() by (name)", 60, 0, secondsPerDay))
		growHeapAfterScans(source, limits.MemoryBytes)
		runtime.GC()
		runtime.GC()
		path := formatRangeQuery("sum by (name) (sum_over_time(calls[10h]))", 36000, 36000)
		checkResponse(t, newTestHandler(source, limits), path, http.StatusServiceUnavailable, "live heap")
	})
}

func TestRulesThatMergeValuesAreNotExempt(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20
	for _, function := range []string{"count_distinct_over_time(span.v)", "quantile_over_time(span.v, 0.5)"} {
		synctest.Test(t, func(t *testing.T) {
			source := makeResults(t, 1, selectAllWindows, makePeriod(t, function, 60, 0, 600))
			source.scanRows = func(context.Context, query.RowSelection, func(merge.ResultKey, []byte) error) error {
				mergedValues := make([]byte, limits.MemoryBytes)
				runtime.GC()
				time.Sleep(2 * memoryCheckInterval)
				runtime.KeepAlive(mergedValues)
				return nil
			}
			runtime.GC()
			runtime.GC()
			checkResponse(t, newTestHandler(source, limits), formatRangeQuery("calls", 120, 120), http.StatusServiceUnavailable, "live heap")
		})
	}
}

// Each of 600 windows has one bucket. If they differ, each of the 600 sums has up to 600.
func TestHistogramsThatWidenAreNotExempt(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 32 << 20
	for bucketCount, expectedStatus := range map[int64]int{1: http.StatusOK, 600: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			source := makeResults(t, 1, selectAllWindows, makePeriod(t, "histogram_over_time(span.v)", 60, 0, 36000))
			scanRows := source.scanRows
			source.scanRows = func(ctx context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error) error {
				return scanRows(ctx, selection, func(key merge.ResultKey, _ []byte) error {
					value := 1.01 * math.Exp2(float64(key.WindowEnd/60%bucketCount)/8)
					return visit(key, encodeNumbers(t, selection.Rule, traceql.Number{Float: value, IsFloat: true}))
				})
			}
			growHeapAfterScans(source, limits.MemoryBytes)
			runtime.GC()
			runtime.GC()
			path := formatRangeQuery("last_over_time(sum_over_time((calls * 1)[10h:1m])[10h:1m])", 36000, 36000)
			checkResponse(t, newTestHandler(source, limits), path, expectedStatus, "")
		})
	}
}
