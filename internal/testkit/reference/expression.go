package reference

import (
	"regexp"
	"slices"
	"strings"
)

// truth is a value of three-valued logic, ordered so that AND is min, OR is max and NOT is negation.
type truth int8

const (
	truthFalse   truth = -1
	truthUnknown truth = 0
	truthTrue    truth = 1
)

func makeTruth(condition bool) truth {
	if condition {
		return truthTrue
	}
	return truthFalse
}

type nodeType uint8

const (
	nodeLiteral nodeType = iota // The literal nil has typeMissing.
	nodeField
	nodeArithmetic
	nodeCall
	nodeComparison // The parser rewrites != and !~ as negations.
	nodeIsMissing
	nodeNot
	nodeAnd
	nodeOr
)

// expression is a node of a syntax tree.
type expression struct {
	nodeType    nodeType
	text        string // The operator or function, or a field or literal as written.
	left, right *expression
	arguments   []*expression // Of nodeCall.
	literal     value
	pattern     *regexp.Regexp // Set for =~ and replace.
	readField   fieldReader
}

func (node *expression) evaluate(span *Span) value {
	switch node.nodeType {
	case nodeLiteral:
		return node.literal
	case nodeField:
		return node.readField(span)
	case nodeCall:
		return node.evaluateCall(span)
	case nodeArithmetic:
		left, isLeftNumeric := node.left.evaluate(span).selectFirst().convertToNumber()
		right, isRightNumeric := node.right.evaluate(span).selectFirst().convertToNumber()
		if isLeftNumeric && isRightNumeric {
			if result, isDefined := applyArithmetic(node.text, left, right); isDefined {
				return makeNumber(result)
			}
		}
	default:
		if result := node.evaluateCondition(span); result != truthUnknown {
			return makeBoolean(result == truthTrue)
		}
	}
	return value{}
}

func (node *expression) evaluateCondition(span *Span) truth {
	switch node.nodeType {
	case nodeAnd:
		left := node.left.evaluateCondition(span)
		if left == truthFalse {
			return left
		}
		return min(left, node.right.evaluateCondition(span))
	case nodeOr:
		return max(node.left.evaluateCondition(span), node.right.evaluateCondition(span))
	case nodeNot:
		return -node.left.evaluateCondition(span)
	case nodeIsMissing:
		return makeTruth(node.left.evaluate(span).valueType == typeMissing)
	case nodeComparison:
		left, right := node.left.evaluate(span), node.right.evaluate(span)
		return node.compareValues(&left, &right)
	default:
		left, right := node.evaluate(span), makeBoolean(true)
		return (&expression{text: "="}).compareValues(&left, &right)
	}
}

// compareValues is unknown for a list only if the list is not empty and is unknown for every element.
func (node *expression) compareValues(left, right *value) truth {
	var results []truth
	switch {
	case left.valueType == typeMissing || right.valueType == typeMissing:
		return truthUnknown
	case left.isList() == right.isList():
		return node.compareScalars(left, right)
	case left.isList():
		for _, element := range left.flattenElements() {
			results = append(results, node.compareScalars(&element, right))
		}
	default:
		for _, element := range right.flattenElements() {
			results = append(results, node.compareScalars(left, &element))
		}
	}
	switch {
	case slices.Contains(results, truthTrue):
		return truthTrue
	case len(results) == 0 || slices.Contains(results, truthFalse):
		return truthFalse
	default:
		return truthUnknown
	}
}

func (node *expression) compareScalars(left, right *value) truth {
	switch {
	case node.pattern != nil:
		if left.valueType == typeString {
			return makeTruth(node.matchPattern(left.text))
		}
	case left.valueType == typeNumber || right.valueType == typeNumber:
		leftNumber, isLeftNumeric := left.convertToNumber()
		rightNumber, isRightNumeric := right.convertToNumber()
		if isLeftNumeric && isRightNumeric && !leftNumber.isNaN() && !rightNumber.isNaN() {
			return testOrder(node.text, compareNumbers(leftNumber, rightNumber))
		}
	case left.valueType != right.valueType:
	case left.valueType == typeString:
		return testOrder(node.text, strings.Compare(left.text, right.text))
	case node.text == "=" && (left.valueType == typeBoolean || left.valueType == typeStatus || left.valueType == typeKind):
		return makeTruth(left.text == right.text)
	}
	return truthUnknown
}

// matchPattern also tries a trace ID without each number of its leading zeros.
func (node *expression) matchPattern(text string) bool {
	shortened, hasZero := strings.CutPrefix(text, "0")
	isTraceID := idBitCounts[node.left.text] == 128
	return node.pattern.MatchString(text) || (isTraceID && hasZero && node.matchPattern(shortened))
}

// testOrder applies one of = < <= > >= to the result of a three-way comparison, which is -1, 0 or 1.
func testOrder(operator string, order int) truth {
	return makeTruth(strings.IndexByte(operator, "<=>"[order+1]) >= 0)
}

// listResourceConjuncts returns the operands of the outermost conjunction that read only the resource.
func (node *expression) listResourceConjuncts() []*expression {
	switch {
	case node.nodeType == nodeAnd:
		return append(node.left.listResourceConjuncts(), node.right.listResourceConjuncts()...)
	case node.readsOnlyResource():
		return []*expression{node}
	default:
		return nil
	}
}

func (node *expression) readsOnlyResource() bool {
	if node == nil {
		return true
	}
	if node.nodeType == nodeField {
		return strings.HasPrefix(node.text, "resource.")
	}
	return node.left.readsOnlyResource() && node.right.readsOnlyResource() &&
		!slices.ContainsFunc(node.arguments, func(argument *expression) bool { return !argument.readsOnlyResource() })
}
