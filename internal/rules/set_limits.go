package rules

import (
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// maxSetTextBytes limits the strings of a rule set. Its JSON is at most 6 times as long, plus 200 bytes per rule.
const maxSetTextBytes = 64 << 20

// maxLabelFieldCount bounds the label texts of one span, whose residuals must all fit in one output.
const maxLabelFieldCount = 100_000

// checkSetLimits fails if ruleList exceeds a limit of a rule set. Releases up to 0.3.0 accepted larger sets, which
// must remain editable, so the count and size of the previous rules are always allowed.
func checkSetLimits(ruleList, previous []*Rule) error {
	if len(ruleList) > max(maxRuleCount, len(previous)) {
		return fmt.Errorf("the rule set would have %d rules, above the limit of %d", len(ruleList), maxRuleCount)
	}
	if textBytes := countTextBytes(ruleList); textBytes > max(maxSetTextBytes, countTextBytes(previous)) {
		return fmt.Errorf("the names, groups, teams, expressions and labels of all rules would have %d bytes, "+
			"above the limit of %d", textBytes, maxSetTextBytes)
	}
	if err := checkLabelFieldCount(ruleList, previous); err != nil {
		return err
	}
	return checkPatternLimits(ruleList, previous)
}

func checkLabelFieldCount(ruleList, previous []*Rule) error {
	upperBound := 0 // Parsing is most of the cost, so the text rules out what it can.
	for _, rule := range ruleList {
		for _, token := range []string{",", "by", "count_distinct"} {
			upperBound += strings.Count(rule.Expression, token)
		}
	}
	if upperBound <= maxLabelFieldCount {
		return nil
	}
	if fieldCount := countLabelFields(ruleList); fieldCount > max(maxLabelFieldCount, countLabelFields(previous)) {
		return fmt.Errorf("the rule set would have %d fields in by() and count_distinct_over_time(), above the limit of %d",
			fieldCount, maxLabelFieldCount)
	}
	return nil
}

// countLabelFields takes valid rules, which need no Query.
func countLabelFields(ruleList []*Rule) (fieldCount int) {
	for _, rule := range ruleList {
		parsed := *rule
		if parsed.Query == nil && parsed.parseQuery(nil) != nil {
			continue
		}
		if fieldCount += len(parsed.Query.GroupBy); parsed.Query.Function == traceql.FunctionCountDistinct {
			fieldCount++
		}
	}
	return fieldCount
}

func countTextBytes(ruleList []*Rule) (byteCount int) {
	for _, rule := range ruleList {
		byteCount += len(rule.Name) + len(rule.Group) + len(rule.Team) + len(rule.Expression)
		for name, value := range rule.Labels {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}
