package reference

import (
	"math"
	"regexp"
	"slices"
)

var durationTextPattern = regexp.MustCompile(`^(?:(?:span:|parent:|trace:)?duration|traceDuration|event:timeSinceStart|-?\.?[0-9].*[a-z])$`)

// IsDuration reports whether the aggregated value is a duration in nanoseconds.
func (rule *Rule) IsDuration() bool { return rule.field != nil && rule.field.computeDimension() == 1 }

// computeDimension returns the power of time in the unit of node.
func (node *expression) computeDimension() float64 {
	for _, argument := range node.listAlternatives() {
		if dimension := argument.computeDimension(); dimension != 0 {
			return dimension
		}
	}
	if node.nodeType != nodeArithmetic {
		if durationTextPattern.MatchString(node.text) {
			return 1
		}
		return 0
	}
	left, right := node.left.computeDimension(), node.right.computeDimension()
	switch {
	case node.text == "/" && left == 1 && node.right.isPlainNumber(1e3, 1e6, 1e9),
		node.text == "*" && left == 1 && node.right.isPlainNumber(1e-3, 1e-6, 1e-9),
		node.text == "*" && right == 1 && node.left.isPlainNumber(1e-3, 1e-6, 1e-9),
		left == 1 && right == 0 && node.left.isMeasured() && node.right.scalesToUnit(node.text),
		node.text == "*" && left == 0 && right == 1 && node.right.isMeasured() && node.left.scalesToUnit("*"):
		return 0
	case node.text == "*":
		return left + right
	case node.text == "/":
		return left - right
	case node.text == "^":
		return left * node.right.literal.number.convertToFloat()
	case left != 0:
		return left
	default:
		return right
	}
}

// isPlainNumber reports whether node is a literal without a unit that equals one of candidates.
func (node *expression) isPlainNumber(candidates ...float64) bool {
	return slices.Contains(candidates, node.literal.number.convertToFloat()) && node.computeDimension() == 0
}

// isMeasured reports whether node reads a duration from the span.
func (node *expression) isMeasured() bool {
	if node.nodeType == nodeArithmetic {
		return node.left.isMeasured() || node.right.isMeasured()
	}
	if node.nodeType == nodeCall {
		return slices.ContainsFunc(node.listAlternatives(), (*expression).isMeasured)
	}
	return slices.Contains([]string{"duration", "span:duration", "event:timeSinceStart", "parent:duration", "trace:duration", "traceDuration"}, node.text)
}

// scalesToUnit reports whether node is a constant with which operator makes a value at least 1,000 times smaller.
func (node *expression) scalesToUnit(operator string) bool {
	value := math.Abs(node.evaluateConstant())
	return operator == "/" && value >= 1000 || operator == "*" && value > 0 && value <= 0.001
}

func (node *expression) evaluateConstant() float64 {
	switch {
	case node.nodeType == nodeLiteral:
		return node.literal.number.convertToFloat()
	case node.nodeType != nodeArithmetic:
	case node.text == "*":
		return node.left.evaluateConstant() * node.right.evaluateConstant()
	case node.text == "/":
		return node.left.evaluateConstant() / node.right.evaluateConstant()
	case node.text == "^":
		return math.Pow(node.left.evaluateConstant(), node.right.evaluateConstant())
	}
	return math.NaN()
}
