package load

import (
	"sync"
	"time"
)

// probeFactor times the ejection timeout passes between two requests that probe an ejected collector.
const probeFactor = 2

// collectorHealth is a load balancer's passive health check of one collector. It is safe for concurrent use.
type collectorHealth struct {
	mutex sync.Mutex
	// silentSince is the time of the first request since the latest acknowledgment, or zero.
	silentSince time.Time
	// hasFailed is true from a failed attempt until the next acknowledgment.
	hasFailed bool
	probeTime time.Time
}

// admitRequest is false while the collector fails or has been silent for ejectionTimeout, except for a probe.
func (health *collectorHealth) admitRequest(now time.Time, ejectionTimeout time.Duration) bool {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if health.silentSince.IsZero() {
		health.silentSince = now
	}
	isEjected := health.hasFailed || now.Sub(health.silentSince) >= ejectionTimeout
	if isEjected && now.Sub(health.probeTime) < probeFactor*ejectionTimeout {
		return false
	}
	health.probeTime = now
	return true
}

func (health *collectorHealth) recordOutcome(outcome Outcome) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if health.hasFailed = outcome == OutcomeInDoubt || outcome == OutcomeRefused; !health.hasFailed {
		health.silentSince = time.Time{}
	}
}
