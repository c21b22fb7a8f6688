package rules

import (
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const (
	defaultJoinSeconds = 60
	// maxJoinSeconds bounds Rule.JoinWindows times the cluster's window, unless JoinWindows is 1.
	maxJoinSeconds = 600
)

// IsJoin reports whether the rule reads other spans of the trace. It needs no Query.
func (r *Rule) IsJoin() bool { return r.JoinWindows > 0 }

// parseJoinWindows returns the JoinWindows of rule, whose Query may be nil.
func (p *setParser) parseJoinWindows(values yamlfile.Mapping, rule *Rule) int64 {
	if rule.Query == nil || rule.Keep {
		return 0
	}
	node := values["join_windows"]
	if _, isJoin := rule.Query.FindJoinedField(); !isJoin {
		if node != nil {
			p.ReportErrorf(node.Line, "rule %q: join_windows applies only to a rule with a parent, root or trace field", rule.Name)
		}
		return 0
	}
	defaultCount, maxCount := int64(1), int64(maxJoinSeconds)
	if p.windowSeconds > 0 {
		defaultCount, maxCount = (defaultJoinSeconds+p.windowSeconds-1)/p.windowSeconds, max(maxJoinSeconds/p.windowSeconds, 1)
	}
	count := p.ReadPositiveInteger(values, "join_windows", defaultCount)
	if count > maxCount {
		p.ReportErrorf(node.Line, "rule %q: join_windows is %d, expected 1 to %d: the windows may last %d s together",
			rule.Name, count, maxCount, maxJoinSeconds)
	}
	return count
}

// SeparateJoins returns the rules of ruleList that read one span, and those across spans, each in their order.
func SeparateJoins(ruleList []*Rule) (others, joins []*Rule) {
	for _, rule := range ruleList {
		if rule.IsJoin() {
			joins = append(joins, rule)
		} else {
			others = append(others, rule)
		}
	}
	return others, joins
}
