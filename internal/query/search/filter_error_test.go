package search

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestFilterErrorsAdviseOnlyEquivalentRewrites(t *testing.T) {
	wrongAdvice := regexp.MustCompile("rule|pair of braces|_over_time")
	for text, expected := range map[string]string{
		`{name="a"} && {name="b"}`: "needs the whole trace",
		`{name="a"} >> {name="b"}`: "needs the whole trace",
		`{name="a"} || {name="b"}`: "write `{ (a) || (b) }`",
		`{trace:duration > 1s}`:    "needs the whole trace",
		`{} | count() > 2`:         "a search takes a filter only",
		`{} | select(name)`:        "a search takes a filter only",
	} {
		_, err := ParseFilter(text)
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || wrongAdvice.MatchString(actual) {
			t.Errorf("the error is %q, expected %q and no match of %q", actual, expected, wrongAdvice)
		}
	}
}
