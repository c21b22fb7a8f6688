package quota

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

const (
	// After a gap above maxSampleDuration, a tick or a batch counts only for its last nominalTick. Otherwise the counts of
	// an outage would arrive as a burst, and overflow the bucket of a team that is within its quota.
	maxSampleDuration = 3 * time.Second
	nominalTick       = time.Second
	// For its first warmupTicks, a new coordinator leaves the collectors the ratios of the previous one.
	warmupTicks = 3
	// A collector gets a team's ratio for subscriptionDuration after a request of that team. All collectors get it while
	// over maxUnsubscribedShare of the quota arrives at others, as when a balancer spreads a few requests over many.
	subscriptionDuration = time.Minute
	maxUnsubscribedShare = 0.05
)

// Allocator is the state of the teams during one term of a coordinator. Only its Ledger is safe for concurrent use.
// In each tick, call SetTeams, then AddReport for each node, and then FinishTick.
type Allocator struct {
	Ledger *usage.Ledger

	set    *teams.Set
	states map[string]*teamState // By name, including "".
	nodes  map[string]*nodeState // By ID.
	// broadcastRatios is the Directive.Ratios that every collector gets.
	broadcastRatios []byte
	// tickCount omits the ticks without teams.
	tickCount, termTickCount int
	// The current tick began at the uptime tickStart.
	tickStart, lastExpiry time.Duration
}

type teamState struct {
	controller
	// counts and observed cover the current tick.
	counts   usage.Counts
	observed sample
	// subscribers holds the uptime of each collector's latest request.
	subscribers map[*nodeState]time.Duration
	// unsubscribedSpans sums the spans that other collectors were offered, with the time constant subscriptionDuration.
	unsubscribedSpans float64
}

type nodeState struct {
	incarnation, lastSequence int64
	ratios                    []byte
}

// NewAllocator returns an allocator without teams, whose first tick begins at uptime.
func NewAllocator(uptime time.Duration) *Allocator {
	ledger := &usage.Ledger{}
	ledger.Reset(uptime)
	return &Allocator{Ledger: ledger, nodes: map[string]*nodeState{}, tickStart: uptime}
}

// SetTeams retains the state of the teams that remain.
func (allocator *Allocator) SetTeams(set *teams.Set) {
	if set == allocator.set {
		return
	}
	previous := allocator.states
	allocator.set, allocator.states = set, map[string]*teamState{"": {}}
	for _, team := range set.List() {
		state := previous[team.Name]
		if state == nil {
			state = &teamState{subscribers: map[*nodeState]time.Duration{}}
		}
		state.setLimit(float64(team.MaxSpansPerSecond), allocator.termTickCount < warmupTicks)
		allocator.states[team.Name] = state
	}
}

// AddReport reads a result of usage.Meter.BuildReport. It ignores the batches that it has read before, and counts those
// of an unknown team for no team.
func (allocator *Allocator) AddReport(nodeID string, incarnation int64, report []byte) {
	if len(report) == 0 || allocator.set == nil {
		return
	}
	node := allocator.nodes[nodeID]
	if node == nil || node.incarnation != incarnation {
		node = &nodeState{incarnation: incarnation}
		allocator.nodes[nodeID] = node
	}
	node.lastSequence = usage.ReadReport(report, node.lastSequence, func(entry *usage.Entry) {
		team := allocator.states[string(entry.Team)]
		if team == nil {
			team = allocator.states[""]
		}
		if team.counts.Add(entry.Counts); team.limit > 0 && entry.Requests > 0 {
			team.addRequests(node, entry, allocator.tickStart)
		}
	})
}

