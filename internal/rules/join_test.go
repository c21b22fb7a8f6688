package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func TestJoinWindows(t *testing.T) {
	const join = `record: a, expr: '{} | rate() by (parent:name)'`
	versions := map[Version]bool{}
	for _, test := range []struct {
		rule          string
		windowSeconds int64
		expected      string
	}{
		{join, 60, "join_windows=1"},
		{join, 7, "join_windows=9"},
		{join + ", join_windows: 10", 60, "join_windows=10"},
		{join, 3600, "join_windows=1"},
		{join + ", join_windows: 11", 60, "join_windows is 11, expected 1 to 10"},
		{join + ", join_windows: 0", 60, "must be a positive"},
		{`record: a, expr: '{} | rate()', join_windows: 1`, 60, "only to a rule with a parent, root or trace field"},
		{`keep: a, expr: '{ trace:duration > 2s }'`, 60, "join_windows=0"},
		{`keep: a, expr: '{ root.span.b = 1 }'`, 60, "cannot read `root.span.b`"},
		{`record: a, expr: '{} | histogram_over_time(trace:duration, 1)'`, 60, "has no unit"},
	} {
		ruleList, err := Parse([]api.RuleFile{{Content: "groups: [{name: a, rules: [{" + test.rule + "}]}]"}}, test.windowSeconds)
		actual := fmt.Sprint(err)
		if err == nil {
			decoded, err := DecodeSet(EncodeSet(ruleList))
			if err != nil || decoded[0].Version != ruleList[0].Version || versions[decoded[0].Version] {
				t.Fatalf("%s: the stored rule has another version, or that of another rule; error: %v", test.rule, err)
			}
			versions[decoded[0].Version], actual = true, fmt.Sprint("join_windows=", decoded[0].JoinWindows)
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s with a window of %d s gives %q, expected %q", test.rule, test.windowSeconds, actual, test.expected)
		}
	}
}
