package lazydfa

import (
	"regexp"
	"strings"
	"testing"
)

func TestFallbackHasNoCaptures(t *testing.T) {
	const expression = `^(?s:(a|bc)*(?P<name>(?i)d())+(e|f)\b.?)$`
	actual, expected := MustCompile(expression).getRegexp(), regexp.MustCompile(expression)
	if actual.NumSubexp() != 0 {
		t.Errorf("%s has %d groups, expected none", actual, actual.NumSubexp())
	}
	for _, text := range []string{"", "a", "f", "de", "abcaDdf\n", "bccde", "Ade", "dE", "dex"} {
		if actual.MatchString(text) != expected.MatchString(text) {
			t.Errorf("%s and %s differ for %q", actual, expected, text)
		}
	}
}

func compileNestedAlternations() *Pattern {
	expression := "z"
	for range 70 {
		expression = "aaaaaaaaaa(?:" + expression + ")"
		for length := 9; length > 0; length-- {
			expression = "(" + strings.Repeat("a", length) + "b)|" + expression
		}
	}
	return MustCompile("^(?:" + expression + ")$")
}

func TestFallbackOfNestedAlternationsHasNoCaptures(t *testing.T) {
	if actual := compileNestedAlternations().getRegexp(); actual != nil && actual.NumSubexp() != 0 {
		t.Errorf("the fallback has %d groups, expected none", actual.NumSubexp())
	}
}

func TestFallbackCompilesPatternThatOnlyCapturesKeepShallow(t *testing.T) {
	var matcher Matcher
	pattern := compileNestedAlternations()
	if !matcher.matchWithFallback(pattern, []byte("aab")) || matcher.matchWithFallback(pattern, []byte("a")) {
		t.Error("expected a match of aab, and none of a")
	}
}