func (team *teamState) addRequests(node *nodeState, entry *usage.Entry, uptime time.Duration) {
	weight := 1.0
	if entry.StartAge > maxSampleDuration {
		weight = max(nominalTick-entry.EndAge, 0).Seconds() / max(entry.StartAge-entry.EndAge, nominalTick).Seconds()
	}
	offeredSpans := weight * float64(entry.CountOfferedSpans())
	team.observed.offeredSpans += offeredSpans
	team.observed.admittedSpans += weight * float64(entry.ReceivedSpans)
	team.observed.delayedSpans += weight * float64(entry.DelayedSpans)
	team.observed.requestCount += weight * float64(entry.Requests)
	if seenAt, isKnown := team.subscribers[node]; !isKnown || uptime-seenAt > subscriptionDuration {
		team.unsubscribedSpans += offeredSpans
	}
	team.subscribers[node] = uptime
}

// FinishTick computes the ratios for the next polls. isRegistered reports whether a node is still in the cluster.
func (allocator *Allocator) FinishTick(uptime time.Duration, isRegistered func(nodeID string) bool) {
	allocator.termTickCount++
	elapsed := uptime - allocator.tickStart
	if allocator.tickStart = uptime; elapsed > maxSampleDuration || allocator.tickCount == 0 {
		elapsed = nominalTick
	}
	if allocator.set == nil {
		allocator.tickCount = 0
		allocator.Ledger.Reset(uptime)
		return
	}
	allocator.tickCount++
	allocator.broadcastRatios = nil
	for _, node := range allocator.nodes {
		node.ratios = nil
	}
	var limitedTeams []string
	for _, listed := range allocator.set.List() {
		if team := allocator.states[listed.Name]; team.limit > 0 && allocator.advanceTeam(listed.Name, team, uptime, elapsed) {
			limitedTeams = append(limitedTeams, listed.Name)
		}
	}
	counts := usage.ByTeam{}
	for name, team := range allocator.states {
		if team.counts != (usage.Counts{}) {
			counts.Add(name, team.counts)
		}
		team.counts, team.observed = usage.Counts{}, sample{}
	}
	allocator.Ledger.AddTick(uptime, counts, limitedTeams)
	if uptime-allocator.lastExpiry >= subscriptionDuration {
		allocator.lastExpiry = uptime
		maps.DeleteFunc(allocator.nodes, func(id string, _ *nodeState) bool { return !isRegistered(id) })
		for _, team := range allocator.states {
			maps.DeleteFunc(team.subscribers, func(_ *nodeState, seenAt time.Duration) bool { return uptime-seenAt > subscriptionDuration })
		}
	}
}

// advanceTeam adds the team's ratio to the directives that need it, and reports whether its requests are being refused.
func (allocator *Allocator) advanceTeam(name string, team *teamState, uptime, elapsed time.Duration) bool {
	hasRefusals := team.observed.admittedSpans < team.observed.offeredSpans
	if hasRefusals && allocator.tickCount <= warmupTicks {
		team.resumeLimit(uptime, team.observed)
	}
	ratio := team.advance(uptime, elapsed.Seconds(), team.observed)
	team.unsubscribedSpans *= math.Exp(-elapsed.Seconds() / subscriptionDuration.Seconds())
	if ratio == 1 {
		return hasRefusals
	}
	if team.unsubscribedSpans > maxUnsubscribedShare*team.limit*subscriptionDuration.Seconds() {
		allocator.broadcastRatios = appendRatio(allocator.broadcastRatios, name, ratio)
		return true
	}
	encoded := appendRatio(nil, name, ratio)
	for node := range team.subscribers {
		node.ratios = append(node.ratios, encoded...)
	}
	return true
}

// BuildDirective returns the directive for the next poll of a process.
func (allocator *Allocator) BuildDirective(nodeID string, incarnation int64) (directive Directive) {
	if allocator.set == nil {
		return directive
	}
	if directive.HasRatios = allocator.tickCount >= warmupTicks; directive.HasRatios {
		directive.Ratios = allocator.broadcastRatios
	}
	if node := allocator.nodes[nodeID]; node != nil && node.incarnation == incarnation {
		directive.AcknowledgedSequence = node.lastSequence
		if directive.HasRatios && len(node.ratios) > 0 {
			directive.Ratios = slices.Concat(directive.Ratios, node.ratios)
		}
	}
	return directive
}
