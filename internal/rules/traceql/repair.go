package traceql

import (
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

// RepairFilter returns a valid filter for the unfinished text of an editor. It replaces each invalid condition
// with true, so the result matches every span that text can match once those conditions are finished.
func RepairFilter(text string) string {
	const emptyFilter = "{}"
	if len(text) > maxExpressionBytes {
		return emptyFilter
	}
	tokens := tokenizeUnfinished(text)
	// Each of several filters is about a different span, and the edited one is unknown.
	if len(tokens) == 0 || tokens[0] != "{" || slices.Contains(tokens[1:], "{") {
		return emptyFilter
	}
	if end := slices.Index(tokens, "}"); end >= 0 {
		tokens = tokens[:end]
	}
	filter := "{ " + repairConditions(tokens[1:], 0, &regexpbudget.Budget{MaxBytes: regexpbudget.MaxQueryBytes}) + " }"
	if _, err := ParseSpanFilter(filter); err != nil {
		return emptyFilter
	}
	return filter
}

// tokenizeUnfinished returns the texts of the tokens. An invalid one extends to the next && or ||, or brace.
func tokenizeUnfinished(text string) (tokens []string) {
	const maxInvalidCount = 16 // Each invalid token may cost a scan of the remaining text.
	for invalidCount := 0; text != ""; {
		next, err := scanToken(text)
		if err != nil {
			if invalidCount++; invalidCount > maxInvalidCount {
				return nil
			}
			next = token{kind: tokenSymbol, text: text}
			if end := strings.IndexAny(text[1:], "&|{}"); end >= 0 {
				next.text = text[:1+end]
			}
		}
		if next.kind != tokenIgnored {
			tokens = append(tokens, next.text)
		}
		text = text[len(next.text):]
	}
	return tokens
}

// findOuterToken returns the index of the first of expected outside parentheses, or len(tokens).
func findOuterToken(tokens []string, expected ...string) int {
	depth := 0
	for index, text := range tokens {
		switch {
		case depth == 0 && slices.Contains(expected, text):
			return index
		case text == "(":
			depth++
		case text == ")":
			depth--
		}
	}
	return len(tokens)
}

// repairConditions repairs each operand of && and ||.
func repairConditions(tokens []string, depth int, budget *regexpbudget.Budget) string {
	var parts []string
	for {
		end := findOuterToken(tokens, "&&", "||")
		parts = append(parts, repairCondition(tokens[:end], depth, budget))
		if end == len(tokens) {
			return strings.Join(parts, " ")
		}
		parts, tokens = append(parts, tokens[end]), tokens[end+1:]
	}
}

// repairCondition replaces an invalid negation as a whole, because a true inside it would narrow the filter.
func repairCondition(tokens []string, depth int, budget *regexpbudget.Budget) string {
	if len(tokens) <= 1 { // A single field is the start of a comparison.
		return "true"
	}
	if end := 1 + findOuterToken(tokens[1:], ")"); tokens[0] == "(" && end >= len(tokens)-1 && depth < maxNestingDepth {
		return "(" + repairConditions(tokens[1:end], depth+1, budget) + ")"
	}
	condition := strings.Join(tokens, " ")
	if _, err := parseQuery("{ "+condition+" }", budget, nil, false); err != nil {
		return "true"
	}
	return condition
}
