package rules

import (
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func parseRuleMapping(definition string) ([]*Rule, error) {
	return Parse([]api.RuleFile{{Name: "a.yaml", Content: "groups: [{name: a, rules: [{" + definition + "}]}]"}}, 60)
}

func TestInvalidKeepLimitsAreRejected(t *testing.T) {
	for definition, expected := range map[string]string{
		`keep: a, expr: '{}', expires: 2h`:                              "expected a time",
		`keep: a, expr: '{}', expires: 2030-01-31`:                      "expected a time",
		`keep: a, expr: '{}', expires: 1970-01-01T00:00:00Z`:            "expected a time",
		`keep: a, expr: '{}', max_spans_per_minute: 0`:                  "must be a positive",
		`record: a, expr: '{} | rate()', max_spans_per_minute: 1`:       "keep and sample rules only",
		`record: a, expr: '{} | rate()', expires: 2030-01-31T18:00:00Z`: "keep and sample rules only",
	} {
		if _, err := parseRuleMapping(definition); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("{%s} gave the error %v, expected %q", definition, err, expected)
		}
	}
}

func TestKeepLimitsAreStoredAndCompared(t *testing.T) {
	limited, err := parseRuleMapping(`keep: a, expr: '{}', max_spans_per_minute: 7, expires: 1970-01-01T01:00:10+01:00`)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := DecodeSet(EncodeSet(limited))
	if err != nil || decoded[0].MaxSpansPerMinute != 7 || decoded[0].IsExpired(10e9-1) || !decoded[0].IsExpired(10e9) {
		t.Fatalf("the decoded rules are %+v with the error %v, expected a limit of 7 and an expiry at 10 s", decoded, err)
	}
	for _, limits := range []string{"max_spans_per_minute: 7", "expires: 1970-01-01T00:00:10Z"} {
		if other, err := parseRuleMapping(`keep: a, expr: '{}', ` + limits); err != nil || len(Compare(limited, other)) != 1 {
			t.Errorf("a rule with only %s is no change; error %v", limits, err)
		}
	}
}
