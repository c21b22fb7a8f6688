package promview_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/rules"
)

// parseNames puts each rule in a group and team of its own.
func parseNames(names ...string) (rules.Definitions, error) {
	content := "groups:\n"
	for _, name := range names {
		content += fmt.Sprintf("- {name: %q, rules: [{record: %[1]q, expr: '{} | rate()'}]}\n", name)
	}
	return rules.ParseDefinitions([]api.RuleFile{{Name: "rules.yaml", Content: content}}, 60)
}

func TestNoRuleCanHaveTheNameOfAView(t *testing.T) {
	for _, view := range append([]promview.View{{Suffix: rules.PartialSuffix}}, promview.Views[1:]...) {
		if view.IsFallback {
			continue
		}
		_, err := parseNames("calls"+view.RuleSuffix, "calls"+view.Suffix)
		if actual := fmt.Sprint(err); !strings.Contains(actual, "rules.yaml:3") || !strings.Contains(actual, "reserved") {
			t.Errorf("suffix %s: error is %s, expected a reserved name at line 3", view.Suffix, actual)
		}
	}
}

func TestCounterNamesCollideAcrossApplies(t *testing.T) {
	for _, names := range [][2]string{{"calls", "calls_total"}, {"calls_total", "calls"}} {
		current, currentErr := parseNames(names[0])
		applied, appliedErr := parseNames(names[1])
		if currentErr != nil || appliedErr != nil {
			t.Fatal(currentErr, appliedErr)
		}
		if _, err := (rules.Scope{}).Combine(current.Rules, applied); !strings.Contains(fmt.Sprint(err), "reserved") {
			t.Errorf("%s after %s: error is %v, expected a reserved name", names[1], names[0], err)
		}
	}
}

func TestOnlyTheSumOfAHistogramIsShadowed(t *testing.T) {
	for otherName, expected := range map[string]bool{"calls_sum": true, "calls:sum": true, "calls_sums": false} {
		if _, err := parseNames("calls", otherName); err != nil {
			t.Fatal(err)
		}
		hasRule := func(name string) bool { return name == "calls" || name == otherName }
		for _, view := range promview.Views {
			if actual := view.IsShadowed("calls", hasRule); actual != (expected && view.IsFallback) {
				t.Errorf("view %s beside %s: is_shadowed=%t", view.Suffix, otherName, actual)
			}
		}
	}
}
