package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func TestSampleRulesAndTraceBounds(t *testing.T) {
	const lowerBound = "accepts only a lower bound on"
	versions := map[Version]bool{}
	for _, test := range []struct{ rule, expected string }{
		{`sample: a, expr: '{}', ratio: 0`, "ratio=0 [{true 0 0}]"},
		{`sample: a, expr: '{}', ratio: 1e-3`, "ratio=0.001 [{true 0 0}]"},
		{`keep: a, expr: '{}'`, "[{true 0 0}]"},
		{`sample: a, expr: '{}'`, "needs a ratio"},
		{`sample: a, expr: '{}', ratio: 1.1`, "expected a number from 0 to 1"},
		{`sample: a, expr: '{}', ratio: NaN`, "expected a number from 0 to 1"},
		{`sample: a, expr: '{}', ratio: [1]`, "expected a number from 0 to 1"},
		{`sample: a, keep: a, expr: '{}', ratio: 1`, "exactly one of the keys"},
		{`sample: a, expr: '{} | rate()', ratio: 1`, "a sample rule takes a filter only"},
		{`sample: a, expr: '{ trace:duration > 1s }', ratio: 1`, "cannot read `trace:duration`"},
		{`keep: a, expr: '{}', ratio: 1`, "sample rules only"},
		{`keep: a, expr: '{ trace:duration > 2us }'`, "[{true 2001 0}]"},
		{`keep: a, expr: '{ 2us <= traceDuration }'`, "[{true 2000 0}]"},
		{`keep: a, expr: '{ trace:spanCount >= 2.5 && trace:spanCount > 1 && trace:duration > -1s }'`, "[{true 0 3}]"},
		{`keep: a, expr: '{ trace:spanCount > 1e12 || trace:duration > 1e30 }'`, "[]"},
		{`keep: a, expr: '{ span.a && (trace:spanCount > 2 || span.b) }'`, "[{span.a 0 3} {(span.a && span.b) 0 0}]"},
		{`keep: a, expr: '{ trace:duration < 2s }'`, lowerBound},
		{`keep: a, expr: '{ trace:spanCount = 2 }'`, lowerBound},
		{`keep: a, expr: '{ !(trace:duration > 2s) }'`, lowerBound},
		{`keep: a, expr: '{ trace:duration > duration }'`, lowerBound},
		{`keep: a, expr: '{ 0 - trace:duration > 1s }'`, lowerBound},
		{`keep: a, expr: '{ trace:errorCount > 1 }'`, "cannot read `trace:errorCount`"},
		{`keep: a, expr: '{ span.a` + strings.Repeat(" && (trace:spanCount > 2 || span.b)", 5) + ` }'`, "more than 16 alternatives"},
	} {
		ruleList, err := Parse([]api.RuleFile{{Content: "groups: [{name: a, rules: [{" + test.rule + "}]}]"}}, 60)
		actual := fmt.Sprint(err)
		if err == nil {
			decoded, err := DecodeSet(EncodeSet(ruleList))
			if err != nil || decoded[0].Version != ruleList[0].Version || versions[decoded[0].Version] {
				t.Fatalf("%s: the stored rule has another version, or that of another rule; error: %v", test.rule, err)
			}
			versions[decoded[0].Version], actual = true, strings.ReplaceAll(fmt.Sprint(decoded[0].ListAlternatives()), `"`, "")
			if decoded[0].IsSample() {
				actual = fmt.Sprint("ratio=", *decoded[0].SampleRatio, " ", actual)
			}
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s gives %q, expected %q", test.rule, actual, test.expected)
		}
	}
}
