package boundedcache

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

func TestConcurrentCallersShareOneLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, scheduler, loadCount := Cache[int, int]{MaxBytes: 10}, platform.NewSystemScheduler(), 0
		// An error is not cached, so the second round loads again, and the third does not.
		for round, expectedErr := range []error{errors.New("failure"), nil, nil} {
			var callers sync.WaitGroup
			for range 8 {
				callers.Go(func() {
					value, err := cache.GetOrLoad(scheduler, 0, func() (int, int, error) {
						time.Sleep(time.Second)
						loadCount++
						return 7, 1, expectedErr
					})
					if !errors.Is(err, expectedErr) || err == nil && value != 7 {
						t.Errorf("round=%d: the value is %d with error %v, expected 7 or the error %v", round, value, err, expectedErr)
					}
				})
			}
			if callers.Wait(); loadCount != min(round+1, 2) {
				t.Errorf("round=%d: load_count is %d, expected %d", round, loadCount, min(round+1, 2))
			}
		}
	})
}

func TestCacheRetainsOnlyRecentlyUsedValuesThatFit(t *testing.T) {
	cache := Cache[int, int]{MaxBytes: 10}
	for key := range 20 {
		cache.Put(key, key, 1)
		cache.Get(0)
	}
	cache.Put(20, 20, 6)
	for key, expected := range map[int]bool{0: true, 1: false, 9: false, 19: true, 20: false} {
		if _, actual := cache.Get(key); actual != expected {
			t.Errorf("key=%d: cached is %t, expected %t", key, actual, expected)
		}
	}
}
