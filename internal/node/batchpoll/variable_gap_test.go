package batchpoll

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// The client waits for each reply, and then works for 50 to 150 ms. See journal/bug-variable-reply-gap.md.
func TestWaitingClientWithVariableGapKeepsItsRate(t *testing.T) {
	const requestCount, minRateRatio = 10_000, 0.95
	measureDuration := func(longInterval time.Duration) (elapsed time.Duration) {
		var detector replyWaitDetector
		random, start := rand.New(rand.NewPCG(1, 1)), time.Now()
		for range requestCount {
			gap, interval := time.Duration(50+random.IntN(100))*time.Millisecond, longInterval
			if detector.isWaiting(start.Add(elapsed)) {
				interval = testInterval
			}
			age := interval - (testCommitDuration+gap)%interval
			if elapsed += testCommitDuration + gap + age; interval > testInterval {
				detector.addArrival(arrival{replyGap: gap, age: age}, testInterval, start.Add(elapsed))
			}
		}
		return elapsed
	}
	var violation error
	if ratio := float64(measureDuration(testInterval)) / float64(measureDuration(testLongInterval)); ratio < minRateRatio {
		violation = fmt.Errorf("the client has %.2f of its rate with the short interval, expected at least %.2f", ratio, minRateRatio)
	}
	knownbug.ExpectFailure(t, violation)
}
