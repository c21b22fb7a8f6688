package traceql

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"runtime"
	"sync"
	"weak"

	"github.com/spanfold/spanfold/internal/regexpbudget"
)

// maxPatternInstructionCount bounds the cost of a regular expression per input byte.
const maxPatternInstructionCount = 100_000

// Pattern is a valid regular expression, anchored at both ends. It is compiled at its first use, so
// validating a rule set does not take the memory of evaluating it.
type Pattern struct {
	anchored string
	// Compile returns the expression, and a literal prefix, possibly empty, of every string that it matches.
	Compile func() (compiled *regexp.Regexp, prefix string)
}

// String returns the anchored text.
func (p *Pattern) String() string { return p.anchored }

func parsePattern(text string, budget *regexpbudget.Budget) (*Pattern, error) {
	// The text is parsed before it is anchored, because the anchored form of `a)|(b` is valid.
	instructionCount, err := budget.ChargePattern(text)
	if instructionCount > maxPatternInstructionCount {
		return nil, fmt.Errorf("the regular expression compiles to %d instructions, the limit is %d", instructionCount, maxPatternInstructionCount)
	} else if err != nil {
		return nil, err
	}
	anchored := `^(?:` + text + `)$`
	// An unterminated \Q quotes the anchor. regexp.Compile fails only if syntax.Parse does.
	if _, err := syntax.Parse(anchored, syntax.Perl); err != nil {
		return nil, err
	}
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
	pattern := &Pattern{anchored: anchored, Compile: sync.OnceValues(func() (*regexp.Regexp, string) {
		prefix, _ := regexp.MustCompile(text).LiteralPrefix()
		return regexp.MustCompile(anchored), prefix
	})}
	pointer = weak.Make(pattern)
	patternsByText.Store(anchored, pointer)
	runtime.AddCleanup(pattern, func(key string) { patternsByText.CompareAndDelete(key, pointer) }, anchored)
	return pattern
}
