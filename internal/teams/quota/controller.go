// Package quota enforces each team's max_spans_per_second over all collectors, without a call on the acknowledgment path.
//
// The coordinator's Allocator has one leaky bucket per team, which it fills with the spans that the collectors report.
// While a bucket overflows, the polls carry an admission ratio, and each collector's Gate admits a request of that team
// with that probability. A ratio, unlike a share of the rate, is right wherever the traffic goes, and for requests of
// any size. All of it is deterministic: callers supply time and randomness. See journal/team-quota.md.
package quota

import (
	"math"
	"time"
)

const (
	// A bucket's capacity is burstRequests requests, within these numbers of seconds of the quota. An SDK exports every
	// 5 s, and a few large requests per second arrive in random clusters.
	minBurstSeconds, maxBurstSeconds = 5, 15
	burstRequests                    = 32
	// correctionSeconds is the time constant in which a limited team's level returns to the capacity. The effect of a
	// ratio is known two ticks later, so a lower one oscillates.
	correctionSeconds = 3.5
	// A ratio from maxRatio on becomes 1, which it would otherwise only approach.
	maxRatio = 0.999
	// maxDebtSeconds of the quota bounds the level, and so the time for which a past excess causes refusals.
	maxDebtSeconds = 300

	// The excess of the first onsetDuration, before the ratios take effect, is forgiven, because repaying it would refuse
	// all of the team's requests for a while. The next onset is forgiven once that is maxForgivenShare of the quota.
	onsetDuration    = 6 * time.Second
	maxForgivenShare = 0.08

	// The offered rate is a mean over about estimateRequests requests, within these times.
	estimateRequests                       = 24
	minEstimateSeconds, maxEstimateSeconds = 2, 30
)

// computeCapacity returns the capacity in spans of a bucket that drains limit spans per second.
func computeCapacity(limit, spansPerRequest float64) float64 {
	return min(max(burstRequests*spansPerRequest, minBurstSeconds*limit), maxBurstSeconds*limit)
}

// sample is what all collectors have reported about one team in one tick.
type sample struct{ offeredSpans, admittedSpans, delayedSpans, requestCount float64 }

// controller computes the admission ratio of one team.
type controller struct {
	limit float64 // Spans per second.
	leakyBucket
	// isLimited is true from an overflow until level is 0.
	isLimited bool
	// An excess is forgiven until the uptime onsetEnd. forgivenSpans drains at maxForgivenShare of limit.
	onsetEnd      time.Duration
	forgivenSpans float64
	// The sums of the samples and of their durations, with exponentially decaying weights.
	offeredSpans, admittedSpans, requestCount, seconds float64
}

// setLimit starts anew after a change of the quota, so that a debt under the previous one causes no refusal.
// Only a new coordinator, which may follow an outage, starts with credit.
func (team *controller) setLimit(limit float64, isNewCoordinator bool) {
	if limit != team.limit {
		team.limit, team.level, team.isLimited, team.forgivenSpans = limit, 0, false, 0
		if !isNewCoordinator {
			team.usedCredit = maxCreditSeconds * limit
		}
	}
}

// advance adds the sample of the seconds that end at uptime, and returns the ratio, which is 1 without refusals.
func (team *controller) advance(uptime time.Duration, seconds float64, observed sample) float64 {
	decay := math.Exp(-min(max(observed.requestCount/estimateRequests, seconds/maxEstimateSeconds), seconds/minEstimateSeconds))
	team.offeredSpans = decay*team.offeredSpans + observed.offeredSpans
	team.admittedSpans = decay*team.admittedSpans + observed.admittedSpans
	team.requestCount = decay*team.requestCount + observed.requestCount
	team.seconds = decay*team.seconds + seconds
	spansPerRequest := team.offeredSpans / max(team.requestCount, math.SmallestNonzeroFloat64)
	capacity := computeCapacity(team.limit, spansPerRequest)

	team.advanceLevel(team.limit, seconds, observed.admittedSpans, observed.delayedSpans)
	team.forgivenSpans = max(team.forgivenSpans-maxForgivenShare*team.limit*seconds, 0)
	if !team.isLimited && team.level > capacity {
		team.isLimited = true
		if team.forgivenSpans == 0 {
			team.onsetEnd = uptime + onsetDuration
		}
	}
	if excess := team.level - capacity - max(2*team.limit, spansPerRequest); excess > 0 && uptime <= team.onsetEnd {
		team.level, team.forgivenSpans = team.level-excess, team.forgivenSpans+excess
	}
	team.level = min(team.level, max(maxDebtSeconds*team.limit, 2*spansPerRequest))
	if team.isLimited = team.isLimited && team.level > 0; !team.isLimited {
		return 1
	}
	team.usedCredit = maxCreditSeconds * team.limit
	targetRate := team.limit + (capacity-team.level)/correctionSeconds
	if targetRate <= 0 {
		return 0
	}
	// A client with one request in flight sends more once more is admitted. So a rising ratio assumes that the rate of
	// refusals stays, not the offered rate, which would let a few such clients oscillate by 30%.
	targetSpans := targetRate * team.seconds
	if ratio := targetSpans / (team.offeredSpans + max(targetSpans-team.admittedSpans, 0)); ratio < maxRatio {
		return ratio
	}
	return 1
}

// resumeLimit continues the refusals of a previous coordinator, whose level was about the capacity.
func (team *controller) resumeLimit(uptime time.Duration, observed sample) {
	if !team.isLimited {
		team.isLimited, team.onsetEnd = true, uptime+onsetDuration
		team.usedCredit = maxCreditSeconds * team.limit
		team.level = computeCapacity(team.limit, observed.offeredSpans/observed.requestCount)
	}
}
