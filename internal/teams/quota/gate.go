package quota

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

// maxRatioAge is how long a collector without a coordinator applies its latest ratios. The traffic may have changed since.
const maxRatioAge = time.Minute

// Gate decides which teams' spans one collector admits. The zero value is usable, and it is safe for concurrent use.
//
// Besides the coordinator's ratios, it applies each team's whole quota to this collector alone. That refuses no team that
// is within its quota, and bounds a sudden excess, and any excess while no coordinator runs.
type Gate struct {
	mutex sync.Mutex
	// ratios was received at the uptime receivedAt.
	ratios     map[string]uint64
	receivedAt time.Duration
	buckets    map[string]*localBucket
}

// localBucket had level spans at the uptime updatedAt, and drains limit spans per second.
type localBucket struct {
	limit int64
	leakyBucket
	updatedAt time.Duration
}

// ApplyDirective adopts the ratios of a poll.
func (gate *Gate) ApplyDirective(directive Directive, uptime time.Duration) {
	if directive.HasRatios {
		ratios := decodeRatios(directive.Ratios)
		gate.mutex.Lock()
		defer gate.mutex.Unlock()
		gate.ratios, gate.receivedAt = ratios, uptime
	}
}

// AdmitSpans reports whether a request may add spanCount spans of team. It calls generateRandom only for a limited team.
func (gate *Gate) AdmitSpans(team *api.Team, spanCount int64, uptime time.Duration, generateRandom func() uint64) bool {
	if team.MaxSpansPerSecond == 0 {
		return true
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if ratio, isLimited := gate.ratios[team.Name]; isLimited && uptime-gate.receivedAt < maxRatioAge && generateRandom()%ratioScale >= ratio {
		return false
	}
	return gate.drainBucket(team, uptime).level <= computeCapacity(float64(team.MaxSpansPerSecond), float64(spanCount))
}

// ChargeSpans records admitted spans once they are acknowledged, so a request that fails uses no quota.
func (gate *Gate) ChargeSpans(team *api.Team, counts usage.Counts, uptime time.Duration) {
	if team.MaxSpansPerSecond != 0 {
		gate.mutex.Lock()
		defer gate.mutex.Unlock()
		gate.drainBucket(team, uptime).advanceLevel(float64(team.MaxSpansPerSecond), 0, float64(counts.ReceivedSpans), float64(counts.DelayedSpans))
	}
}

// drainBucket requires mutex.
func (gate *Gate) drainBucket(team *api.Team, uptime time.Duration) *localBucket {
	bucket := gate.buckets[team.Name]
	if bucket == nil || bucket.limit != team.MaxSpansPerSecond {
		if gate.buckets == nil {
			gate.buckets = map[string]*localBucket{}
		}
		bucket = &localBucket{limit: team.MaxSpansPerSecond}
		gate.buckets[team.Name] = bucket
	}
	if uptime > bucket.updatedAt {
		bucket.advanceLevel(float64(bucket.limit), (uptime - bucket.updatedAt).Seconds(), 0, 0)
		bucket.updatedAt = uptime
	}
	return bucket
}
