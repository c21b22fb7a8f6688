package traceql

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"runtime"
	"sync"
	"weak"

	"github.com/spanfold/spanfold/internal/base/lazydfa"
)

// maxPatternInstructionCount bounds the cost of a regular expression per input byte.
const maxPatternInstructionCount = 100_000

// Pattern is a valid regular expression, anchored at both ends. It is compiled at its first use, so
// validating a rule set does not take the memory of evaluating it.
type Pattern struct {
	anchored string
	// Compile returns the expression, and a literal prefix, possibly empty, of every string that it matches.
	Compile func() (compiled *lazydfa.Pattern, prefix string)
}

// String returns the anchored text.
func (p *Pattern) String() string { return p.anchored }

// parsePattern parses the regular expression text, with which subject is matched.
func (p *parser) parsePattern(text string, subject Expression) (*Pattern, error) {
	// The text is parsed before it is anchored, because the anchored form of `a)|(b` is valid.
	instructionCount, err := p.patternBudget.ChargePattern(text)
	if instructionCount > maxPatternInstructionCount {
		return nil, fmt.Errorf("the regular expression compiles to %d instructions, the limit is %d", instructionCount, maxPatternInstructionCount)
	} else if err != nil {
		return nil, err
	}
	anchored := `^(?:` + text + `)$`
	// An unterminated \Q quotes the anchor. regexp.Compile fails only if syntax.Parse does.
	legacyTree, err := syntax.Parse(anchored, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if p.isLegacy || countIDDigits(subject) == spanIDDigitCount { // An ID has no line break.
		return internPattern(text, anchored), nil
	}
	if countIDDigits(subject) == traceIDDigitCount {
		text = allowLeadingZeros(text)
	}
	anchored = `^(?s:` + text + `)$` // As in Tempo and Prometheus, `.` matches a line break.
	tree, err := syntax.Parse(anchored, syntax.Perl)
	if err != nil {
		return nil, err
	}
	p.isRevised = p.isRevised || !tree.Equal(legacyTree)
	return internPattern(text, anchored), nil
}

// patternsByText maps an anchored text to a weak.Pointer[Pattern]. A collector holds the rule set of every
// unsealed window, and those share the programs of their unchanged rules.
var patternsByText sync.Map

func internPattern(text, anchored string) *Pattern {
	entry, _ := patternsByText.Load(anchored)
	pointer, _ := entry.(weak.Pointer[Pattern])
	if existing := pointer.Value(); existing != nil {
		return existing
	}
	pattern := &Pattern{anchored: anchored, Compile: sync.OnceValues(func() (*lazydfa.Pattern, string) {
		prefix, _ := regexp.MustCompile(text).LiteralPrefix()
		return lazydfa.MustCompile(anchored), prefix
	})}
	pointer = weak.Make(pattern)
	patternsByText.Store(anchored, pointer)
	runtime.AddCleanup(pattern, func(key string) { patternsByText.CompareAndDelete(key, pointer) }, anchored)
	return pattern
}
