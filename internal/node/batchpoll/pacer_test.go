package batchpoll

import (
	"testing"
	"time"
)

const testInterval = 80 * time.Millisecond

// countBatches runs a minute of traffic in which a batch after elapsed has measureBatch(elapsed) bytes.
func countBatches(pacer *pacer, measureBatch func(elapsed time.Duration) int64) (batchCount int) {
	const commitDuration = 2 * time.Millisecond
	for total, elapsed := time.Duration(0), testInterval; total < time.Minute; total += elapsed {
		elapsed = max(pacer.selectDelay(measureBatch(elapsed), elapsed), commitDuration)
		batchCount++
	}
	return batchCount
}

func TestDelayFollowsTheKindOfTraffic(t *testing.T) {
	sendAtRate := func(bytesPerSecond float64) func(time.Duration) int64 {
		return func(elapsed time.Duration) int64 { return int64(bytesPerSecond * elapsed.Seconds()) }
	}
	pacer := newPacer(testInterval)
	for _, phase := range []struct {
		name                         string
		measureBatch                 func(time.Duration) int64
		minBatchCount, maxBatchCount int
	}{
		{"clients that wait for each reply", func(time.Duration) int64 { return 10_000 }, 25_000, 30_000},
		{"light independent traffic that begins during a probe", sendAtRate(100_000), 750, 1500},
		{"light independent traffic", sendAtRate(100_000), 750, 900},
		{"clients that wait again", func(time.Duration) int64 { return 10_000 }, 18_000, 30_000},
		{"independent traffic that begins during a probe", sendAtRate(100e6), 3000, 7000},
		{"heavy independent traffic", sendAtRate(100e6), 3000, 3150},
	} {
		if actual := countBatches(pacer, phase.measureBatch); actual < phase.minBatchCount || actual > phase.maxBatchCount {
			t.Errorf("%s: %d batches in a minute, expected %d to %d", phase.name, actual, phase.minBatchCount, phase.maxBatchCount)
		}
	}
}

func TestNodesThatStartApartHaveTheSameBatchTimes(t *testing.T) {
	start := time.Unix(1_800_000_000, 0).Truncate(testInterval)
	for offset := time.Duration(0); offset < testInterval; offset += 7 * time.Millisecond {
		if actual := offset + alignDelay(start.Add(offset), testInterval); actual != testInterval {
			t.Errorf("offset=%s: the next batch is at %s, expected %s", offset, actual, testInterval)
		}
	}
}
