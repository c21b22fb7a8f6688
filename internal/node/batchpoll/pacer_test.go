package batchpoll

import (
	"testing"
	"time"
)

const testInterval = 70 * time.Millisecond

// countBatches runs a minute of traffic in which a batch after elapsed has measureBatch(elapsed) bytes.
func countBatches(pacer *pacer, isLimited bool, measureBatch func(elapsed time.Duration) int64) (batchCount int) {
	const commitDuration = 2 * time.Millisecond
	for total, elapsed := time.Duration(0), testInterval; total < time.Minute; total += elapsed {
		elapsed = max(pacer.selectDelay(measureBatch(elapsed), elapsed, isLimited), commitDuration)
		batchCount++
	}
	return batchCount
}

func TestDelayFollowsTheKindOfTraffic(t *testing.T) {
	sendAtRate := func(bytesPerSecond float64) func(time.Duration) int64 {
		return func(elapsed time.Duration) int64 { return int64(bytesPerSecond * elapsed.Seconds()) }
	}
	waitForReplies := func(time.Duration) int64 { return 10_000 }
	// A minute has at most 4 probes that gain nothing, of 27 batches each.
	pacer := newPacer(testLongInterval)
	for _, phase := range []struct {
		name                         string
		isLimited                    bool
		measureBatch                 func(time.Duration) int64
		minBatchCount, maxBatchCount int
	}{
		{"clients that wait for each reply", false, waitForReplies, 25_000, 30_000},
		{"light independent traffic that begins during a probe", false, sendAtRate(100_000), 285, 1000},
		{"light independent traffic", false, sendAtRate(100_000), 285, 286 + 4*27},
		{"a typical collector", false, sendAtRate(2e6), 285, 286 + 4*27},
		{"a client that waits behind a proxy", false, waitForReplies, 18_000, 30_000},
		{"light independent traffic after it", false, sendAtRate(100_000), 285, 1000},
		{"light traffic beside a client that waits", true, sendAtRate(100_000), 857, 1100},
		{"clients that wait again", true, waitForReplies, 18_000, 30_000},
		{"independent traffic that begins during a probe", false, sendAtRate(100e6), 3428, 7000},
		{"heavy independent traffic", false, sendAtRate(100e6), 3428, 3600},
		{"moderate independent traffic", false, sendAtRate(9e6), 857, 1000},
	} {
		actual := countBatches(pacer, phase.isLimited, phase.measureBatch)
		if actual < phase.minBatchCount || actual > phase.maxBatchCount {
			t.Errorf("%s: %d batches in a minute, expected %d to %d", phase.name, actual, phase.minBatchCount, phase.maxBatchCount)
		}
	}
}

func TestShortIntervalDividesInterval(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{
		0: 0, 50 * time.Millisecond: 50 * time.Millisecond, testInterval: testInterval, testLongInterval: testInterval,
		250 * time.Millisecond: 62500 * time.Microsecond,
	} {
		if actual := computeShortInterval(interval); actual != expected {
			t.Errorf("interval=%s: the short interval is %s, expected %s", interval, actual, expected)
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
