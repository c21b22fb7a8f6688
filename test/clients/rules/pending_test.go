package rules

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

// expectActiveRules compares the versions of the pending_* rules that are active for a window, each as NAME>THRESHOLD.
func (test environment) expectActiveRules(windowStart int64, expected string) {
	test.Helper()
	var active []string
	for _, set := range decodeOutput[api.RulesStatus](test, "status").RuleSets {
		if windowStart < set.ActiveFrom || (set.ActiveUntil != 0 && windowStart >= set.ActiveUntil) {
			continue
		}
		for _, rule := range decodeOutput[api.RuleSet](test, "status", fmt.Sprint(set.Number)).Rules {
			if name, isSelected := strings.CutPrefix(rule.Name, "pending_"); isSelected && rule.Suspension == "" {
				active = append(active, name+">"+strings.Fields(rule.Expression)[3])
			}
		}
	}
	slices.Sort(active)
	if actual := strings.Join(slices.Compact(active), " "); actual != expected {
		test.Errorf("window %d has the rules %q, expected %q", windowStart, actual, expected)
	}
}

func checkPendingChanges(test environment) {
	applyRule := func(team string, thresholdSeconds int, name string, flags ...string) int64 {
		path := test.writeGroup(team, team, thresholdSeconds, "pending_"+name)
		return decodeOutput[api.ApplyResponse](test, append([]string{"apply", path, "--team", team, "--prune"}, flags...)...).ActiveFrom
	}
	applyRule("first", 1, "a")
	editTime := applyRule("first", 2, "a", "--activate-after=1h", "--overlap=1m")
	additionTime := applyRule("second", 1, "b", "--activate-after=2h")
	test.expectActiveRules(applyRule("third", 1, "c"), "a>1s c>1s")
	test.expectActiveRules(editTime-windowSeconds, "a>1s c>1s")
	test.expectActiveRules(decodeOutput[api.ApplyResponse](test, "suspend", "pending_c").ActiveFrom, "a>1s")
	test.expectActiveRules(editTime, "a>1s a>2s")
	test.expectActiveRules(editTime+60, "a>2s")
	test.expectActiveRules(additionTime, "a>2s b>1s")

	// Decoding fails if the history has a second entry for an interim set.
	if actual := decodeOutput[api.RuleHistoryEntry](test, "history", "--team=second").ChangesFrom; actual != additionTime {
		test.Errorf("changes_from is %d, expected %d", actual, additionTime)
	}

	// A later change of a rule replaces its pending change.
	test.expectActiveRules(applyRule("first", 3, "a"), "a>3s")
	test.expectActiveRules(editTime, "a>3s")

	// A name that another team has yet to release makes the apply wait.
	releaseTime := applyRule("first", 1, "d", "--activate-after=30m")
	if actual := applyRule("fourth", 4, "a"); actual != releaseTime {
		test.Errorf("active_from is %d, expected %d", actual, releaseTime)
	}
	test.expectActiveRules(releaseTime-windowSeconds, "a>3s")
	test.expectActiveRules(releaseTime, "a>4s d>1s")
}
