package batchpoll

import "time"

const (
	// A request that arrives within promptGap of a reply has probably waited for it. The kernel's times have a
	// resolution of up to 10 ms.
	promptGap = 15 * time.Millisecond
	// A client with a longer gap than maxReplyGap loses little to the long interval.
	maxReplyGap = time.Second
	// A prompt request adds promptScore, one with the previous request's gap adds 1, and any other subtracts 1.
	promptScore  = 2
	waitingScore = 4
	// The hold is multiplied by holdFactor whenever the first long intervals after it confirm the wait.
	minHold    = time.Second
	maxHold    = 64 * time.Second
	holdFactor = 4
)

// arrival describes the input that a connection received during a long interval.
type arrival struct {
	// replyGap is the time from the server's latest output to the latest input. It is negative if the input came first.
	replyGap time.Duration
	// age is the time since the latest input.
	age time.Duration
}

// replyWaitDetector decides whether the client of one connection waits for replies before it sends more.
//
// Such a client sends all that it may at a constant time after a reply, and then nothing. The input of any other
// client ends at a random time. See journal/commit-interval.md.
type replyWaitDetector struct {
	score       int
	previousGap time.Duration
	hold        time.Duration
	// holdEnd is the time until which the client counts as waiting.
	holdEnd time.Time
}

// addArrival takes input with at least one request. Input that is younger than shortInterval has not been delayed.
func (detector *replyWaitDetector) addArrival(input arrival, shortInterval time.Duration, now time.Time) {
	gap, previousGap := input.replyGap, detector.previousGap
	detector.previousGap = gap
	isDelayed := input.age >= shortInterval && gap >= 0 && gap <= maxReplyGap
	switch {
	case isDelayed && gap <= promptGap:
		detector.score += promptScore
	case isDelayed && (gap-previousGap).Abs() <= max(promptGap, gap/8):
		detector.score++
	case detector.score > 1:
		detector.score--
	default:
		detector.score, detector.hold = 0, 0
	}
	if detector.score >= waitingScore {
		detector.score, detector.hold = waitingScore-1, min(max(holdFactor*detector.hold, minHold), maxHold)
		detector.holdEnd = now.Add(detector.hold)
	}
}

func (detector *replyWaitDetector) isWaiting(now time.Time) bool { return now.Before(detector.holdEnd) }
