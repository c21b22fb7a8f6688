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

func generateRandomText(random *rand.Rand, alphabet string, byteCount int) []byte {
	text := make([]byte, byteCount)
	for index := range text {
		text[index] = alphabet[random.IntN(len(alphabet))]
	}
	return text
}

// Following each thread separately takes at least 500 steps per byte.
func TestCostOfTextWithoutRepeatedStateIsBounded(t *testing.T) {
	text := generateRandomText(rand.New(rand.NewPCG(1, 0)), "xy", 100_000)
	text[len(text)-1001] = 'x'
	for expression, maxStepsPerByte := range map[string]int{
		`.*x.{1000}`: 100, `.*x.{500,1000}`: 100, `.*x(?:.\B){999}.`: 150, `.*x(?:x.|y[xy]){200}.{600}`: 150,
	} {
		if err := checkMatchCost(expression, text, maxStepsPerByte*len(text)); err != nil {
			t.Errorf("%s: %v", expression, err)
		}
	}
}

// Following the instructions of all alternatives takes 2,000 steps per byte.
func TestCostOfSubstringListIsBounded(t *testing.T) {
	const alphabet = "abcdefghijklmnopqrstuvwxyz"
	random, words := rand.New(rand.NewPCG(1, 0)), make([]string, 1000)
	for index := range words {
		words[index] = string(generateRandomText(random, alphabet, 8))
	}
	text := append(generateRandomText(random, alphabet, 100_000), words[500]...)
	if err := checkMatchCost(".*(?:"+strings.Join(words, "|")+").*", text, 600*len(text)); err != nil {
		t.Error(err)
	}
}

// Reduce matches without a deadline. Each thread here has too many targets to share an edge, and a rule may have 100
// times this pattern.
func TestCostOfOptionalRepetitionsIsBounded(t *testing.T) {
	text := generateRandomText(rand.New(rand.NewPCG(1, 0)), "xy", 20_000)
	text[len(text)-41] = 'x'
	knownbug.ExpectFailure(t, checkMatchCost(`.*x.{40}(?:.?){900}`, text, 100*len(text)))
}

// The repetitions span several words, and the texts are short enough for each of their runes to matter.
func TestBitsetMatcherEqualsRegexp(t *testing.T) {
	random, matchCount := rand.New(rand.NewPCG(1, 0)), 0
	formats := []string{"%s%s", "(?:%s){0,40}%s", ".*(?:%s).{0,70}(?:%s)", "(?:(?:%s|.){9}%s)*.{0,9}", "(?:.?%s){3,30}.*%s"}
	for index := range 1000 {
		body := fmt.Sprintf(formats[index%len(formats)], generateExpression(random, 2), generateExpression(random, 2))
		expression := "^(?s:" + body + ")$"
		pattern, reference := MustCompile(expression), regexp.MustCompile(expression)
		for _, text := range generateTexts(random, textAtoms, 6, 1<<(index%8)) {
			actual, expected := pattern.canMatch(text) && new(Matcher).matchInPieces(pattern, text), reference.Match(text)
			if actual != expected && !pattern.hasSurrogate {
				t.Fatalf("expression=%q text=%q: result is %t, expected %t", expression, text, actual, expected)
			}
			if expected {
				matchCount++
			}
		}
	}
	if matchCount < 500 {
		t.Errorf("%d texts match, expected at least 500", matchCount)
	}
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
