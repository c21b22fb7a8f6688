package traceql

import "testing"

func TestDecimalStringAboveInt64IsExact(t *testing.T) {
	const lesser, greater = "9223372036854775809", "9223372036854775810"
	left, _ := ParseDecimal([]byte(lesser))
	right, _ := ParseDecimal([]byte(greater))
	if text, order := string(left.AppendText(nil)), CompareNumbers(left, right); text != lesser || order != -1 {
		t.Errorf("%s is read as %s, and compares with %s as %d, expected -1", lesser, text, greater, order)
	}
}
