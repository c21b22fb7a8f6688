package otlp

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"regexp"
	"strconv"
)

// decimalPattern limits the digits and the exponent, and with them the cost of exact arithmetic.
// It admits every float64.
var decimalPattern = regexp.MustCompile(`^[-+]?[0-9]{1,400}(\.[0-9]{1,400})?([eE][-+]?[0-9]{1,3})?$`)

// unboundedDecimalPattern matches a decimal number of any length.
var unboundedDecimalPattern = regexp.MustCompile(`^[-+]?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?$`)

// parseDecimal returns the exact value of text, or nil if text does not match decimalPattern.
func parseDecimal(text []byte) *big.Rat {
	if !decimalPattern.Match(text) {
		return nil
	}
	number, _ := new(big.Rat).SetString(string(text))
	return number
}

// normalizeInteger rewrites an integer such as 200.0 or 1.7e18 in plain digits, and returns other text unchanged.
func normalizeInteger(text []byte) []byte {
	if !bytes.ContainsAny(text, ".eE") {
		return text
	}
	if number := parseDecimal(text); number != nil && number.IsInt() {
		return number.Num().Append(nil, 10)
	}
	return text
}

// appendWideNumber appends the AnyValue member for a number that its declared type cannot hold, and reports whether
// text is a number. The JavaScript SDK writes every double without a fraction, such as 1e21, as an intValue.
//
// The member is a double if text is the exact or the shortest form of one. Otherwise it is text as a string,
// which loses no digit, and is how OpenTelemetry maps numbers beyond 64 bits.
func appendWideNumber(dst, text []byte) (extended []byte, isNumber bool) {
	exact := parseDecimal(text)
	nearest, err := strconv.ParseFloat(string(text), 64)
	isDouble := err == nil && (math.IsNaN(nearest) || math.IsInf(nearest, 0))
	if err == nil && exact != nil {
		shortest := parseDecimal(strconv.AppendFloat(nil, nearest, 'e', -1, 64))
		isDouble = exact.Cmp(shortest) == 0 || exact.Cmp(new(big.Rat).SetFloat64(nearest)) == 0
	}
	switch {
	case isDouble:
		return binary.LittleEndian.AppendUint64(append(dst, tagFloatValue), math.Float64bits(nearest)), true
	case unboundedDecimalPattern.Match(text):
		return appendBytesField(dst, tagStringValue>>3, text), true
	default:
		return dst, false
	}
}
