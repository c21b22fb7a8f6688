package rules

import (
	"strings"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func newPatternBudget() *regexpbudget.Budget {
	return &regexpbudget.Budget{Scope: "the rules of all teams", MaxBytes: regexpbudget.MaxRuleSetBytes}
}

// MeasurePatterns returns the estimated memory of the regular expressions of ruleList, or fails if it
// exceeds the limit of a rule set. The rules need no Query. Suspended ones count, so they can be resumed.
func MeasurePatterns(ruleList []*Rule) (byteCount int64, err error) {
	budget := newPatternBudget()
	for _, rule := range ruleList {
		query := rule.Query
		if !strings.Contains(rule.Expression, "~") {
			continue
		}
		if query == nil {
			if query, err = traceql.Parse(rule.Expression); err != nil {
				return 0, err
			}
		}
		if err := budget.ChargeBytes(query.PatternBytes); err != nil {
			return 0, err
		}
	}
	return budget.UsedBytes, nil
}
