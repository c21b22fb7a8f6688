package lazydfa

import (
	"math/rand/v2"
	"testing"
)

func TestDeadlineCheckChangesNoResult(t *testing.T) {
	pattern, random, checkCount := MustCompile(`^(?s:.*é.{100})$`), rand.New(rand.NewPCG(1, 1)), 0
	matcher := Matcher{CheckDeadline: func() error { checkCount++; return nil }}
	for range 10 {
		var text []byte
		for range 10_000 {
			text = append(text, []string{"é", "a", "\xff"}[random.IntN(3)]...)
		}
		if actual, expected := matcher.Match(pattern, text), pattern.getRegexp().Match(text); actual != expected {
			t.Errorf("the match is %t, expected %t", actual, expected)
		}
	}
	if checkCount == 0 {
		t.Error("CheckDeadline was not called")
	}
}
