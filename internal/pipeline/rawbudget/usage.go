package rawbudget

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	fetchTimeout     = 2 * time.Second
	fetchConcurrency = 32
)

// RuleKey holds everything that determines which spans a rule keeps raw, so a corrected rule starts at 0.
type RuleKey struct {
	Name          string        `json:"name"`
	Team          string        `json:"team"`
	Version       rules.Version `json:"version"`
	Keep          bool          `json:"keep,omitempty"`
	MaxGroups     int           `json:"max_groups"`
	MaxBytes      int64         `json:"max_bytes"`
	HasTeamBudget bool          `json:"has_team_budget,omitempty"`
}

// NewRuleKey returns the key of rule.
func NewRuleKey(rule *rules.Rule) RuleKey {
	return RuleKey{
		Name: rule.Name, Team: rule.Team, Version: rule.Version, Keep: rule.Keep, MaxGroups: rule.MaxGroups, MaxBytes: rule.MaxBytes,
		HasTeamBudget: rule.HasTeamBudget(),
	}
}

// Usage counts the spans of the last minute that exceeded a recording rule's cardinality budget, or matched a keep rule.
type Usage map[RuleKey]int64

// RuleUsage is one entry of a Usage.
type RuleUsage struct {
	RuleKey
	SpanCount int64 `json:"span_count"`
}

// ListDescending returns the entries, with the highest count first.
func (usage Usage) ListDescending() []RuleUsage {
	entries := make([]RuleUsage, 0, len(usage))
	for key, spanCount := range usage {
		entries = append(entries, RuleUsage{RuleKey: key, SpanCount: spanCount})
	}
	slices.SortFunc(entries, func(left, right RuleUsage) int {
		return cmp.Or(cmp.Compare(right.SpanCount, left.SpanCount), strings.Compare(left.Name, right.Name), strings.Compare(left.Team, right.Team),
			cmp.Compare(left.Version, right.Version), cmp.Compare(left.MaxGroups, right.MaxGroups), cmp.Compare(left.MaxBytes, right.MaxBytes))
	})
	return entries
}

// usageAnswer is one node's answer to the Checker.
type usageAnswer struct {
	Usage  []RuleUsage      `json:"usage"`
	Report keeplimit.Report `json:"report"`
}

// ServeUsage answers the calls of the cluster's Checker with this node's usage, and applies their directives.
func ServeUsage(environment *state.Environment, getUsage func() Usage) {
	transport.HandleJSON(environment.Network, transport.MethodGetRawUsage, func(directive *keeplimit.Directive) (usageAnswer, error) {
		return usageAnswer{getUsage().ListDescending(), environment.KeepLimiter.ExchangeReport(directive, environment.Scheduler.Uptime())}, nil
	})
}

// fetchClusterUsage sends directive, which may be nil, and sums the usage of the nodes that answer. A missing answer
// can only lower the result.
func fetchClusterUsage(environment *state.Environment, snapshot *state.Snapshot, directive *keeplimit.Directive) (_ Usage, reports []keeplimit.Report) {
	answers := make([]usageAnswer, len(snapshot.Nodes))
	_ = platform.RunParallel(environment.Scheduler, len(answers), fetchConcurrency, func(index int) error {
		if node := snapshot.Nodes[index]; snapshot.IsReachable(node.ID) { // One node's failure must not keep the directive from others.
			answers[index], _ = transport.CallJSON[usageAnswer](environment.Network, node.FormatTarget(), transport.MethodGetRawUsage, fetchTimeout, directive)
		}
		return nil
	})
	usage := Usage{}
	for _, answer := range answers {
		for _, entry := range answer.Usage {
			usage[entry.RuleKey] += entry.SpanCount
		}
		reports = append(reports, answer.Report)
	}
	return usage, reports
}
