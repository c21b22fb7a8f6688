package match

import (
	"bytes"
	"cmp"
	"math"
	"math/big"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// truth is a value of three-valued logic, ordered so that && is min and || is max.
type truth uint8

const (
	truthFalse truth = iota
	truthUnknown
	truthTrue
)

func (t truth) negate() truth { return truthTrue - t }

func toTruth(condition bool) truth {
	if condition {
		return truthTrue
	}
	return truthFalse
}

func toInteger(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// computeOrder is traceql.CompareNumbers for numbers other than NaN, without a branch on the result.
// Rounding is monotonic, so only numbers that round to the same float64 need the exact comparison.
func computeOrder(left, right traceql.Number) int {
	if leftFloat, rightFloat := left.ToFloat(), right.ToFloat(); leftFloat != rightFloat {
		return 2*toInteger(leftFloat > rightFloat) - 1
	}
	return traceql.CompareNumbers(left, right)
}

// compareValues applies the comparison x to its evaluated operands.
func (e *Evaluator) compareValues(x *expression, left, right *value) truth {
	if left.hasElements() == right.hasElements() || left.valueType == typeMissing || right.valueType == typeMissing {
		return e.compareScalars(x, left, right)
	}
	isLeftArray := left.hasElements()
	elements := right.getElements()
	if isLeftArray {
		elements = left.getElements()
	}
	hasFalseElement := len(elements) == 0
	for index := range elements {
		if isLeftArray {
			left = &elements[index]
		} else {
			right = &elements[index]
		}
		result := e.compareScalars(x, left, right)
		if result == truthTrue {
			return truthTrue
		}
		hasFalseElement = hasFalseElement || result == truthFalse
	}
	if hasFalseElement {
		return truthFalse
	}
	return truthUnknown
}

func (e *Evaluator) compareScalars(x *expression, left, right *value) truth {
	var order int
	switch {
	case x.operator == traceql.OperatorMatch:
		if left.valueType != typeString {
			return truthUnknown
		}
		for text := left.data; !e.patterns.Match(x.pattern, text); text = text[1:] {
			if !x.trimsZeros || len(text) == 0 || text[0] != '0' {
				return truthFalse
			}
		}
		return truthTrue
	case left.valueType == typeString && right.valueType == typeString:
		if x.operator == traceql.OperatorEqual {
			return toTruth(bytes.Equal(left.data, right.data))
		}
		order = bytes.Compare(left.data, right.data)
	case left.isNumeric && right.isNumeric:
		order = traceql.CompareNumbers(x.getOperands(left, right))
	case left.valueType == right.valueType && left.isCode():
		if x.operator != traceql.OperatorEqual {
			return truthUnknown
		}
		order = cmp.Compare(left.number.Int, right.number.Int)
	default:
		return truthUnknown
	}
	return toTruth(satisfiesOrder(x.operator, order))
}

// satisfiesOrder reports whether a three-way comparison result satisfies =, <, <=, > or >=.
func satisfiesOrder(operator traceql.Operator, order int) bool {
	switch operator {
	case traceql.OperatorLess:
		return order < 0
	case traceql.OperatorLessOrEqual:
		return order <= 0
	case traceql.OperatorGreater:
		return order > 0
	case traceql.OperatorGreaterOrEqual:
		return order >= 0
	default:
		return order == 0
	}
}

// setArithmetic sets v to the result of the arithmetic operator of x, or to missing if that is undefined.
func (v *value) setArithmetic(x *expression, left, right *value) {
	operator := x.operator
	isDivision := operator == traceql.OperatorDivide || operator == traceql.OperatorModulo
	if !left.isOperand() || !right.isOperand() || (isDivision && right.number.ToFloat() == 0) {
		v.setMissing()
		return
	}
	if !left.number.IsFloat && !right.number.IsFloat {
		if result, isExact := computeInteger(operator, left.number.Int, right.number.Int); isExact {
			v.setNumber(traceql.Number{Int: result})
			return
		}
	} else if a, b := x.getOperands(left, right); a.Wide != nil || b.Wide != nil {
		if result := computeWide(operator, a.ToInteger(), b.ToInteger()); result != nil {
			v.setNumber(traceql.MakeInteger(result))
			return
		}
	}
	v.setNumber(traceql.Number{IsFloat: true, Float: computeFloat(operator, left.number.ToFloat(), right.number.ToFloat())})
}

// computeInteger reports false on overflow, and for ^, which is always a float operation.
func computeInteger(operator traceql.Operator, a, b int64) (int64, bool) {
	switch operator {
	case traceql.OperatorAdd:
		return a + b, (a+b > a) == (b > 0)
	case traceql.OperatorSubtract:
		return a - b, (a-b < a) == (b > 0)
	case traceql.OperatorMultiply:
		return a * b, b == 0 || (a*b/b == a && (a != math.MinInt64 || b != -1))
	case traceql.OperatorDivide:
		return a / b, a != math.MinInt64 || b != -1
	case traceql.OperatorModulo:
		return a % b, true
	default:
		return 0, false
	}
}

// computeWide returns nil if a or b is nil, and for ^.
func computeWide(operator traceql.Operator, a, b *big.Int) *big.Int {
	if a == nil || b == nil {
		return nil
	}
	switch operator {
	case traceql.OperatorAdd:
		return new(big.Int).Add(a, b)
	case traceql.OperatorSubtract:
		return new(big.Int).Sub(a, b)
	case traceql.OperatorMultiply:
		return new(big.Int).Mul(a, b)
	case traceql.OperatorDivide:
		return new(big.Int).Quo(a, b)
	case traceql.OperatorModulo:
		return new(big.Int).Rem(a, b)
	default:
		return nil
	}
}

func computeFloat(operator traceql.Operator, a, b float64) float64 {
	switch operator {
	case traceql.OperatorAdd:
		return a + b
	case traceql.OperatorSubtract:
		return a - b
	case traceql.OperatorMultiply:
		return a * b
	case traceql.OperatorDivide:
		return a / b
	case traceql.OperatorModulo:
		return math.Mod(a, b)
	default:
		return math.Pow(a, b)
	}
}
