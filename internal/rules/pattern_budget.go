package rules

import (
	"strings"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

func newPatternBudget() *regexpbudget.Budget {
	return &regexpbudget.Budget{Scope: "the rules of all teams", MaxBytes: regexpbudget.MaxRuleSetBytes}
}

// MeasurePatterns returns the estimated memory of the regular expressions of ruleList, or fails if it
// exceeds the limit of a rule set. The rules need no Query. Suspended ones count, so they can be resumed.
func MeasurePatterns(ruleList []*Rule) (byteCount int64, err error) {
	byteCount, _, err = sumPatternCosts(ruleList)
	return byteCount, err
}

func sumPatternCosts(ruleList []*Rule) (byteCount, foldedRuneCount int64, err error) {
	budget := newPatternBudget()
	for _, rule := range ruleList {
		if !strings.Contains(rule.Expression, "~") && !strings.Contains(rule.Expression, "replace") {
			continue
		}
		parsed := *rule
		if parsed.Query == nil {
			if err := parsed.parseQuery(nil); err != nil {
				return 0, 0, err
			}
		}
		if err := budget.ChargeBytes(parsed.Query.PatternBytes); err != nil {
			return 0, 0, err
		}
		foldedRuneCount += parsed.Query.FoldedRuneCount
	}
	return budget.UsedBytes, foldedRuneCount, nil
}

// checkPatternLimits always allows as much case folding as the previous rules have.
func checkPatternLimits(ruleList, previous []*Rule) error {
	_, foldedRuneCount, err := sumPatternCosts(ruleList)
	foldingError := newPatternBudget().ChargeFoldedRunes(foldedRuneCount)
	if foldingError == nil {
		return err
	}
	if _, previousCount, err := sumPatternCosts(previous); err != nil || foldedRuneCount <= previousCount {
		return err
	}
	return foldingError
}
