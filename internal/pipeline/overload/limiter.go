// Package overload decides which requests a collector refuses when it receives more than it can process.
//
// There are two signs of that: requests wait long before they are read, or reduce does not finish a flush before the
// next is due. Each lowers a limit on the rate of admitted bytes, which the senders share fairly. A fault causes the
// same signs while its backlog is processed, but refusing would not help then, so both detectors allow time for that.
// Those two limits are guarantees, not caps: a request beyond them is admitted while the collector has spare CPU time.
// A third limit follows the age of the collector's backlog, whichever step causes that.
// journal/load-shedding.md has the reasons for the constants.
package overload

import (
	"math"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// The limit changes at the first request after each period.
	period = 250 * time.Millisecond
	// No limit is below minBytesPerSecond, about 4,000 spans/s. A collector that cannot process even that
	// lacks its resources for another reason than its load.
	minBytesPerSecond = 2 << 20
	// A fault's backlog may take catchUpFactor times as long to process as the fault lasted.
	catchUpFactor      = 4
	maxCatchUpDuration = 10 * time.Minute
	// A process that has read no request for minStallDuration, although one was waiting, was paused or blocked.
	minStallDuration = time.Second
	// The limits are removed after releaseDelay without a refusal or a sign of overload.
	releaseDelay = 15 * time.Second
	// averagingDuration is the time constant of Limiter.averageRate.
	averagingDuration = 5 * time.Second
	// While a detector reports overload, only drainShare of its limit applies, so that what has accumulated shrinks.
	drainShare = 0.45
	// A limit starts at initialShare of the rate that was too high.
	initialShare = 0.8
	// The queue's limit is at least minQueueLimitShare of Limiter.averageRate. Each burst of reduce lengthens the queue
	// whatever is admitted, which would otherwise lower the light senders' guarantee to the minimum.
	minQueueLimitShare = 0.6
)

// Limiter admits the requests of one collector. It is safe for concurrent use. All times are process uptimes.
type Limiter struct {
	mutex       sync.Mutex
	queue       queueDetector
	backlog     backlogDetector
	age         ageThrottle
	connections connectionLimitLog
	// senders is nil while there is no limit.
	senders *senderTable

	periodStart, lastOverloadTime time.Duration
	admittedBytes                 float64 // In this period.
	averageRate                   float64 // Of the admitted bytes, per second.
	offeredBytes, offeredRate     float64 // Likewise, with the refused bytes.
	queueLimit, backlogLimit      rateLimit
}

// NewLimiter returns a limiter with no limit. getReduceState must not block.
func NewLimiter(flushInterval time.Duration, getReduceState func() ReduceState) *Limiter {
	limiter := &Limiter{backlog: backlogDetector{flushInterval: flushInterval, getState: getReduceState}}
	limiter.backlog.idleTimeout, limiter.backlog.hasIdleCores = flushInterval, platform.HasIdleCores.Load
	limiter.removeLimits()
	return limiter
}

// AdmitRequest reports whether the collector should process the request.
func (limiter *Limiter) AdmitRequest(offer otlp.Offer, now time.Duration) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if elapsed := now - limiter.periodStart; elapsed >= period {
		if stall := min(elapsed, offer.QueueAge); stall >= minStallDuration {
			limiter.queue.addFault(stall, now)
			limiter.backlog.addFault(stall)
		}
		limiter.finishPeriod(elapsed, now)
	}
	limiter.offeredBytes += float64(offer.ByteCount)
	limiter.queue.addRequest(offer.QueueAge, limiter.lacksCPUTime())
	if senders := limiter.senders; senders != nil {
		limiter.mutex.Unlock() // FindSender may decompress the start of the request.
		name := offer.Request.FindSender()
		limiter.mutex.Lock()
		hasSpareTime := offer.QueueAge < spareAge && !limiter.backlog.needsCPUTime() && !limiter.age.isActive()
		if !senders.admitBytes(name, float64(offer.ByteCount), hasSpareTime, now) {
			limiter.lastOverloadTime = now
			return false
		}
	}
	limiter.admittedBytes += float64(offer.ByteCount)
	return true
}

