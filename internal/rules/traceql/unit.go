package traceql

import (
	"cmp"
	"math"
	"slices"
)

// The author of `duration / 1e6` or `duration / 6e10` has chosen a unit, so that result must not be converted to
// seconds again. `duration / 2` is still in nanoseconds, because no unit lies between them and microseconds.
const minUnitNanoseconds = 1000

// decimalConversions lists the plain numbers that convert any duration to microseconds, milliseconds or seconds.
// Other constants convert only a measured duration: `span.ticks * 1s / 32768` is a duration.
var decimalConversions = map[Operator][]float64{OperatorDivide: {1e3, 1e6, 1e9}, OperatorMultiply: {1e-3, 1e-6, 1e-9}}

// IsDuration reports whether the aggregated value is a duration in nanoseconds.
func (q *Query) IsDuration() bool {
	// Other residuals hold the value itself, which a reader converts. The unit of a native histogram is fixed when
	// its buckets are counted, so it follows the release that stored the rule.
	isNativeHistogram := q.Function == FunctionNativeHistogram
	if isNativeHistogram && q.IsLegacy {
		return isDurationIntrinsic(q.Field)
	}
	return computeTimeExponent(q.Field, isNativeHistogram && q.IsDecimalOnly) == 1
}

// DependsOnDecimalOnly reports whether IsDecimalOnly changes the query's results.
func (q *Query) DependsOnDecimalOnly() bool {
	return q.Function == FunctionNativeHistogram && !q.IsLegacy &&
		(computeTimeExponent(q.Field, true) == 1) != (computeTimeExponent(q.Field, false) == 1)
}

// HasDurationResults reports whether the values, quantiles or bounds of the results are durations.
func (q *Query) HasDurationResults() bool {
	return q.Function != FunctionCountDistinct && q.IsDuration()
}

func isDurationIntrinsic(expression Expression) bool {
	field, _ := expression.(Field)
	switch field.Intrinsic {
	case IntrinsicDuration, IntrinsicEventTimeSinceStart, IntrinsicParentDuration, IntrinsicTraceDuration:
		return true
	default:
		return field.isDuration
	}
}

// computeTimeExponent returns n if the unit of expression is nanoseconds^n: 1 for a duration, 0 for a plain number.
func computeTimeExponent(expression Expression, isDecimalOnly bool) float64 {
	switch typed := expression.(type) {
	case Unary:
		return computeTimeExponent(typed.Operand, isDecimalOnly)
	case Binary:
		return computeBinaryTimeExponent(typed, isDecimalOnly)
	case Call:
		var exponent float64
		for _, alternative := range typed.listAlternatives() { // A plain number takes the unit of the others.
			exponent = cmp.Or(exponent, computeTimeExponent(alternative, isDecimalOnly))
		}
		return exponent
	}
	literal, _ := expression.(Literal)
	if literal.IsDuration || isDurationIntrinsic(expression) {
		return 1
	}
	return 0
}

func computeBinaryTimeExponent(binary Binary, isDecimalOnly bool) float64 {
	left, right := computeTimeExponent(binary.Left, isDecimalOnly), computeTimeExponent(binary.Right, isDecimalOnly)
	isConversion := func(duration, factor Expression) bool {
		return isDecimalConversion(binary.Operator, factor) ||
			!isDecimalOnly && hasDurationIntrinsic(duration) && isUnitConversion(binary.Operator, factor)
	}
	convertsLeft := left == 1 && right == 0 && isConversion(binary.Left, binary.Right)
	convertsRight := left == 0 && right == 1 && binary.Operator == OperatorMultiply &&
		isConversion(binary.Right, binary.Left)
	if convertsLeft || convertsRight {
		return 0
	}
	switch binary.Operator {
	case OperatorAdd, OperatorSubtract, OperatorModulo:
		return cmp.Or(left, right) // A plain number takes the unit of the other operand.
	case OperatorMultiply:
		return left + right
	case OperatorDivide:
		return left - right
	case OperatorPower:
		exponent, _ := binary.Right.(Literal) // A computed exponent gives a plain number.
		return left * exponent.Number.ToFloat()
	default:
		return 0
	}
}

func isDecimalConversion(operator Operator, factor Expression) bool {
	literal, _ := factor.(Literal)
	return slices.Contains(decimalConversions[operator], literal.Number.ToFloat())
}

func isUnitConversion(operator Operator, factor Expression) bool {
	magnitude := math.Abs(computeConstant(factor))
	return operator == OperatorDivide && magnitude >= minUnitNanoseconds ||
		operator == OperatorMultiply && 0 < magnitude && magnitude <= 1.0/minUnitNanoseconds
}

func hasDurationIntrinsic(expression Expression) bool {
	switch typed := expression.(type) {
	case Unary:
		return hasDurationIntrinsic(typed.Operand)
	case Binary:
		return hasDurationIntrinsic(typed.Left) || hasDurationIntrinsic(typed.Right)
	case Call:
		return slices.ContainsFunc(typed.listAlternatives(), hasDurationIntrinsic)
	}
	return isDurationIntrinsic(expression)
}

// computeConstant returns the value of products, quotients and powers of numbers, and NaN for any other expression.
func computeConstant(expression Expression) float64 {
	if literal, isLiteral := expression.(Literal); isLiteral && literal.Type == TypeNumber {
		return literal.Number.ToFloat()
	}
	switch binary, isBinary := expression.(Binary); {
	case isBinary && binary.Operator == OperatorMultiply:
		return computeConstant(binary.Left) * computeConstant(binary.Right)
	case isBinary && binary.Operator == OperatorDivide:
		return computeConstant(binary.Left) / computeConstant(binary.Right)
	case isBinary && binary.Operator == OperatorPower:
		return math.Pow(computeConstant(binary.Left), computeConstant(binary.Right))
	default:
		return math.NaN()
	}
}
