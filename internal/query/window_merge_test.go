package query

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// mergeFixture is a node of 1,000 MiB. It needs a synctest bubble.
type mergeFixture struct {
	service   *Service
	cache     *windowCache // May be nil.
	openCount atomic.Int64
}

func newMergeFixture() *mergeFixture {
	return &mergeFixture{service: NewService(&state.Environment{Scheduler: platform.NewSystemScheduler()}, 1000<<20)}
}

// stubMerge has the groups 0 to groupCount-1, and takes openDuration to open.
type stubMerge struct {
	memoryMiB    int64
	groupCount   uint32
	openDuration time.Duration
	visit        func(group uint32)
}

func (fixture *mergeFixture) readWindow(ctx context.Context, stub stubMerge) error {
	scan := resultScan{service: fixture.service, only: &rules.Rule{Version: 1}, cache: fixture.cache, checkCanceled: ctx.Err}
	scan.visit = func(key merge.ResultKey, _ []byte) error {
		if stub.visit != nil {
			stub.visit(binary.BigEndian.Uint32(key.GroupKey))
		}
		return nil
	}
	openRows := func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		fixture.openCount.Add(1)
		time.Sleep(stub.openDuration)
		writer := sortedtable.NewWriter(sortedtable.Options{})
		for group := range stub.groupCount {
			key := merge.ResultKey{Version: 1, GroupKey: binary.BigEndian.AppendUint32(nil, group)}
			if string(append(aggregate.AppendKeyPrefix(nil, 1), key.GroupKey...)) >= string(ranges[0].Start) {
				writer.Add(key.AppendEncoded(nil), nil)
			}
		}
		table, err := sortedtable.OpenBytes(writer.Finish())
		return table.Scan(nil, nil), errors.Join(err, ctx.Err())
	}
	return scan.readWindow(ctx, 0, "", func() (windowMerge, error) {
		return windowMerge{ranges: []sortedtable.KeyRange{merge.SelectVersion(1)}, memoryBytes: stub.memoryMiB << 20, openRows: openRows}, nil
	})
}

// startRequests returns once all requests are blocked. waitForRequests fails the test if one has failed.
func (fixture *mergeFixture) startRequests(t *testing.T, count int, stub stubMerge) (waitForRequests func()) {
	var requests sync.WaitGroup
	for range count {
		requests.Go(func() {
			if err := fixture.readWindow(t.Context(), stub); err != nil {
				t.Error(err)
			}
		})
	}
	synctest.Wait()
	return requests.Wait
}

func TestConcurrentMergesShareMemoryPool(t *testing.T) {
	for memoryMiB, expected := range map[int64]int64{1: 8, 25: 4, 40: 2, 500: 1} {
		synctest.Test(t, func(t *testing.T) {
			fixture := newMergeFixture()
			defer fixture.startRequests(t, 8, stubMerge{memoryMiB: memoryMiB, groupCount: 1, openDuration: time.Second})()
			if actual := fixture.openCount.Load(); actual != expected {
				t.Errorf("%d merges of %d MiB are open, expected %d", actual, memoryMiB, expected)
			}
		})
	}
}

func TestOversizedMergeIsRefusedBeforeItRuns(t *testing.T) {
	fixture := newMergeFixture()
	err := fixture.readWindow(t.Context(), stubMerge{memoryMiB: 501})
	if err == nil || !strings.Contains(err.Error(), "needs 501 MiB") || fixture.openCount.Load() != 0 {
		t.Errorf("error=%v openCount=%d, expected a refusal and 0", err, fixture.openCount.Load())
	}
}

func TestWaitingRequestsShareOneMergeAfterCanceledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, rowCount := newMergeFixture(), atomic.Int64{}
		fixture.cache = &windowCache{MaxBytes: maxWindowCacheBytes}
		stub := stubMerge{memoryMiB: 200, groupCount: 3, openDuration: time.Second, visit: func(uint32) { rowCount.Add(1) }}
		ctx, cancel := context.WithCancel(t.Context())
		for range 2 { // One merges, and the other waits.
			go func() {
				if err := fixture.readWindow(ctx, stub); !errors.Is(err, context.Canceled) {
					t.Errorf("the error is %v, expected %v", err, context.Canceled)
				}
			}()
		}
		synctest.Wait()
		waitForRequests := fixture.startRequests(t, 8, stub)
		cancel()
		waitForRequests()
		if fixture.openCount.Load() != 2 || rowCount.Load() != 8*3 {
			t.Errorf("openCount=%d rowCount=%d, expected 2 and 24", fixture.openCount.Load(), rowCount.Load())
		}
	})
}

func TestSlowMergeDelaysOnlyLargeMergesUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newMergeFixture()
		defer fixture.startRequests(t, 1, stubMerge{memoryMiB: 200, openDuration: time.Hour})()
		for memoryMiB, expected := range map[int64]time.Duration{25: 0, 26: mergeWaitTimeout} {
			startTime := time.Now()
			err := fixture.readWindow(t.Context(), stubMerge{memoryMiB: memoryMiB})
			if actual := time.Since(startTime); actual != expected || (err != nil) != (expected > 0) {
				t.Errorf("a merge of %d MiB returned %v after %s, expected %s", memoryMiB, err, actual, expected)
			}
		}
	})
}

func TestMergeOfSlowClientIsPreemptedAndResumed(t *testing.T) {
	const groupCount = 3 * maxCachedWindowBytes / rowOverheadBytes
	for _, hasWaiter := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fixture, nextGroup, expectedOpenCount := newMergeFixture(), uint32(0), int64(1)
			waitForRequests := fixture.startRequests(t, 1, stubMerge{memoryMiB: 200, groupCount: groupCount, visit: func(group uint32) {
				if group != nextGroup {
					t.Errorf("the group is %d, expected %d", group, nextGroup)
				}
				if nextGroup = group + 1; group == groupCount/2 {
					time.Sleep(time.Minute)
				}
			}})
			if startTime := time.Now(); hasWaiter {
				fixture.startRequests(t, 1, stubMerge{memoryMiB: 200})()
				if actual := time.Since(startTime); actual != reservationTimeSlice {
					t.Errorf("the second request waited for %s, expected %s", actual, reservationTimeSlice)
				}
				expectedOpenCount = 3
			}
			waitForRequests()
			if actual := fixture.openCount.Load(); nextGroup != groupCount || actual != expectedOpenCount {
				t.Errorf("rowCount=%d openCount=%d, expected %d and %d", nextGroup, actual, groupCount, expectedOpenCount)
			}
			if entryCount := len(fixture.service.merges.large.queue); entryCount != 0 {
				t.Errorf("%d reservations remain, expected none", entryCount)
			}
		})
	}
}

// See journal/bug-exports-starve-dashboard-merges.md.
func TestSlowExportsDoNotTimeOutAnotherMerge(t *testing.T) {
	const exportCount, groupCount = 16, 2 * maxCachedWindowBytes / rowOverheadBytes
	synctest.Test(t, func(t *testing.T) {
		fixture := newMergeFixture()
		ctx, cancel := context.WithCancel(t.Context())
		var exports sync.WaitGroup
		defer exports.Wait()
		defer cancel()
		export := stubMerge{memoryMiB: 200, groupCount: groupCount, visit: func(uint32) { <-ctx.Done() }}
		for range exportCount {
			exports.Go(func() { _ = fixture.readWindow(ctx, export) }) // It fails by cancellation or by mergeWaitTimeout.
		}
		synctest.Wait()
		if err := fixture.readWindow(ctx, stubMerge{memoryMiB: 200, groupCount: 1}); err != nil {
			t.Error(err)
		}
	})
}
