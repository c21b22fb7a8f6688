// Package keeplimit enforces the raw budgets of rules. Each node has a Limiter, and one Controller turns
// their reports into a Directive for all.
//
// A limit ignores matches, and never spans of a kept trace, so a trace is still kept whole or not at all. Every
// collector ignores a rule for the same traces: those whose hash is above the rule's fraction.
package keeplimit

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/teams"
)

const (
	// admissionSeed makes that hash independent of the one that samples traces, so that estimates stay unbiased.
	admissionSeed = 0x726177
	// drainsPerMinute is above 1, so that only the Controller limits the steady matches of keep rules.
	drainsPerMinute = 2
)

// matchCounts counts one rule's matches at one node.
type matchCounts struct {
	ruleLimits
	MatchedCount  int64 `json:"matched"`
	AdmittedCount int64 `json:"admitted"`
	// Cost is the one that the node has used, from which a new Controller continues.
	Cost float64 `json:"cost"`
	// IsListed says that Cost is from a directive.
	IsListed bool `json:"listed,omitempty"`
}

// ruleLimits is what the Controller needs of a rule, which may have been deleted when its spans are stored.
type ruleLimits struct {
	Name              string  `json:"name"`
	Team              string  `json:"team"`
	HasTeamBudget     bool    `json:"has_team_budget,omitempty"`
	MaxSpansPerMinute int64   `json:"max_spans_per_minute,omitempty"`
	SampleRatio       float32 `json:"sample_ratio,omitempty"`
	// MinCost is what a match adds by itself.
	MinCost float64 `json:"min_cost"`
}

// Report has the counts since a node's previous report. Its maps are by rule tag, except for SampledCounts.
type Report struct {
	Matches      map[uint32]*matchCounts `json:"matches,omitempty"`
	StoredCounts map[uint32]int64        `json:"stored,omitempty"`
	// Duration is the time since the first of Matches.
	Duration time.Duration `json:"duration,omitempty"`
	// SampledCounts has the spans that only a sample rule stores, by the float32 bits of its ratio.
	SampledCounts map[uint32]int64 `json:"sampled,omitempty"`
}

// Limiter applies the latest Directive at one node. The zero value is usable, and it is safe for concurrent use.
type Limiter struct {
	isActive atomic.Bool // The cluster has had a limited rule since this process started.

	mutex     sync.Mutex
	directive Directive
	report    Report
	// firstMatchAt is the uptime of the first match of report.
	firstMatchAt time.Duration
	// The buckets bound a burst until the next directive. Each has the whole cluster's budget, so they
	// limit no team that is within it.
	buckets map[bucketKey]*localBucket
}

// bucketKey names a team or a rule.
type bucketKey struct {
	team, rule string
	isOverflow bool
}

type localBucket struct {
	usedSpans float64
	uptime    time.Duration
}

// Match is one span's match of a keep or sample rule.
type Match struct {
	Rule         *rules.Rule
	TraceID      *otlp.TraceID
	Teams        *teams.Set
	ClusterRatio float64
	Uptime       time.Duration
}

// AdmitMatch counts a match, and reports whether it takes effect.
func (limiter *Limiter) AdmitMatch(match Match) bool {
	rule := match.Rule
	if rule.IsSample() && *rule.SampleRatio <= match.ClusterRatio {
		return true
	}
	limiter.isActive.Store(true)
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	tag := tracepolicy.ComputeRuleTag(rule)
	counts, team := limiter.getCounts(tag, match), limiter.findTeamDirective(rule, match.Teams)
	counts.MatchedCount++
	directive, isListed := limiter.directive.Rules[tag]
	if counts.IsListed = isListed; !isListed {
		if directive = (RuleDirective{Fraction: 1, Cost: counts.Cost}); team.IsExhausted {
			return false
		}
	}
	if counts.Cost = directive.Cost; float64(xxh3.HashSeed(match.TraceID[:], admissionSeed)>>11) >= directive.Fraction*(1<<53) {
		return false
	}
	teamBucket, hasTeamRoom := limiter.drainBucket(bucketKey{team: rule.Team}, team.Budget, match.Uptime)
	ruleBucket, hasRuleRoom := limiter.drainBucket(bucketKey{rule: rule.Name}, rule.MaxSpansPerMinute, match.Uptime)
	if !hasTeamRoom || !hasRuleRoom {
		return false
	}
	for _, bucket := range [...]*localBucket{teamBucket, ruleBucket} {
		if bucket != nil {
			bucket.usedSpans += directive.Cost
		}
	}
	counts.AdmittedCount++
	return true
}

