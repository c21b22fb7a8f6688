package teams

import (
	"maps"
	"regexp/syntax"
	"slices"
	"strings"
)

// maxPatternTermCount bounds the alternatives into which a regular expression is expanded.
const maxPatternTermCount = 256

// term stands for the string text or, unless isExact, for all strings that start with it.
type term struct {
	text    string
	isExact bool
}

func (t term) overlaps(other term) bool {
	return t == other || !t.isExact && strings.HasPrefix(other.text, t.text) || !other.isExact && strings.HasPrefix(t.text, other.text)
}

// requirements is a necessary condition of a selector: each key has a string value, for which one of its terms stands.
type requirements map[string][]term

func requireBoth(left, right requirements) requirements {
	both := requirements{}
	maps.Copy(both, right)
	maps.Copy(both, left)
	return both
}

func requireEither(left, right requirements) requirements {
	either := requirements{}
	for key, terms := range left {
		if right[key] != nil {
			either[key] = slices.Concat(terms, right[key])
		}
	}
	return either
}

// isDisjoint reports whether no resource satisfies both.
func (required requirements) isDisjoint(other requirements) bool {
	for key, terms := range required {
		overlapsOther := func(t term) bool { return slices.ContainsFunc(other[key], t.overlaps) }
		if other[key] != nil && !slices.ContainsFunc(terms, overlapsOther) {
			return true
		}
	}
	return false
}

// listPatternTerms returns terms that stand for at least the strings which the regular expression matches as a whole.
func listPatternTerms(pattern string) []term {
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return []term{{}}
	}
	return listTreeTerms(tree)
}

func listTreeTerms(tree *syntax.Regexp) (terms []term) {
	switch tree.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		terms = []term{{isExact: true}}
	case syntax.OpLiteral:
		if tree.Flags&syntax.FoldCase == 0 {
			terms = []term{{text: string(tree.Rune), isExact: true}}
		}
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(tree.Rune, 2) {
			for character := bounds[0]; character <= bounds[1] && len(terms) <= maxPatternTermCount; character++ {
				terms = append(terms, term{text: string(character), isExact: true})
			}
		}
	case syntax.OpQuest:
		terms = append(listTreeTerms(tree.Sub[0]), term{isExact: true})
	case syntax.OpCapture, syntax.OpAlternate:
		for _, alternative := range tree.Sub {
			terms = append(terms, listTreeTerms(alternative)...)
		}
	case syntax.OpConcat:
		terms = []term{{isExact: true}}
		for _, part := range tree.Sub {
			terms = concatenateTerms(terms, listTreeTerms(part))
		}
	default:
	}
	if len(terms) == 0 || len(terms) > maxPatternTermCount {
		return []term{{}}
	}
	return terms
}

func concatenateTerms(heads, tails []term) (terms []term) {
	if len(heads)*len(tails) > maxPatternTermCount {
		tails = []term{{}}
	}
	for _, head := range heads {
		if !head.isExact {
			terms = append(terms, head)
			continue
		}
		for _, tail := range tails {
			terms = append(terms, term{text: head.text + tail.text, isExact: tail.isExact})
		}
	}
	return terms
}
