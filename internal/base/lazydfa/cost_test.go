package lazydfa

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// checkMatchCost fails if expression takes more than about maxStepCount steps for text, or does not match it.
func checkMatchCost(expression string, text []byte, maxStepCount int) error {
	var err error
	stepCount := 0
	matcher := Matcher{CheckDeadline: func() error {
		if stepCount += maxUncheckedSteps; stepCount > maxStepCount {
			err = fmt.Errorf("the match takes more than %d steps", maxStepCount)
		}
		return err
	}}
	if !matcher.Match(MustCompile("^(?s:"+expression+")$"), text) && err == nil {
		return errors.New("the pattern does not match")
	}
	return err
}

func TestCostOfRepetitionDoesNotGrowWithText(t *testing.T) {
	for _, expression := range []string{strings.Repeat(`(?:.*x){1000}`, 20), `(?:[^/]*x){1000}`, `.*x.{1000}`} {
		if err := checkMatchCost(expression, bytes.Repeat([]byte("x"), 1<<20), 16<<20); err != nil {
			t.Errorf("%.20s: %v", expression, err)
		}
	}
}

// Reduce matches without a deadline. A rule may have 100 times this pattern, and a span 1,000 times this text.
func TestCostOfTextWithoutRepeatedStateIsBounded(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 0)), make([]byte, 20_000)
	for index := range text {
		text[index] = "xy"[random.IntN(2)]
	}
	text[len(text)-1001] = 'x'
	knownbug.ExpectFailure(t, checkMatchCost(`.*x.{1000}`, text, 100*len(text)))
}

func TestMatchInPiecesEqualsRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		expression := fmt.Sprintf(`^(?s:.*(?:%s|[abé]\b|\Bk).{24}(?:%s)?)$`,
			generateExpression(random, 1), generateExpression(random, 1))
		pattern, reference := MustCompile(expression), regexp.MustCompile(expression)
		for _, text := range generateTexts(random, textAtoms, 2, 15_000) {
			if actual, expected := new(Matcher).matchInPieces(pattern, text), reference.Match(text); actual != expected {
				t.Errorf("expression=%q text_bytes=%d: result is %t, expected %t", expression, len(text), actual, expected)
			}
		}
	}
}
