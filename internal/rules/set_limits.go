package rules

import "fmt"

// maxSetTextBytes limits the strings of a rule set. Its JSON is at most 6 times as long, plus 200 bytes per rule.
const maxSetTextBytes = 64 << 20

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
	_, err := MeasurePatterns(ruleList)
	return err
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