// AdmitOverflow reports whether a span beyond the cardinality budget of a recording rule is stored. Its rules count it in
// either case. Overflows have a separate bucket with this collector's share of the budget, so they limit no keep rule.
func (limiter *Limiter) AdmitOverflow(rule *rules.Rule, teamSet *teams.Set, uptime time.Duration) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	budget := limiter.findTeamDirective(rule, teamSet).Budget
	if budget == 0 {
		return true
	}
	capacity := max(budget/max(limiter.directive.CollectorCount, 1)/drainsPerMinute, 1)
	bucket, hasRoom := limiter.drainBucket(bucketKey{team: rule.Team, isOverflow: true}, capacity, uptime)
	if hasRoom {
		bucket.usedSpans++
	}
	return hasRoom
}

func (limiter *Limiter) getCounts(tag uint32, match Match) *matchCounts {
	if counts := limiter.report.Matches[tag]; counts != nil {
		return counts
	}
	rule := match.Rule
	counts := &matchCounts{Cost: 1, ruleLimits: ruleLimits{
		Name: rule.Name, Team: rule.Team, HasTeamBudget: rule.HasTeamBudget(), MaxSpansPerMinute: rule.MaxSpansPerMinute,
	}}
	if rule.IsSample() {
		counts.SampleRatio, counts.MinCost = float32(*rule.SampleRatio), *rule.SampleRatio-match.ClusterRatio
		counts.Cost = counts.MinCost
	} else if !rule.HasTraceBounds() {
		counts.MinCost = 1
	}
	if limiter.report.Matches == nil {
		limiter.report.Matches, limiter.firstMatchAt = map[uint32]*matchCounts{}, match.Uptime
	}
	limiter.report.Matches[tag] = counts
	return counts
}

// findTeamDirective returns an unlimited one for a rule without a team's budget.
func (limiter *Limiter) findTeamDirective(rule *rules.Rule, teamSet *teams.Set) TeamDirective {
	if !rule.HasTeamBudget() {
		return TeamDirective{}
	}
	if directive, isListed := limiter.directive.Teams[rule.Team]; isListed {
		return directive
	}
	budget, _ := FindListedBudget(teamSet, rule.Team)
	return TeamDirective{Budget: budget}
}

// drainBucket returns a leaky bucket that drains drainsPerMinute times its capacity per minute, or nil if capacity is 0.
func (limiter *Limiter) drainBucket(key bucketKey, capacity int64, uptime time.Duration) (_ *localBucket, hasRoom bool) {
	if capacity == 0 {
		return nil, true
	}
	bucket := limiter.buckets[key]
	if bucket == nil {
		if bucket = (&localBucket{}); limiter.buckets == nil {
			limiter.buckets = map[bucketKey]*localBucket{}
		}
		limiter.buckets[key] = bucket
	}
	if uptime > bucket.uptime {
		bucket.usedSpans, bucket.uptime = max(bucket.usedSpans-drainsPerMinute*float64(capacity)*(uptime-bucket.uptime).Minutes(), 0), uptime
	}
	return bucket, bucket.usedSpans < float64(capacity)
}

// IsActive reports whether CountStored and CountSampled have any use.
func (limiter *Limiter) IsActive() bool { return limiter.isActive.Load() }

// CountStored counts a span of a trace that the rule with tag keeps.
func (limiter *Limiter) CountStored(tag uint32) {
	limiter.incrementCount(&limiter.report.StoredCounts, tag)
}

// CountSampled counts a span that the cluster's ratio does not store, with the ratio that does.
func (limiter *Limiter) CountSampled(ratio float32) {
	limiter.incrementCount(&limiter.report.SampledCounts, math.Float32bits(ratio))
}

func (limiter *Limiter) incrementCount(counts *map[uint32]int64, key uint32) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if *counts == nil {
		*counts = map[uint32]int64{}
	}
	(*counts)[key]++
}

// GetDirective returns the latest directive, which is read-only.
func (limiter *Limiter) GetDirective() Directive {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.directive
}

// ExchangeReport installs directive, unless it is nil, and returns the counts since the previous call.
func (limiter *Limiter) ExchangeReport(directive *Directive, uptime time.Duration) (report Report) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if directive != nil {
		limiter.directive = *directive
		limiter.isActive.Store(len(directive.Teams)+len(directive.Rules) > 0)
	}
	for key, bucket := range limiter.buckets {
		if uptime-bucket.uptime > time.Minute {
			delete(limiter.buckets, key)
		}
	}
	if report, limiter.report = limiter.report, (Report{}); report.Matches != nil {
		report.Duration = uptime - limiter.firstMatchAt
	}
	return report
}
