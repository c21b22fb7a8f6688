package traceql

import (
	"math"
	"math/big"
	"slices"
)

// MakeInteger returns integer as an int64, a wide integer or, beyond the float64 range, an infinity. It retains integer.
func MakeInteger(integer *big.Int) Number {
	if integer.IsInt64() {
		return Number{Int: integer.Int64()}
	}
	nearest, _ := integer.Float64()
	if math.IsInf(nearest, 0) {
		return Number{IsFloat: true, Float: nearest}
	}
	return Number{IsFloat: true, Float: nearest, Wide: integer}
}

// ToInteger returns the read-only value of an int64 or a wide integer, and nil for a float64.
func (n Number) ToInteger() *big.Int {
	if n.IsFloat {
		return n.Wide
	}
	return big.NewInt(n.Int)
}

// RoundWide converts a wide integer to the nearest float64, and returns any other number unchanged.
func (n Number) RoundWide() Number {
	n.Wide = nil
	return n
}

// compareWithWide is CompareNumbers if a or b is a wide integer. Rounding is monotonic, so only a tie needs all digits.
func compareWithWide(a, b Number) int {
	if a.ToFloat() != b.ToFloat() {
		return CompareNumbers(a.RoundWide(), b.RoundWide())
	}
	convertExactly := func(number Number) *big.Float {
		if integer := number.ToInteger(); integer != nil {
			return new(big.Float).SetInt(integer)
		}
		return big.NewFloat(number.Float)
	}
	return convertExactly(a).Cmp(convertExactly(b))
}

// DependsOnWideIntegers reports whether RoundsWideIntegers can change the query's results. It is part of a rule's
// version, so it must not change for any query.
func (q *Query) DependsOnWideIntegers() bool {
	readsAllDigits := q.Function != FunctionCountDistinct && q.Function != FunctionNativeHistogram &&
		(q.Function != FunctionHistogram || slices.ContainsFunc(q.Bounds, Number.MayEqualRoundedWide))
	return readsAllDigits && mayBeWide(q.Field) || DependsOnWideIntegers(q.Field) || DependsOnWideIntegers(q.Filter) ||
		slices.ContainsFunc(q.GroupBy, func(item GroupItem) bool { return DependsOnWideIntegers(item.Expression) })
}

// DependsOnWideIntegers reports whether any operator of expression, which may be nil, ReadsWideOperand.
func DependsOnWideIntegers(expression Expression) bool {
	switch typed := expression.(type) {
	case Unary:
		return mayBeWide(typed) || DependsOnWideIntegers(typed.Operand)
	case Binary:
		return DependsOnWideIntegers(typed.Left) || DependsOnWideIntegers(typed.Right) || typed.ReadsWideOperand()
	case Call:
		return slices.ContainsFunc(typed.Arguments, DependsOnWideIntegers)
	}
	return false
}

// ReadsWideOperand reports whether the operator's result can differ for a wide integer and its nearest float64.
func (b Binary) ReadsWideOperand() bool {
	switch {
	case b.Operator.IsArithmetic():
		return mayBeWide(b)
	case b.Operator.IsLogical() || b.Pattern != nil:
		return false
	default:
		return (getType(b.Left) != TypeString || getType(b.Right) != TypeString) &&
			(mayBeWide(b.Left) && mayEqualRoundedWide(b.Right) || mayBeWide(b.Right) && mayEqualRoundedWide(b.Left))
	}
}

// MayEqualRoundedWide reports whether the magnitude of n rounds to at least 2^63.
func (n Number) MayEqualRoundedWide() bool { return math.Abs(n.ToFloat()) >= int64Limit }

func mayEqualRoundedWide(expression Expression) bool {
	literal, isLiteral := expression.(Literal)
	number, isNumeric := literal.toNumber()
	return !isLiteral || isNumeric && number.MayEqualRoundedWide()
}

func mayBeWide(expression Expression) bool {
	isFloatLiteral := func(operand Expression) bool {
		literal, _ := operand.(Literal)
		return literal.Number.IsFloat
	}
	switch typed := expression.(type) {
	case Field:
		return typed.Type() == TypeDynamic || typed.Type() == TypeString
	case Call:
		return typed.listAlternatives() == nil || slices.ContainsFunc(typed.listAlternatives(), mayBeWide)
	case Literal:
		number, _ := typed.toNumber()
		return number.Wide != nil
	case Unary:
		return typed.Operator == OperatorNegate && mayBeWide(typed.Operand)
	case Binary:
		return typed.Operator.IsArithmetic() && typed.Operator != OperatorPower &&
			!isFloatLiteral(typed.Left) && !isFloatLiteral(typed.Right) && (mayBeWide(typed.Right) || mayBeWide(typed.Left))
	}
	return false
}