func (limiter *Limiter) finishPeriod(elapsed, now time.Duration) {
	rate := limiter.admittedBytes / elapsed.Seconds()
	limiter.averageRate = updateAverage(limiter.averageRate, rate, elapsed, averagingDuration)
	limiter.offeredRate = updateAverage(limiter.offeredRate, limiter.offeredBytes/elapsed.Seconds(), elapsed, averagingDuration)
	limiter.periodStart, limiter.admittedBytes, limiter.offeredBytes = now, 0, 0

	step := min(elapsed, time.Second) // A time without requests says nothing about overload.
	hasLimit := limiter.lacksCPUTime()
	ageLimit := limiter.age.computeLimit(limiter.offeredRate)
	limiter.queueLimit.adapt(limiter.queue.finishPeriod(step, now, hasLimit), rate, step)
	limiter.queueLimit.bytesPerSecond = max(limiter.queueLimit.bytesPerSecond, minQueueLimitShare*limiter.averageRate)
	limiter.backlogLimit.adapt(limiter.backlog.finishPeriod(step, hasLimit), limiter.averageRate, step)

	if limiter.queueLimit.isDraining || limiter.backlogLimit.isDraining || !math.IsInf(ageLimit, 1) {
		limiter.lastOverloadTime = now
		if limiter.senders == nil {
			limiter.senders = newSenderTable()
		}
	} else if now-limiter.lastOverloadTime > releaseDelay {
		limiter.removeLimits()
	}
	if limiter.senders != nil {
		limiter.senders.divideLimit(min(limiter.queueLimit.getRate(), limiter.backlogLimit.getRate(), ageLimit), elapsed)
	}
}

// lacksCPUTime reports whether either detector has set a limit.
func (limiter *Limiter) lacksCPUTime() bool {
	return !math.IsInf(min(limiter.queueLimit.bytesPerSecond, limiter.backlogLimit.bytesPerSecond), 1)
}

func (limiter *Limiter) removeLimits() {
	limiter.senders = nil
	// The queue reacts to a change of the rate at once, but reduce only in its next flush.
	limiter.queueLimit = rateLimit{bytesPerSecond: math.Inf(1), decreasePerSecond: 0.85, increasePerSecond: 1.1}
	limiter.backlogLimit = rateLimit{bytesPerSecond: math.Inf(1), decreasePerSecond: 0.985, increasePerSecond: 1.04}
}

// rateLimit follows the reports of one detector.
type rateLimit struct {
	bytesPerSecond                       float64
	decreasePerSecond, increasePerSecond float64 // Factors.
	isDraining                           bool    // The latest report was loadExcessive.
}

// adapt takes the report for a time of step, and the admitted rate that has caused it.
func (limit *rateLimit) adapt(load loadLevel, admittedRate float64, step time.Duration) {
	switch {
	case load == loadExcessive && math.IsInf(limit.bytesPerSecond, 1):
		limit.bytesPerSecond = initialShare * admittedRate
	case load == loadExcessive && !limit.isDraining:
		limit.bytesPerSecond = min(limit.bytesPerSecond, admittedRate)
	case load == loadExcessive:
		limit.bytesPerSecond *= math.Pow(limit.decreasePerSecond, step.Seconds())
	case load == loadLow:
		limit.bytesPerSecond *= math.Pow(limit.increasePerSecond, step.Seconds())
	}
	limit.bytesPerSecond, limit.isDraining = max(limit.bytesPerSecond, minBytesPerSecond), load == loadExcessive
}

func (limit *rateLimit) getRate() float64 {
	if limit.isDraining {
		return max(drainShare*limit.bytesPerSecond, minBytesPerSecond)
	}
	return limit.bytesPerSecond
}

// updateAverage returns the exponential moving average after a further elapsed time with value.
func updateAverage(average, value float64, elapsed, timeConstant time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

// ListProblems reports a backlog or a full port, and names the senders whose requests were recently refused.
func (limiter *Limiter) ListProblems(now time.Duration) []string {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	problems := append(limiter.age.listProblems(), limiter.connections.listProblems(now)...)
	if now-limiter.periodStart < releaseDelay { // Only requests update the detectors.
		problems = append(problems, limiter.backlog.listProblems()...)
	}
	if limiter.senders != nil {
		problems = append(problems, limiter.senders.describeRefusals(now-releaseDelay, limiter.averageRate)...)
	}
	return problems
}
