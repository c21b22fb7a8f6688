package traceql

import (
	"math"
	"math/big"
	"testing"
)

func TestCompareNumbersIsExact(t *testing.T) {
	exactValues := map[Number]*big.Float{}
	for _, integer := range []int64{math.MinInt64, math.MinInt64 + 1, -1, 0, 1, 1 << 53, 1<<53 + 1, math.MaxInt64} {
		exactValues[Number{Int: integer}] = new(big.Float).SetInt64(integer)
		for _, float := range []float64{float64(integer), float64(integer) - 0.5, math.Inf(1), math.Inf(-1)} {
			exactValues[Number{IsFloat: true, Float: float}] = big.NewFloat(float)
		}
	}
	for a, exactA := range exactValues {
		for b, exactB := range exactValues {
			if actual, expected := CompareNumbers(a, b), exactA.Cmp(exactB); actual != expected {
				t.Errorf("CompareNumbers(%v, %v) is %d, expected %d", a, b, actual, expected)
			}
		}
	}
}

func TestParseDecimalAndAppendText(t *testing.T) {
	for text, expected := range map[string]string{
		"007": "7", "-0.0": "0", "2.50": "2.5", "9223372036854775807": "9223372036854775807", "9223372036854775809": "9223372036854775809",
		"": "", "-": "", "+1": "", "1.": "", ".5": "", "1e3": "", "1.2.3": "", " 1": "", "NaN": "", //nolint:gocritic // The space is the case under test.
	} {
		actual := ""
		if number, isDecimal := ParseDecimal([]byte(text)); isDecimal {
			actual = string(number.AppendText(nil))
		}
		if actual != expected {
			t.Errorf("%q: number text is %q, expected %q", text, actual, expected)
		}
	}
}
