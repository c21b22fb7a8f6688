package traceql

import (
	"regexp"
	"regexp/syntax"
	"strings"
)

const traceIDDigitCount, spanIDDigitCount = 32, 16

// countIDDigits returns the number of hexadecimal digits of an ID intrinsic, or 0 for any other expression.
func countIDDigits(expression Expression) int {
	field, _ := expression.(Field)
	switch field.Intrinsic {
	case IntrinsicTraceID, IntrinsicLinkTraceID:
		return traceIDDigitCount
	case IntrinsicSpanID, IntrinsicParentID, IntrinsicLinkSpanID:
		return spanIDDigitCount
	default:
		return 0
	}
}

// normalizeID returns operand, which = or != compares with other. If other is an ID intrinsic and operand spells an
// ID, the result has the intrinsic's spelling: lower case with leading zeros. Evaluation then only compares strings.
func (p *parser) normalizeID(operand, other Expression) Expression {
	literal, _ := operand.(Literal)
	digitCount := countIDDigits(other)
	if digitCount == 0 || literal.Text == "" {
		return operand
	}
	digits := strings.TrimLeft(literal.Text, "0")
	if len(digits) > digitCount || strings.Trim(digits, "0123456789abcdefABCDEF") != "" {
		return operand
	}
	normalized := Literal{Type: TypeString, Text: strings.Repeat("0", digitCount-len(digits)) + strings.ToLower(digits)}
	if field, _ := other.(Field); field.Intrinsic == IntrinsicParentID && digits == "" {
		normalized = keywordLiterals["nil"] // Tempo gives a root span the parent ID zero.
	}
	p.isRevised = p.isRevised || normalized != literal
	return normalized
}

var startAnchorPattern = regexp.MustCompile(`^\^([^*+?{])`)

// allowLeadingZeros extends a regular expression to a trace ID that it matches without the ID's leading zeros.
func allowLeadingZeros(text string) string {
	return `0*(?:` + startAnchorPattern.ReplaceAllString(text, "$1") + `)`
}

// countBackwardAssertions counts the assertions that depend on the preceding character.
func countBackwardAssertions(tree *syntax.Regexp) (count int) {
	switch tree.Op {
	case syntax.OpBeginText, syntax.OpBeginLine, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return 1
	default:
		for _, subtree := range tree.Sub {
			count += countBackwardAssertions(subtree)
		}
		return count
	}
}
