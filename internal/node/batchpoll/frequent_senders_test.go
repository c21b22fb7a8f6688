package batchpoll

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSenderInEveryBatchIsFrequentUntilItPauses(t *testing.T) {
	detector, now := new(frequentSenderDetector), time.Now()
	for index := range 20 {
		expected := index >= minConsecutiveIntervals
		if actual := detector.addRequest(1, testLongInterval, now); actual != expected {
			t.Fatalf("request %d: addRequest returned %t, expected %t", index, actual, expected)
		}
		if detector.addRequest(1+senderSlotCount, testLongInterval, now) {
			t.Fatalf("request %d: another sender with the same slot is frequent", index)
		}
		if expected {
			now = now.Add(testInterval)
		} else {
			now = now.Add(testLongInterval)
		}
	}
	if detector.addRequest(1, testLongInterval, now.Add(2*testLongInterval)) {
		t.Fatal("the sender is frequent after a pause")
	}
}

// Each of the 67 senders of a typical collector has Poisson arrivals of one request per second.
func TestLightSendersAreRarelyFrequent(t *testing.T) {
	const batchCount, senderCount, maxShare = 20_000, 67, 0.03
	detector, random := new(frequentSenderDetector), rand.New(rand.NewPCG(1, 1))
	now, frequentCount := time.Now(), 0
	for range batchCount {
		now = now.Add(testLongInterval)
		for senderHash := range uint64(senderCount) {
			if random.ExpFloat64() < testLongInterval.Seconds() && detector.addRequest(senderHash, testLongInterval, now) {
				frequentCount++
			}
		}
	}
	if share := float64(frequentCount) / batchCount; share > maxShare {
		t.Errorf("a sender is frequent in a share of %.3f of the batches, expected at most %.3f", share, maxShare)
	}
}
