package batchpoll

import "time"

const (
	// The short interval is the largest integer fraction of the interval that does not exceed maxShortInterval.
	// It applies whenever the whole interval might lower a client's rate.
	maxShortInterval = 70 * time.Millisecond
	// At targetBatchBytes the fixed cost of a batch is small, so more traffic divides the short interval, by a power of two
	// of up to maxIntervalDivisor. Nodes with different loads then still have batches at the same times.
	targetBatchBytes   = 768 << 10
	maxIntervalDivisor = 4

	// A probe reads after probeDelay. It continues, for up to maxProbePeriods, while that multiplies the traffic by minProbeGain.
	probeDelay      = 500 * time.Microsecond
	minProbeGain    = 2
	maxProbePeriods = 64
	// The number of periods between two probes doubles after a probe that did not outlast minProbeSpacing periods.
	minProbeSpacing = 2
	maxProbeSpacing = 256
	averagedPeriods = 4
	// After idleDuration without traffic, the next clients may be of another kind.
	idleDuration = time.Second
	// The whole interval applies from minSteadyDuration after idleDuration, and after a probe that gained.
	minSteadyDuration = 3 * time.Second
)

// pacer selects the delay between two batches.
//
// A delay makes a batch larger only if the clients keep sending. If they wait for each reply, it
// only limits their rate. The pacer detects that by probing.
type pacer struct {
	interval, shortInterval time.Duration
	steadyDuration          time.Duration
	// A period is one batch with regularDelay, or as many batches of a probe as fit in that time.
	regularDelay, periodDuration time.Duration
	periodBytes                  int64
	// regularRate is a moving average since the last probe, in bytes per nanosecond.
	regularRate float64
	isProbing   bool
	// periodCount counts the periods since isProbing changed.
	periodCount, probeSpacing int
}

func newPacer(interval time.Duration) *pacer {
	shortInterval := computeShortInterval(interval)
	return &pacer{
		interval: interval, shortInterval: shortInterval, regularDelay: shortInterval, probeSpacing: minProbeSpacing,
	}
}

func computeShortInterval(interval time.Duration) time.Duration {
	return interval / max((interval+maxShortInterval-1)/maxShortInterval, 1)
}

// selectDelay returns the next delay, after a batch that read batchBytes in elapsed, including its delay.
// If isLimited is set, it does not exceed the short interval.
func (pacer *pacer) selectDelay(batchBytes int64, elapsed time.Duration, isLimited bool) time.Duration {
	pacer.periodBytes += batchBytes
	pacer.periodDuration += elapsed
	// Batches are aligned, so the one after a late batch comes a little early.
	if pacer.periodDuration >= min(pacer.regularDelay, pacer.shortInterval)*3/4 {
		pacer.finishPeriod(isLimited)
	}
	if pacer.isProbing {
		return min(probeDelay, pacer.regularDelay)
	}
	if isLimited {
		return min(pacer.regularDelay, pacer.shortInterval)
	}
	return pacer.regularDelay
}

// alignDelay returns the time from now to the next multiple of delay on the wall clock. Nodes whose clocks agree
// therefore commit at the same time, and a node can sync its own record and its peer's together.
func alignDelay(now time.Time, delay time.Duration) time.Duration {
	if delay <= probeDelay {
		return delay
	}
	return delay - now.Sub(now.Truncate(delay))
}

func (pacer *pacer) adaptRegularDelay(isLimited bool) {
	batchBytes := pacer.regularRate * float64(pacer.regularDelay)
	mayBeLong := !isLimited && pacer.steadyDuration >= minSteadyDuration
	switch {
	case pacer.regularDelay > pacer.shortInterval:
		if !mayBeLong || batchBytes > 2*targetBatchBytes {
			pacer.regularDelay = pacer.shortInterval
		}
	case batchBytes > 1.5*targetBatchBytes:
		pacer.regularDelay = max(pacer.regularDelay/2, pacer.shortInterval/maxIntervalDivisor)
	case mayBeLong && pacer.regularDelay == pacer.shortInterval &&
		pacer.regularRate*float64(pacer.interval) < 1.5*targetBatchBytes:
		pacer.regularDelay = pacer.interval
	case batchBytes < 0.5*targetBatchBytes:
		pacer.regularDelay = min(2*pacer.regularDelay, pacer.shortInterval)
	}
}

func (pacer *pacer) finishPeriod(isLimited bool) {
	periodBytes := float64(max(pacer.periodBytes, 1))
	rate := periodBytes / float64(pacer.periodDuration)
	pacer.steadyDuration += pacer.periodDuration
	if pacer.periodDuration >= max(idleDuration, 2*pacer.regularDelay) {
		pacer.probeSpacing, pacer.steadyDuration = minProbeSpacing, 0
	}
	pacer.periodBytes, pacer.periodDuration = 0, 0
	pacer.periodCount++
	switch {
	case !pacer.isProbing:
		pacer.regularRate += (rate - pacer.regularRate) / float64(min(pacer.periodCount, averagedPeriods))
		pacer.adaptRegularDelay(isLimited)
		// Probes keep their spacing in time with the whole interval. Only they find a waiting client behind a proxy.
		if pacer.periodCount*int(max(pacer.regularDelay/max(pacer.shortInterval, 1), 1)) >= pacer.probeSpacing {
			pacer.isProbing, pacer.periodCount = true, 0
		}
	case rate < minProbeGain*pacer.regularRate || pacer.periodCount == maxProbePeriods:
		if pacer.probeSpacing = min(2*pacer.probeSpacing, maxProbeSpacing); pacer.periodCount > minProbeSpacing {
			pacer.probeSpacing, pacer.steadyDuration = minProbeSpacing, 0
		}
		pacer.isProbing, pacer.periodCount = false, 0
	}
}
