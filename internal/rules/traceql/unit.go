package traceql

import (
	"cmp"
	"slices"
)

// unitConversions lists the plain numbers that convert nanoseconds to microseconds, milliseconds or seconds.
// The author of `duration / 1e6` has chosen a unit, so that result must not be converted to seconds again.
var unitConversions = map[Operator][]float64{OperatorDivide: {1e3, 1e6, 1e9}, OperatorMultiply: {1e-3, 1e-6, 1e-9}}

// IsDuration reports whether the aggregated value is a duration in nanoseconds.
func (q *Query) IsDuration() bool {
	// Other residuals hold nanoseconds, which a reader converts. The unit of a native histogram is fixed when
	// its buckets are counted, and the legacy semantics counted those of a computed duration in nanoseconds.
	if q.IsLegacy && q.Function == FunctionNativeHistogram {
		return isDurationIntrinsic(q.Field)
	}
	return computeTimeExponent(q.Field) == 1
}

// HasDurationResults reports whether the values, quantiles or bounds of the results are durations.
func (q *Query) HasDurationResults() bool {
	return q.Function != FunctionCountDistinct && q.IsDuration()
}

func isDurationIntrinsic(expression Expression) bool {
	field, _ := expression.(Field)
	return field.Intrinsic == IntrinsicDuration || field.Intrinsic == IntrinsicEventTimeSinceStart
}

// computeTimeExponent returns n if the unit of expression is nanoseconds^n: 1 for a duration, 0 for a plain number.
func computeTimeExponent(expression Expression) float64 {
	switch typed := expression.(type) {
	case Unary:
		return computeTimeExponent(typed.Operand)
	case Binary:
		return computeBinaryTimeExponent(typed)
	}
	literal, _ := expression.(Literal)
	if literal.IsDuration || isDurationIntrinsic(expression) {
		return 1
	}
	return 0
}

func computeBinaryTimeExponent(binary Binary) float64 {
	left, right := computeTimeExponent(binary.Left), computeTimeExponent(binary.Right)
	convertsLeft := left == 1 && isUnitConversion(binary.Operator, binary.Right)
	convertsRight := right == 1 && binary.Operator == OperatorMultiply && isUnitConversion(binary.Operator, binary.Left)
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

func isUnitConversion(operator Operator, operand Expression) bool {
	literal, _ := operand.(Literal)
	return !literal.IsDuration && slices.Contains(unitConversions[operator], literal.Number.ToFloat())
}
