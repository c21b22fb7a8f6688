package search

import (
	"fmt"
	"testing"
)

func TestPatternRequiresEachOfItsLiterals(t *testing.T) {
	for pattern, expected := range map[string]string{
		`.*token = .abc.*`:        `["token = " "abc"]`,
		`(ab)+x?(cd|ef)gh*(ijk)*`: `["ab" "g"]`,
		`.*abcd.*bc.*`:            `["abcd"]`,
		`(?i:abc).*de`:            `["de"]`,
		`ab.*|cd.*`:               `[]`,
	} {
		filter, err := ParseFilter(fmt.Sprintf("{ span.text =~ %q }", pattern))
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprintf("%q", planCondition(filter).RequiredTexts); actual != expected {
			t.Errorf("%s requires %s, expected %s", pattern, actual, expected)
		}
	}
}
