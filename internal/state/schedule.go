package state

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
)

// Activation says for which windows a rule set is active.
type Activation struct {
	Number         int64 `json:"number"`
	AppliedAt      int64 `json:"applied_at"`
	RolloutSeconds int64 `json:"rollout_seconds,omitempty"`
	// A rule of the set is evaluated for each of its own windows that starts in [From, FindRuleEnd(version)).
	// Until is the latest of those ends, and 0 for the newest set. Only an overlap or a change of a rule's interval
	// puts its end after the From of the next set.
	From  int64 `json:"from"`
	Until int64 `json:"until,omitempty"`
	// DefaultEnd is the end of the rules that RuleEnds does not list. If it is 0, that is Until.
	DefaultEnd int64     `json:"default_end,omitempty"`
	RuleEnds   []RuleEnd `json:"rule_ends,omitempty"`
	// ChangesFrom, unless 0, is when the changes of this set's apply take effect, through an interim set. Otherwise that is From.
	ChangesFrom int64 `json:"changes_from,omitempty"`
	// IsInterim marks a set that lacks changes of earlier applies which are not due yet. The same apply created the next set.
	IsInterim bool `json:"interim,omitempty"`
	// Intervals holds the distinct intervals of the set's recording rules, in seconds.
	Intervals []int64 `json:"intervals"`
	RuleCount int     `json:"rule_count"`
	// JoinWindows and JoinInterval are the highest JoinWindows and interval of its evaluated rules across spans, or 0.
	JoinWindows  int64 `json:"join_windows,omitempty"`
	JoinInterval int64 `json:"join_interval,omitempty"`
	// LowestSampleRatio is that of its evaluated sample rules, or nil without any.
	LowestSampleRatio *float64 `json:"lowest_sample_ratio,omitempty"`
	// LowestPositiveRatio ignores the rules with the ratio 0. It is 0 without any other.
	LowestPositiveRatio float64 `json:"lowest_positive_ratio,omitempty"`
	// TeamsHash identifies the teams of the set. It is empty without teams.
	TeamsHash string `json:"teams_hash,omitempty"`
	// HasLimitedRules is true if any rule of the set has Rule.IsLimited.
	HasLimitedRules bool `json:"limited_rules,omitempty"`
	// AppliedBy is the name of the token that applied the set. It is empty without authentication.
	AppliedBy string `json:"applied_by,omitempty"`
	// Abandoned holds the windows of the set's rules that an operator has given up.
	Abandoned []Abandonment `json:"abandoned,omitempty"`
}

// Abandonment says that the windows of a rule version within [Start, End) have no rows.
type Abandonment struct {
	Version rules.Version `json:"version"`
	Start   int64         `json:"start"`
	End     int64         `json:"end"`
}

// RuleEnd says that some recording rules of a set start no window from End on.
type RuleEnd struct {
	End      int64           `json:"end"`
	Versions []rules.Version `json:"versions"` // Sorted.
}

// FindRuleEnd returns the time from which the set starts no window of a version that it has, or 0 for the newest set.
func (activation Activation) FindRuleEnd(version rules.Version) int64 {
	for _, listed := range activation.RuleEnds {
		if _, isListed := slices.BinarySearch(listed.Versions, version); isListed {
			return listed.End
		}
	}
	return cmp.Or(activation.DefaultEnd, activation.Until)
}

// IsActive reports whether some of the set's rules with the given interval may count the spans of window.
func (activation Activation) IsActive(window, intervalSeconds int64) bool {
	ruleWindow := window - window%intervalSeconds
	return ruleWindow >= activation.From && (activation.Until == 0 || ruleWindow < activation.Until)
}

// IsRuleActive reports whether a recording rule of the set counts the spans of window.
func (activation Activation) IsRuleActive(window int64, rule *rules.Rule) bool {
	activation.Until = activation.FindRuleEnd(rule.Version)
	return activation.IsActive(window, rule.IntervalSeconds)
}

// HasWindowsAfter reports whether a window of one of the set's recording rules may end after time.
func (activation Activation) HasWindowsAfter(time int64) bool {
	return slices.ContainsFunc(activation.Intervals, func(intervalSeconds int64) bool {
		return activation.Until == 0 || max(activation.From, time-time%intervalSeconds) < activation.Until
	})
}

// Schedule lists the rule sets that an unsealed window may need, oldest first.
type Schedule struct {
	Versioned
	Activations []Activation `json:"activations"`
	// SampleMinima holds the applies whose sample rules have set a new lowest ratio, oldest first.
	SampleMinima []SampleMinimum `json:"sample_minima,omitempty"`
	// LowestPositiveRatio is the lowest of all activations, also of those that have left the schedule.
	LowestPositiveRatio float64 `json:"lowest_positive_ratio,omitempty"`
}

// FindNewestNumber returns the number of the newest rule set, or 0 if there is none.
func (schedule Schedule) FindNewestNumber() int64 {
	if len(schedule.Activations) == 0 {
		return 0
	}
	return schedule.Activations[len(schedule.Activations)-1].Number
}

// FindNumberForWindow returns the newest rule set that has taken effect by window, or 0.
func (schedule Schedule) FindNumberForWindow(window int64) int64 {
	var number int64
	for _, activation := range schedule.Activations {
		if activation.From <= window {
			number = activation.Number
		}
	}
	return number
}

// ListAbandoned returns the versions whose window is abandoned that holds the last second before end.
func (schedule Schedule) ListAbandoned(end int64) (versions []rules.Version) {
	for index := range schedule.Activations {
		for _, abandoned := range schedule.Activations[index].Abandoned {
			if abandoned.Start < end && end <= abandoned.End {
				versions = append(versions, abandoned.Version)
			}
		}
	}
	return versions
}
