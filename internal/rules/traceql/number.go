package traceql

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"strconv"
)

// Number is an int64, a float64 or a wide integer. Durations are integer nanoseconds.
type Number struct {
	IsFloat bool
	Int     int64
	Float   float64
	// Wide, unless nil, is the immutable value of an integer outside the int64 range. IsFloat is then set, and Float is
	// the nearest float64, which is finite.
	Wide *big.Int
}

// int64Limit is 2^63: a float64 in [-int64Limit, int64Limit) converts to int64 without overflow.
const int64Limit = float64(1 << 63)

// ToFloat returns the float64 nearest to n.
func (n Number) ToFloat() float64 {
	if n.IsFloat {
		return n.Float
	}
	return float64(n.Int)
}

// IsNaN reports whether n is a floating-point NaN.
func (n Number) IsNaN() bool { return n.IsFloat && math.IsNaN(n.Float) }

// Normalize converts an integral float that fits in an int64 to that integer,
// so that numerically equal numbers have one representation, unless one is a wide integer.
func (n Number) Normalize() Number {
	if n.IsFloat && n.Wide == nil && n.Float >= -int64Limit && n.Float < int64Limit && n.Float == math.Trunc(n.Float) {
		return Number{Int: int64(n.Float)}
	}
	return n
}

// AppendText appends n in decimal notation without an exponent, or "+Inf", "-Inf" or "NaN".
func (n Number) AppendText(dst []byte) []byte {
	if n.Wide != nil {
		return n.Wide.Append(dst, 10)
	}
	if n = n.Normalize(); n.IsFloat {
		return strconv.AppendFloat(dst, n.Float, 'f', -1, 64)
	}
	return strconv.AppendInt(dst, n.Int, 10)
}

// CompareNumbers returns -1, 0 or +1. It compares an integer with a float
// exactly, without rounding either. NaN orders before every other number.
func CompareNumbers(a, b Number) int {
	switch {
	case !a.IsFloat && !b.IsFloat:
		return cmp.Compare(a.Int, b.Int)
	case a.Wide != nil || b.Wide != nil:
		return compareWithWide(a, b)
	case a.IsFloat && b.IsFloat:
		return cmp.Compare(a.Float, b.Float)
	case a.IsFloat:
		return -compareIntWithFloat(b.Int, a.Float)
	default:
		return compareIntWithFloat(a.Int, b.Float)
	}
}

func compareIntWithFloat(integer int64, float float64) int {
	if float >= int64Limit {
		return -1
	}
	if float < -int64Limit || math.IsNaN(float) {
		return 1
	}
	truncated := math.Trunc(float)
	return cmp.Or(cmp.Compare(integer, int64(truncated)), cmp.Compare(truncated, float))
}

// ParseDecimal converts text that matches -?[0-9]+(\.[0-9]+)? as MakeInteger does if it
// has no fraction, otherwise to the nearest float64. It reports whether text matches.
func ParseDecimal(text []byte) (Number, bool) {
	index := 0
	if len(text) > 0 && text[0] == '-' {
		index++
	}
	firstDigitIndex := index
	for index < len(text) && isDigit(text[index]) {
		index++
	}
	if index == firstDigitIndex {
		return Number{}, false
	}
	if index == len(text) {
		if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return Number{Int: integer}, true
		}
	} else if fraction := text[index+1:]; text[index] != '.' || len(fraction) == 0 || len(bytes.TrimLeft(fraction, "0123456789")) > 0 {
		return Number{}, false
	}
	float, _ := strconv.ParseFloat(string(text), 64) // The only possible error is overflow, which yields an infinity.
	if index == len(text) && !math.IsInf(float, 0) {
		integer, _ := new(big.Int).SetString(string(bytes.TrimLeft(text, "-0")), 10) // At most 309 digits.
		if float < 0 {
			integer.Neg(integer)
		}
		return MakeInteger(integer), true
	}
	return Number{IsFloat: true, Float: float}, true
}
