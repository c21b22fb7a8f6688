package export

import (
	"cmp"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// ruleVersion is a recording rule with the periods of all versions that have its name.
type ruleVersion struct {
	*rules.Rule
	periods []ruleset.Period
}

func hasWindow(period ruleset.Period, windowEnd int64) bool {
	return windowEnd%period.Rule.IntervalSeconds == 0 && period.Start < windowEnd && windowEnd <= period.End
}

// isVisible reports whether the Prometheus view shows a window of this version that ends at windowEnd.
func (rule ruleVersion) isVisible(windowEnd int64) bool {
	return slices.ContainsFunc(rule.periods, func(period ruleset.Period) bool { return period.Rule == rule.Rule && hasWindow(period, windowEnd) })
}

// findPreviousEnd returns the end of this version's window whose samples are stale from windowEnd on, or 0. As in the
// Prometheus view, a sample lasts until the next window of its version, or the first of the version that follows.
func (rule ruleVersion) findPreviousEnd(windowEnd int64) int64 {
	previousEnd := (windowEnd - 1) / rule.IntervalSeconds * rule.IntervalSeconds
	for index, period := range rule.periods {
		expiry := previousEnd + rule.IntervalSeconds
		if index+1 < len(rule.periods) {
			successor := rule.periods[index+1]
			expiry = min(expiry, successor.Start+successor.Rule.IntervalSeconds)
		}
		if period.Rule == rule.Rule && hasWindow(period, previousEnd) && expiry == windowEnd {
			return previousEnd
		}
	}
	return 0
}

// windowRules holds the versions that can have a sample or a stale marker at windowEnd. It is immutable.
type windowRules struct {
	windowEnd int64
	versions  []ruleVersion // In key order.
	// rulesByVersion also holds the versions that are not visible.
	rulesByVersion map[rules.Version]*rules.Rule
}

// indexActiveRules returns, by name, the versions that are the newest just before windowEnd.
func (loaded *windowRules) indexActiveRules() map[string]*rules.Rule {
	rulesByName := map[string]*rules.Rule{}
	for _, rule := range loaded.versions {
		for _, period := range rule.periods {
			if period.Start < loaded.windowEnd && loaded.windowEnd <= period.End {
				rulesByName[rule.Name] = period.Rule
			}
		}
	}
	return rulesByName
}

// RuleHistory loads the rules of past windows for the partitions of one export on one worker.
type RuleHistory struct {
	store    meta.Store
	capacity int

	lock     platform.Lock
	timeline *ruleset.Timeline
	// recent holds the latest results of loadRules, oldest first.
	recent []*windowRules
}

// NewRuleHistory returns a history that has loaded nothing.
func NewRuleHistory(environment *state.Environment, kind state.Kind) *RuleHistory {
	history := &RuleHistory{store: environment.Meta, capacity: 1, lock: platform.NewLock(environment.Scheduler)}
	if kind == state.KindWriteCounters {
		history.capacity += maxLateWindowCount
	}
	return history
}

// loadRules needs a snapshot in which the rule versions before windowEnd are fixed.
func (history *RuleHistory) loadRules(snapshot *state.Snapshot, windowEnd int64) (*windowRules, error) {
	history.lock.Acquire()
	defer history.lock.Release()
	if index := slices.IndexFunc(history.recent, func(loaded *windowRules) bool { return loaded.windowEnd == windowEnd }); index >= 0 {
		return history.recent[index], nil
	}
	timeline, err := ruleset.RefreshTimeline(history.timeline, history.store, snapshot.Schedule)
	if err != nil {
		return nil, err
	}
	loaded := &windowRules{windowEnd: windowEnd, rulesByVersion: map[rules.Version]*rules.Rule{}}
	for _, name := range timeline.Names {
		var longestInterval int64
		for _, rule := range timeline.Versions[name] {
			loaded.rulesByVersion[rule.Version], longestInterval = rule, max(longestInterval, rule.IntervalSeconds)
		}
		periods, err := timeline.ListExportedPeriods(context.Background(), name, windowEnd-2*longestInterval, windowEnd)
		if err != nil {
			return nil, err
		}
		for _, period := range periods {
			loaded.versions = append(loaded.versions, ruleVersion{Rule: period.Rule, periods: periods})
		}
	}
	slices.SortFunc(loaded.versions, func(left, right ruleVersion) int { return cmp.Compare(left.Version, right.Version) })
	loaded.versions = slices.CompactFunc(loaded.versions, func(left, right ruleVersion) bool { return left.Version == right.Version })
	history.timeline, history.recent = timeline, append(history.recent[max(len(history.recent)-history.capacity+1, 0):], loaded)
	return loaded, nil
}
