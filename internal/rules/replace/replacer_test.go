package replace

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"
)

func compareWithStandardLibrary(t *testing.T, matcher *Matcher, pattern, replacement, text string) {
	t.Helper()
	replacer, err := NewReplacer(pattern, replacement)
	if err != nil {
		return
	}
	expected := regexp.MustCompile("(?s)"+pattern).ReplaceAllString(text, replacement)
	matcher.StepCount = 0
	actual, fits := matcher.AppendReplaced([]byte("prefix"), replacer, []byte(text), len(expected))
	if string(actual) != "prefix"+expected || !fits {
		t.Fatalf("replace(%q, %q, %q) is %q with fits=%t, expected %q", text, pattern, replacement, actual[6:], fits, expected)
	}
	// An offset is searched again after a match that ends there, and each match and each byte add a step.
	if limit := (2*replacer.StepsPerByte + 2*len(replacer.template) + 1) * (len(text) + 1); matcher.StepCount > limit {
		t.Fatalf("replace(%q, %q, %q) takes %d steps, expected at most %d", text, pattern, replacement, matcher.StepCount, limit)
	}
	if _, fits := matcher.AppendReplaced(nil, replacer, []byte(text), len(expected)-1); fits {
		t.Fatalf("replace(%q, %q, %q) fits in %d bytes, expected %d", text, pattern, replacement, len(expected)-1, len(expected))
	}
}

func chooseWord(random *rand.Rand, alternatives string) string {
	words := strings.Split(alternatives, " ")
	return words[random.IntN(len(words))]
}

func generatePattern(random *rand.Rand, depth int) string {
	if depth == 0 {
		return chooseWord(random, `a a b é . [^a] \d (?i:É) (?i:k) ^ $ \b \B (?m:^) (?-s:.) `)
	}
	operands := generatePattern(random, random.IntN(depth)) + chooseWord(random, "  |") + generatePattern(random, depth-1)
	return chooseWord(random, "( (?: (?: (?P<x>") + operands + ")" + chooseWord(random, "   * + ? *? +? ?? {0} {2} {1,3} {2,}")
}

func TestRandomPatternsMatchStandardLibrary(t *testing.T) {
	random, matcher := rand.New(rand.NewPCG(1, 0)), &Matcher{}
	for range 20_000 {
		var text string
		for range random.IntN(12) {
			text += chooseWord(random, "a a a b b é É 1 / \n \u212a")
		}
		replacement := chooseWord(random, "- <$0> <$1> <${1}x$2> <$x> $$1$ ${ ")
		compareWithStandardLibrary(t, matcher, generatePattern(random, random.IntN(5)), replacement, text)
	}
}

func FuzzReplace(f *testing.F) {
	f.Add(`/\d+`, "/{id}", "/users/12/orders/345")
	f.Add(`^(\w+) .*`, "$1", "SELECT *\nFROM t")
	f.Add(`(a*)*`, "[$1]", "baaac")
	f.Fuzz(func(t *testing.T, pattern, replacement, text string) {
		if len(pattern) < 100 && len(text) < 1000 && !strings.Contains(pattern, "{") && utf8.ValidString(text) && utf8.ValidString(replacement) {
			compareWithStandardLibrary(t, &Matcher{}, pattern, replacement, text)
		}
	})
}

func TestReferenceToAbsentGroupIsAnError(t *testing.T) {
	for _, replacement := range []string{"$2", "$1x", "${y}", "$01"} {
		if _, err := NewReplacer("(?P<x>a)", replacement); err == nil || !strings.Contains(err.Error(), "`"+replacement+"`") {
			t.Errorf("%s: error is %v, expected one that names the reference", replacement, err)
		}
	}
}

func TestStepCountIsLinear(t *testing.T) {
	text := []byte(strings.Repeat("a", 20_000))
	for _, pattern := range []string{`a.*b|a`, `(a*)*b`, `(a|aa)+b|a`, `(?:.?){20}b`} {
		replacer, err := NewReplacer(pattern, "")
		if err != nil {
			t.Fatal(err)
		}
		var matcher Matcher
		matcher.AppendReplaced(nil, replacer, text, len(text))
		if limit := 3 * len(text) * len(replacer.getProgram().Inst); matcher.StepCount > limit {
			t.Errorf("%s: step count is %d, expected at most %d", pattern, matcher.StepCount, limit)
		}
	}
}

func TestStepsPerByteOfURLTemplates(t *testing.T) {
	for pattern, expected := range map[string]int{
		`/\d+`: 5, `[?].*`: 5, `[0-9a-f]{32}`: 33, `[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`: 33,
		`/(?:[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{24}|\d+)`:                       64,
		`^/api/v\d+/(customers|orders|invoices|products|shipments|payments|accounts)/[^/]+(/.*)?`: 32,
	} {
		if replacer, err := NewReplacer(pattern, "{id}"); err != nil || replacer.StepsPerByte > expected {
			t.Errorf("%s: replacer is %+v with error %v, expected at most %d steps per byte", pattern, replacer, err, expected)
		}
	}
}

func BenchmarkReplace(b *testing.B) {
	for _, input := range []struct{ name, pattern, text string }{
		{"ids", `/\d+`, "/api/v2/customers/8812731/orders/55120394/items"},
		{"query", `[?].*`, "/api/recommendations?productIds=OLJCESPC7Z&sessionId=2c1f0a9e-6b7d-4c55-9d0e-1a2b3c4d5e6f"},
		{"quadratic", `a.*b|a`, strings.Repeat("a", 8<<10)},
		{"optional", `(?:.?){42}#`, strings.Repeat("a", 32<<10)},
		{"largest", `(?:(?:|b){31}.)*c`, strings.Repeat("a", 32<<10)},
	} {
		text := []byte(input.text)
		b.Run(input.name+"/replacer", func(b *testing.B) {
			replacer, _ := NewReplacer(input.pattern, "x")
			var matcher Matcher
			var output []byte
			for b.Loop() {
				output, _ = matcher.AppendReplaced(output[:0], replacer, text, MaxTextBytes)
			}
		})
		b.Run(input.name+"/regexp", func(b *testing.B) {
			for compiled := regexp.MustCompile(input.pattern); b.Loop(); {
				compiled.ReplaceAll(text, []byte("x"))
			}
		})
	}
}
