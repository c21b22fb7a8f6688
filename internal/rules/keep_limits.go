package rules

import (
	"time"

	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// HasTeamBudget reports whether the cluster enforces its team's raw budget for the rule.
func (r *Rule) HasTeamBudget() bool { return r.Ownership != nil || r.IsAppliedByTeam }

// IsLimited reports whether the cluster limits the spans that the rule keeps raw.
func (r *Rule) IsLimited() bool { return r.HasTeamBudget() || r.MaxSpansPerMinute > 0 }

// IsExpired reports whether a keep or sample rule ignores a span with that end time.
func (r *Rule) IsExpired(endUnixNanos uint64) bool {
	return r.Expiry != 0 && endUnixNanos/1e9 >= uint64(r.Expiry)
}

// parseKeepLimits sets MaxSpansPerMinute and Expiry.
func (p *setParser) parseKeepLimits(values yamlfile.Mapping, rule *Rule) {
	for _, key := range []string{"max_spans_per_minute", "expires"} {
		if !rule.Keep && values[key] != nil {
			p.ReportErrorf(values[key].Line, "rule %q: %s applies to keep and sample rules only", rule.Name, key)
		}
	}
	rule.MaxSpansPerMinute = p.ReadPositiveInteger(values, "max_spans_per_minute", 0)
	if node := values["expires"]; node != nil {
		expiry, err := time.Parse(time.RFC3339, node.Value)
		if rule.Expiry = expiry.Unix(); err != nil || rule.Expiry <= 0 {
			p.ReportErrorf(node.Line, "expires is %q, expected a time after 1970 with a zone, such as 2030-01-31T18:00:00Z", node.Value)
		}
	}
}

// markAppliedByTeam sets IsAppliedByTeam for each rule of combined. A rule that equals the current one retains its value.
func (scope Scope) markAppliedByTeam(combined, current []*Rule) {
	currentRules := IndexByName(current)
	for index, rule := range combined {
		isAppliedByTeam := scope.IsTeamScoped
		if previous := currentRules[rule.Name]; previous != nil && previous.isEquivalent(rule) {
			isAppliedByTeam = previous.IsAppliedByTeam
		}
		if isAppliedByTeam != rule.IsAppliedByTeam {
			copied := *rule
			copied.IsAppliedByTeam, combined[index] = isAppliedByTeam, &copied
		}
	}
}
