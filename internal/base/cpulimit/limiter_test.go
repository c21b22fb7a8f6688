package cpulimit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// compute stands for a computation of duration with a checkpoint every 100 µs, and returns how much of it ctx allowed.
func compute(ctx context.Context, duration time.Duration) (used time.Duration) {
	const step = 100 * time.Microsecond
	for ; used < duration && ctx.Err() == nil; used += step {
		time.Sleep(step)
	}
	return used
}

// runClients repeats requests of requestDuration on clientCount goroutines for 10 s, and returns the cores that they used.
func runClients(limiter *Limiter, clientCount int, requestDuration time.Duration) float64 {
	const duration = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var clients sync.WaitGroup
	used := make([]time.Duration, clientCount)
	for index := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				paced, finish := limiter.StartTask(ctx)
				used[index] += compute(paced, requestDuration)
				finish()
			}
		})
	}
	clients.Wait()
	var coreCount float64
	for _, clientUsed := range used {
		coreCount += float64(clientUsed) / float64(duration)
	}
	return coreCount
}

func TestTasksUseTheirShareOfTheCores(t *testing.T) {
	for requestDuration, expected := range map[time.Duration]float64{time.Hour: 1.5, 300 * time.Microsecond: shortShare * 1.5} {
		synctest.Test(t, func(t *testing.T) {
			actual := runClients(NewLimiter(platform.NewSystemScheduler(), 1.5), 16, requestDuration)
			if actual < 0.97*expected || actual > 1.03*expected {
				t.Errorf("requests of %s used %.2f cores, expected %.2f", requestDuration, actual, expected)
			}
		})
	}
}

func TestShortRequestDoesNotWaitForLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(platform.NewSystemScheduler(), 1)
		var load sync.WaitGroup
		load.Go(func() { runClients(limiter, 32, time.Hour) })
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		ctx, finish := limiter.StartTask(t.Context())
		expected := compute(ctx, 10*time.Millisecond)
		finish()
		if actual := time.Since(startTime); actual != expected {
			t.Errorf("the request took %s, expected %s", actual, expected)
		}
		load.Wait()
	})
}

func TestExcludedWaitsAreFreeAndParallelCallsAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := platform.NewSystemScheduler()
		ctx, finish := NewLimiter(scheduler, 0.5).StartTask(t.Context())
		defer finish()
		for range 100 {
			Exclude(ctx, func() { time.Sleep(10 * time.Millisecond) })
		}
		if actual := scheduler.Uptime(); actual != time.Second {
			t.Errorf("the waits took %s, expected 1s", actual)
		}
		derived, cancel := context.WithCancel(ctx)
		defer cancel()
		err := RunParallel(derived, scheduler, 4, 4, func(ctx context.Context, _ int) error {
			compute(ctx, time.Second)
			return nil
		})
		if actual := scheduler.Uptime() - time.Second; err != nil || (actual-8*time.Second).Abs() > 2*burstDuration {
			t.Errorf("4 s of work took %s with the error %v, expected 8s", actual, err)
		}
	})
}
