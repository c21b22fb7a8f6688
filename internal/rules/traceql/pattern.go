package traceql

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"runtime"
	"sync"
	"weak"

	"github.com/spanfold/spanfold/internal/base/lazydfa"
	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

// maxPatternInstructionCount bounds the cost of a regular expression per input byte.
const maxPatternInstructionCount = 100_000

// Pattern is a valid regular expression, anchored at both ends. It is compiled at its first use, so
// validating a rule set does not take the memory of evaluating it.
type Pattern struct {
	anchored string
	// TrimsLeadingZeros says that a text also matches if it does without some of its leading zeros.
	TrimsLeadingZeros bool
	// Compile returns the expression, and a literal prefix, possibly empty, of every string that it matches.
	Compile func() (compiled *lazydfa.Pattern, prefix string)
}

// String returns the anchored text.
func (p *Pattern) String() string { return p.anchored }

// parsePattern parses the regular expression text, with which subject is matched.
func (p *parser) parsePattern(text string, subject Expression) (*Pattern, error) {
	p.foldedRuneCount += regexpbudget.CountFoldedRunes(text)
	checkedText := text
	if p.stored != nil { // Nodes parse stored rules often, including deleted ones, but compile each at most once.
		checkedText = regexpbudget.RemoveCostlyFolding(text)
	}
	// The text is parsed before it is anchored, because the anchored form of `a)|(b` is valid.
	instructionCount, err := p.patternBudget.ChargePattern(checkedText)
	if instructionCount > maxPatternInstructionCount {
		return nil, fmt.Errorf("the regular expression compiles to %d instructions, the limit is %d", instructionCount, maxPatternInstructionCount)
	} else if err != nil {
		return nil, err
	}
	// An unterminated \Q quotes the anchor. regexp.Compile fails only if syntax.Parse does.
	legacyTree, err := syntax.Parse(`^(?:`+checkedText+`)$`, syntax.Perl)
	if err != nil {
		return nil, err
	}
	// As in Tempo and Prometheus, `.` matches a line break.
	anchorText := func(text string) string { return `^(?s:` + text + `)$` }
	switch digitCount := countIDDigits(subject); {
	case p.isLegacy || digitCount == spanIDDigitCount: // An ID has no line break.
		return internPattern(text, `^(?:`+text+`)$`), nil
	case digitCount != traceIDDigitCount:
		tree, err := syntax.Parse(anchorText(checkedText), syntax.Perl)
		if err != nil {
			return nil, err
		}
		p.isRevised = p.isRevised || !tree.Equal(legacyTree)
		return internPattern(text, anchorText(text)), nil
	}
	tree, err := syntax.Parse(anchorText(allowLeadingZeros(checkedText)), syntax.Perl)
	if err != nil {
		return nil, err
	}
	p.isRevised = true
	// After `0*`, any such assertion other than the anchor would see the zeros.
	if countBackwardAssertions(tree) > 1 && (p.stored == nil || p.stored.MayTrimTraceIDs) {
		p.trimsTraceIDs = true
		trimming := *internPattern(text, anchorText(text))
		trimming.TrimsLeadingZeros = true
		return &trimming, nil
	}
	text = allowLeadingZeros(text)
	return internPattern(text, anchorText(text)), nil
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
