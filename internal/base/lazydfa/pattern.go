// Package lazydfa matches many regular expressions in one pass over a text, at one table lookup per byte.
//
// It builds the states of a deterministic automaton when a text first reaches them. Memory is bounded: a set of
// patterns that needs too many states is split, and a text that needs a state beyond the limits is matched by package
// regexp or, if it is long, with temporary states and bit-parallel threads. The results always equal those of that package.
// journal/lazy-dfa.md has the measurements.
package lazydfa

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"
)

// Pattern is a compiled regular expression. It is immutable, and Matchers may share it.
type Pattern struct {
	program *syntax.Prog
	// requiredText, which may be empty, occurs in every text that matches.
	requiredText []byte
	minTextBytes int // Of a text that matches.
	// hasSurrogate is set if the pattern has a literal surrogate. Package regexp takes that for U+FFFD in the literal
	// prefix of a program below 1,000 instructions, and for no character elsewhere, so that package must match it.
	hasSurrogate      bool
	hasLongRepetition bool                  // See minLongRepetitionCount.
	isBarrier         []bool                // See findBarriers.
	getRegexp         func() *regexp.Regexp // See compileWithoutCaptures.
	singleton         Set
}

// Set is an immutable list of patterns that are matched together.
type Set struct{ patterns []*Pattern }

// NewSet retains patterns.
func NewSet(patterns []*Pattern) *Set { return &Set{patterns: patterns} }

// compileWithoutCaptures bounds the memory of a match. Package regexp gives each thread a copy of all groups' positions.
// Without groups, the parser factors alternatives. If that exceeds its 1,000 levels of nesting, the result is nil.
func compileWithoutCaptures(expression string) *regexp.Regexp {
	if tree, err := syntax.Parse(expression, syntax.Perl); err == nil && tree.MaxCap() > 0 {
		removeCaptures(tree)
		compiled, _ := regexp.Compile(tree.String())
		return compiled
	}
	return regexp.MustCompile(expression)
}

func removeCaptures(tree *syntax.Regexp) {
	for _, subtree := range tree.Sub {
		removeCaptures(subtree)
	}
	if tree.Op == syntax.OpCapture {
		*tree = *tree.Sub[0]
	}
}

// MustCompile compiles an expression of the form ^(...)$ in the syntax of package regexp. It panics for any other.
func MustCompile(expression string) *Pattern {
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		panic(err)
	}
	parts := tree.Sub
	if tree.Op != syntax.OpConcat || parts[0].Op != syntax.OpBeginText || parts[len(parts)-1].Op != syntax.OpEndText {
		panic(fmt.Sprintf("lazydfa: expression %q is not anchored at both ends", expression))
	}
	// A final (?s).*$ accepts any remainder. Without it the program reaches its match before the end of the text.
	if last := parts[len(parts)-2]; last.Op == syntax.OpStar && last.Sub[0].Op == syntax.OpAnyChar {
		tree.Sub = parts[:len(parts)-2]
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		panic(err)
	}
	pattern := &Pattern{
		program: program, isBarrier: findBarriers(program), hasLongRepetition: hasLongRepetition(tree, minLongRepetitionCount),
		hasSurrogate: slices.ContainsFunc(program.Inst, func(instruction syntax.Inst) bool {
			return len(instruction.Rune) == 1 && !utf8.ValidRune(instruction.Rune[0])
		}),
		// A search for parts[1] would cost more than the automaton takes to reject a wrong prefix.
		requiredText: findLongestLiteral(parts[2:]),
		minTextBytes: countMinRunes(tree),
		getRegexp:    sync.OnceValue(func() *regexp.Regexp { return compileWithoutCaptures(expression) }),
	}
	pattern.singleton.patterns = []*Pattern{pattern}
	return pattern
}

// findLongestLiteral returns a text that every match of the concatenation of parts contains, or nil.
func findLongestLiteral(parts []*syntax.Regexp) (longest []byte) {
	for _, part := range parts {
		var literal []byte
		switch {
		case part.Op == syntax.OpConcat || part.Op == syntax.OpCapture || part.Op == syntax.OpPlus:
			literal = findLongestLiteral(part.Sub)
		case part.Op == syntax.OpLiteral && part.Flags&syntax.FoldCase == 0:
			if !slices.Contains(part.Rune, utf8.RuneError) { // That rune also matches any invalid byte.
				literal = []byte(string(part.Rune))
			}
		}
		if len(literal) > len(longest) {
			longest = literal
		}
	}
	return longest
}

// countMinRunes returns a lower bound of the runes in a match of tree.
func countMinRunes(tree *syntax.Regexp) (runeCount int) {
	switch tree.Op {
	case syntax.OpLiteral:
		return len(tree.Rune)
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return 1
	case syntax.OpRepeat:
		return tree.Min * countMinRunes(tree.Sub[0])
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, part := range tree.Sub {
			runeCount += countMinRunes(part)
		}
	case syntax.OpAlternate:
		runeCount = math.MaxInt
		for _, alternative := range tree.Sub {
			runeCount = min(runeCount, countMinRunes(alternative))
		}
	}
	return runeCount
}

// RequiredText returns a read-only text, possibly empty, that occurs in every text that matches.
func (pattern *Pattern) RequiredText() []byte { return pattern.requiredText }

// canMatch reports whether text has the required length and substring.
func (pattern *Pattern) canMatch(text []byte) bool {
	return len(text) >= pattern.minTextBytes && bytes.Contains(text, pattern.requiredText)
}
