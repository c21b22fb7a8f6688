package batchpoll

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	testLongInterval   = 210 * time.Millisecond
	testCommitDuration = 3 * time.Millisecond
)

func TestDetectorFindsClientThatWaits(t *testing.T) {
	for gap, expectedCount := range map[time.Duration]int{
		time.Millisecond: 2, 10 * time.Millisecond: 2, 40 * time.Millisecond: 5, 120 * time.Millisecond: 5,
		250 * time.Millisecond: 5, 650 * time.Millisecond: 5,
	} {
		var detector replyWaitDetector
		now, actualCount := time.Now(), 0
		for ; !detector.isWaiting(now) && actualCount < 100; actualCount++ {
			jitter := time.Duration(actualCount%2) * 4 * time.Millisecond
			age := testLongInterval - (testCommitDuration+gap+jitter)%testLongInterval
			detector.addArrival(arrival{replyGap: gap + jitter, age: age}, testInterval, now)
		}
		if actualCount != expectedCount {
			t.Errorf("gap=%s: the wait was found after %d requests, expected %d", gap, actualCount, expectedCount)
		}
	}
}

func TestHoldGrowsWhileClientWaits(t *testing.T) {
	var detector replyWaitDetector
	now, prompt := time.Now(), arrival{replyGap: time.Millisecond, age: 200 * time.Millisecond}
	detector.addArrival(prompt, testInterval, now)
	for _, expected := range []time.Duration{minHold, 4 * time.Second, 16 * time.Second, maxHold, maxHold} {
		detector.addArrival(prompt, testInterval, now)
		if actual := detector.holdEnd.Sub(now); actual != expected {
			t.Fatalf("the hold is %s, expected %s", actual, expected)
		}
		now = detector.holdEnd
	}
}

// Each connection has Poisson arrivals, and together they have the 67 requests per second of a typical collector.
func TestIndependentClientsRarelyCountAsWaiting(t *testing.T) {
	const batchCount, totalRate, maxShare = 50_000, 67.0, 0.15
	for _, connectionCount := range []int{1, 2, 4, 8, 16, 32, 64, 256} {
		random := rand.New(rand.NewPCG(1, uint64(connectionCount)))
		detectors, replyTimes := make([]replyWaitDetector, connectionCount), make([]time.Time, connectionCount)
		now, limitedDuration := time.Now(), time.Duration(0)
		for range batchCount {
			now = now.Add(testLongInterval)
			var hold time.Duration
			for index := range detectors {
				age := time.Duration(random.ExpFloat64() * float64(connectionCount) / totalRate * float64(time.Second))
				if age < testLongInterval {
					detectors[index].addArrival(arrival{replyGap: now.Add(-age).Sub(replyTimes[index]), age: age}, testInterval, now)
					replyTimes[index] = now.Add(testCommitDuration)
				}
				if detectors[index].isWaiting(now) {
					hold = max(hold, detectors[index].hold+minHold)
				}
			}
			now, limitedDuration = now.Add(hold), limitedDuration+hold
		}
		share := float64(limitedDuration) / float64(limitedDuration+batchCount*testLongInterval)
		t.Logf("connection_count=%d: the short interval applies %.1f%% of the time", connectionCount, 100*share)
		if share > maxShare {
			t.Errorf("connection_count=%d: the share of the short interval is %.2f, expected at most %.2f",
				connectionCount, share, maxShare)
		}
	}
}
