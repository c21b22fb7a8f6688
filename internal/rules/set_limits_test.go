package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func makeGroup(name string, ruleCount int, expression string) Definitions {
	definitions := Definitions{TeamsByGroup: map[string]string{name: name}}
	for index := range ruleCount {
		rule := &Rule{Name: fmt.Sprint(name[:1], index), Group: name, Team: name, Keep: true, Expression: expression}
		definitions.Rules = append(definitions.Rules, rule)
	}
	return definitions
}

func TestLimitsApplyToCombinedSet(t *testing.T) {
	_, err := Scope{}.Combine(makeGroup("a", 60_000, "{}").Rules, makeGroup("b", 60_000, "{}"))
	checkError(t, err, "120000 rules, above the limit of 100000")
	expression := strings.Repeat(" ", 64<<10)
	_, err = Scope{}.Combine(makeGroup("a", 600, expression).Rules, makeGroup("b", 600, expression))
	checkError(t, err, "above the limit of 67108864")
}

// Releases up to 0.3.0 stored such a set, which has 263 MiB of JSON.
func TestOversizedSetCanBeDecodedAndReduced(t *testing.T) {
	name := strings.Repeat("g", 64<<10)
	stored, err := DecodeSet(EncodeSet(makeGroup(name, 2100, "{}").Rules))
	if err != nil || len(stored) != 2100 || stored[2099].Team != name {
		t.Fatalf("decoded %d rules with error %v, expected 2100", len(stored), err)
	}
	if _, err := (Scope{Prune: true}).Combine(stored, makeGroup(name, 2000, "{}")); err != nil {
		t.Errorf("deleting rules failed: %v", err)
	}
}

func TestParseRejectsLongNames(t *testing.T) {
	for _, format := range []string{
		"groups: [{name: %s, rules: []}]",
		"groups: [{name: a, team: %s, rules: []}]",
		"groups: [{name: a, rules: [{keep: %s, expr: '{}'}]}]",
	} {
		_, err := Parse([]api.RuleFile{{Content: fmt.Sprintf(format, strings.Repeat("n", 1025))}}, 60)
		checkError(t, err, "has 1025 bytes, above the limit of 1024")
	}
}

func TestLabelFieldsOfSetAreLimited(t *testing.T) {
	expression := "{} | count_distinct_over_time(name) by (name"
	for index := range 98 {
		expression += fmt.Sprint(", span.a", index)
	}
	makeRecordingGroup := func(ruleCount int) Definitions {
		definitions := makeGroup("a", ruleCount, expression+")")
		for _, rule := range definitions.Rules {
			rule.Keep = false
		}
		return definitions
	}
	_, err := Scope{}.Combine(nil, makeRecordingGroup(1001))
	checkError(t, err, "100100 fields in by() and count_distinct_over_time(), above the limit of 100000")
	for previousCount, ruleCount := range map[int]int{0: 1000, 1002: 1001} {
		if _, err := (Scope{}).Combine(makeRecordingGroup(previousCount).Rules, makeRecordingGroup(ruleCount)); err != nil {
			t.Errorf("replacing %d rules with %d failed: %v", previousCount, ruleCount, err)
		}
	}
}
