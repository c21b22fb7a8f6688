package rawbudget

import (
	"fmt"
	"testing"
)

func TestSelectExcessRules(t *testing.T) {
	checker := &Checker{config: Config{RawBudget: 100, TeamRawBudget: map[string]int64{"exempt": 0, "large": 1000}}, isEvaluated: map[RuleKey]bool{}}
	usage := Usage{}
	for team, spanCounts := range map[string][]int64{"at_limit": {60, 40}, "above": {41, 60}, "far_above": {200, 10, 300}, "exempt": {5000}, "large": {1000}} {
		for index, spanCount := range spanCounts {
			key := RuleKey{Name: fmt.Sprint(team, index), Team: team}
			usage[key], checker.isEvaluated[key] = spanCount, true
		}
	}
	usage[RuleKey{Name: "at_limit0", Team: "at_limit", MaxGroups: 1}] = 5000 // From before the team corrected the rule.
	actual := map[string][]string{}
	for _, team := range checker.sumByTeam(usage, checker.getReportedBudget) {
		actual[team.Team] = team.selectExcessRules()
	}
	if expected := "map[above:[above1] at_limit:[] far_above:[far_above2 far_above0] large:[]]"; fmt.Sprint(actual) != expected {
		t.Errorf("selected rules are %v, expected %s", actual, expected)
	}
}
