package search

import (
	"fmt"
	"strings"
	"testing"
)

func TestSearchErrorsNameTheirCauseAndNoRule(t *testing.T) {
	for text, expected := range map[string]string{
		`{name="a"} && {} || {}`:              "requires parentheses",
		`{name="a"} >>`:                       "expected a TraceQL filter",
		`name="a"`:                            "expected a TraceQL filter",
		`{} | count()`:                        "must be compared",
		`{} | count() > duration`:             "such as `max(duration)`",
		`{} | count() > "a"`:                  "`\"a\"` has type string, expected number",
		`{} | 1 < max(duration) = 2`:          "expected bool",
		`{} | sum(.a) = true`:                 "has type boolean, expected number",
		`{} | count() = error`:                "has type status, expected number",
		`{} | count() =~ "1.*"`:               "`count()` has type number, expected string",
		`{} | (count() && count() > 1)`:       "`count()` has type number, expected bool",
		`{} | avg(status) > 1`:                "invalid argument of `avg`",
		`{} | max(count()) > 1`:               "unknown function",
		`{} | count() > median(duration)`:     "unknown aggregate",
		`{} | select(1 + 1)`:                  "takes fields",
		`{} | sort(name)`:                     "expected a { } filter, select()",
		`{} with(a=name)`:                     "must be a constant",
		`{} {}`:                               "the end of the query",
		`{ parent = nil }`:                    "span:parentID",
		`{ parent.tier = 1 }`:                 "needs a scope",
		strings.Repeat("{} && ", 64) + "{}":   "more than 64 filters",
		strings.Repeat("(", 100) + "{}":       "levels deep",
		"{}" + strings.Repeat("|by(.a)", 3e3): "more than 2048",
	} {
		_, err := ParseSearch(text)
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || strings.Contains(actual, "rule") {
			t.Errorf("the error is %q, expected %q and no mention of rules", actual, expected)
		}
	}
}
