package lazydfa

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	patternAtoms = strings.Fields(`a b k ab abk é 世 . .* .* .+ \n \b \B ^ $ (?m:^) (?m:$) \w \W \d \pL [^a] ` +
		`[a-k] (?i:k) (?i:É) (?-s:.) (?-s:.*) \x{fffd} a\x{fffd} \x{d800} [^\x00-\x{10ffff}] () _`)
	textAtoms = []string{
		"a", "a", "b", "ab", "k", "K", "\u212a", "é", "É", "世", "\n", " ", "_", "7", "\xff", "\xe4\xb8", "\ufffd", "\x00",
	}
)

func generateExpression(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(5) == 0 {
		return patternAtoms[random.IntN(len(patternAtoms))]
	}
	formats := []string{
		"%s%s", "%s%s", "%s|%s", "(%s)*%s", "%s(%s)+", "%s(?:%s)??", "(%s){1,2}%s", ".*%s%s.*", "(?i:%s)%s",
	}
	format := formats[random.IntN(len(formats))]
	return fmt.Sprintf(format, generateExpression(random, depth-1), generateExpression(random, depth-1))
}

func generateTexts(random *rand.Rand, atoms []string, textCount, maxAtomCount int) [][]byte {
	texts := make([][]byte, textCount)
	for index := range texts {
		for range random.IntN(maxAtomCount + 1) {
			texts[index] = append(texts[index], atoms[random.IntN(len(atoms))]...)
		}
	}
	return texts
}

func compileSet(expressions []string) (*Set, []*regexp.Regexp) {
	patterns, references := make([]*Pattern, len(expressions)), make([]*regexp.Regexp, len(expressions))
	for index, expression := range expressions {
		anchored := "^(?s:" + expression + ")$"
		patterns[index], references[index] = MustCompile(anchored), regexp.MustCompile(anchored)
	}
	return NewSet(patterns), references
}

// compareWithRegexp matches the expressions together and one at a time.
func compareWithRegexp(t *testing.T, matcher *Matcher, expressions []string, texts [][]byte) *Set {
	t.Helper()
	set, references := compileSet(expressions)
	for _, text := range texts {
		var expectedIndexes []int32
		for index, reference := range references {
			expected := reference.Match(text)
			if actual := matcher.Match(set.patterns[index], text); actual != expected {
				t.Fatalf("expression=%q text=%q: result is %t, expected %t", expressions[index], text, actual, expected)
			}
			if expected {
				expectedIndexes = append(expectedIndexes, int32(index))
			}
		}
		if actual := matcher.AppendMatches(nil, set, text); !slices.Equal(actual, expectedIndexes) {
			t.Fatalf("expressions=%q text=%q: matches are %v, expected %v", expressions, text, actual, expectedIndexes)
		}
	}
	return set
}

func FuzzGeneratedSets(f *testing.F) {
	for seed, patternCount := range []uint16{0, 1, 2, 3, 5, 8, 20, 100, 300, 600} {
		f.Add(uint64(seed), patternCount)
	}
	f.Fuzz(func(t *testing.T, seed uint64, patternCount uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		expressions := make([]string, patternCount%1024)
		for index := range expressions {
			expressions[index] = generateExpression(random, random.IntN(4))
		}
		compareWithRegexp(t, new(Matcher), expressions, generateTexts(random, textAtoms, 300, 5))
	})
}

func FuzzExpression(f *testing.F) {
	f.Add(`(?i)select .*\bfrom orders\b.*`, []byte("SELECT é\xff\nFROM orders;"))
	f.Add(`.*/v[12]/(cart|quote)/\d+`, []byte("https://shop/v2/cart/17"))
	f.Add(``, []byte{})
	f.Fuzz(func(t *testing.T, expression string, text []byte) {
		for _, variant := range []string{expression, "^(?s:" + expression + ")$"} {
			if _, err := regexp.Compile(variant); err != nil {
				t.Skip()
			}
		}
		compareWithRegexp(t, new(Matcher), []string{expression}, [][]byte{text, text[:len(text)/2], []byte(expression)})
	})
}

func TestSetWithTooManyStatesIsSplit(t *testing.T) {
	var matcher Matcher
	var expressions []string
	letters := strings.Split("abcdefghijklmnopqrst", "")
	for _, letter := range letters {
		expressions = append(expressions, ".*"+letter+".*") // Each subset of the letters is a state.
	}
	set := compareWithRegexp(t, &matcher, expressions, generateTexts(rand.New(rand.NewPCG(1, 0)), letters, 1000, 30))
	if automata := matcher.automata[set]; len(automata) < 2 || slices.ContainsFunc(automata, (*automaton).isFull) {
		t.Errorf("the set has %d automata, expected several, and none of them full", len(automata))
	}
}

func TestMemoryIsBounded(t *testing.T) {
	var matcher Matcher
	texts := generateTexts(rand.New(rand.NewPCG(1, 0)), []string{"a", "b"}, 50, 200)
	for index := range 70 { // Each pattern has over 2^20 states.
		compareWithRegexp(t, &matcher, []string{fmt.Sprintf(".*a.{%d}", 20+index%10)}, texts)
	}
	if !matcher.isFull() || matcher.usedBytes > maxMatcherBytes+baseAutomatonBytes || matcher.fallbackBytes == 0 {
		t.Fatalf("used_bytes=%d fallback_bytes=%d, expected a full matcher", matcher.usedBytes, matcher.fallbackBytes)
	}
	matcher.fallbackBytes = maxFallbackBytes
	if set := compareWithRegexp(t, &matcher, []string{"a.*b"}, texts); matcher.isFull() || matcher.automata[set] == nil {
		t.Errorf("used_bytes=%d, expected that a new automaton has replaced the old ones", matcher.usedBytes)
	}
}

// BenchmarkStatements matches SQL statements that never repeat.
func BenchmarkStatements(b *testing.B) {
	texts := make([][]byte, 1000)
	for index := range texts {
		const format = "SELECT id, name, created_at FROM table_%d WHERE customer_id = %d ORDER BY created_at"
		texts[index] = fmt.Appendf(nil, format, index%200, index*7919)
	}
	for _, patternCount := range []int{1, 10, 100, 1000} {
		expressions := make([]string, patternCount)
		for index := range expressions {
			formats := []string{`.*FROM table_%d .*`, `(?i)select .* from table_%d\b.*`, `.*_id = %d\d* ORDER.*`}
			expressions[index] = fmt.Sprintf(formats[index%len(formats)], index)
		}
		set, references := compileSet(expressions)
		var matcher Matcher
		var indexes []int32
		b.Run(fmt.Sprintf("patterns=%d/dfa", patternCount), func(b *testing.B) {
			for _, text := range slices.Repeat(texts, 5) { // Builds the states.
				indexes = matcher.AppendMatches(indexes[:0], set, text)
			}
			for index := 0; b.Loop(); index++ {
				indexes = matcher.AppendMatches(indexes[:0], set, texts[index%len(texts)])
			}
			b.ReportMetric(float64(matcher.usedBytes>>10), "KiB")
		})
		b.Run(fmt.Sprintf("patterns=%d/regexp", patternCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				for _, reference := range references {
					reference.Match(texts[index%len(texts)])
				}
			}
		})
	}
}
