package digest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

func TestSlowLoadHoldsNoCallBeyondItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := platform.NewSystemScheduler()
		server := &Server{environment: &state.Environment{Scheduler: scheduler}, caches: map[cacheKey]*streamCache{}}
		cache := server.getOrCreateCache(cacheKey{}, 0)
		fetch := func(start int64, loadDuration time.Duration) (batchCount int, duration time.Duration, _ error) {
			startTime := scheduler.Uptime()
			encoded, err := cache.encodeBatches(stream.Range{Start: start, End: 100}, 0, startTime, func(positions stream.Range) (*chunk, error) {
				time.Sleep(loadDuration)
				return &chunk{start: positions.Start, end: positions.Start + 1, partitions: make([][]byte, 1)}, nil
			})
			batches, _ := decodeBatches(encoded)
			return len(batches), scheduler.Uptime() - startTime, err
		}
		if batchCount, duration, err := fetch(0, time.Second); batchCount != 2 || duration >= fetchTimeout || err != nil {
			t.Errorf("the call returns %d batches and error=%v after %s, expected 2 within %s", batchCount, err, duration, fetchTimeout)
		}
		go func() { _, _, _ = fetch(50, time.Minute) }()
		synctest.Wait()
		if _, duration, err := fetch(0, 0); err == nil || duration != fetchTimeout {
			t.Errorf("a call behind a slow load returns error=%v after %s, expected an error after %s", err, duration, fetchTimeout)
		}
		time.Sleep(time.Minute)
	})
}
