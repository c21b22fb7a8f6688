package lazydfa

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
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

func compileNestedAlternations() *regexp.Regexp {
	expression := "z"
	for range 70 {
		expression = "aaaaaaaaaa(?:" + expression + ")"
		for length := 9; length > 0; length-- {
			expression = "(" + strings.Repeat("a", length) + "b)|" + expression
		}
	}
	return MustCompile("^(?:" + expression + ")$").getRegexp()
}

func TestFallbackOfNestedAlternationsHasNoCaptures(t *testing.T) {
	var violation error
	if actual := compileNestedAlternations().NumSubexp(); actual != 0 {
		violation = fmt.Errorf("the fallback has %d groups, expected none", actual)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFallbackCompilesPatternThatOnlyCapturesKeepShallow(t *testing.T) {
	if actual := compileNestedAlternations(); !actual.MatchString("aab") || actual.MatchString("a") {
		t.Error("expected a match of aab, and none of a")
	}
}
