package reference

import (
	"cmp"
	"math"
	"math/big"
	"regexp"
	"strconv"
)

// number is an int64, a float64, or another integer in the float64 range.
type number struct {
	isFloat bool
	bits    uint64
	wide    *big.Int // Replaces bits outside the int64 range.
}

func makeInteger(integer int64) number { return number{bits: uint64(integer)} }
func makeFloat(float float64) number   { return number{isFloat: true, bits: math.Float64bits(float)} }

var decimalPattern = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)

// parseNumber returns the integer that text denotes, or else the nearest float64.
func parseNumber(text string) (number, error) {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return makeInteger(integer), nil
	}
	float, err := strconv.ParseFloat(text, 64)
	if integer, isInteger := new(big.Int).SetString(text, 10); isInteger {
		return makeBigInteger(integer), err
	}
	return makeFloat(float), err
}

func makeBigInteger(integer *big.Int) number {
	if integer.IsInt64() {
		return makeInteger(integer.Int64())
	}
	if float, _ := integer.Float64(); math.IsInf(float, 0) {
		return makeFloat(float)
	}
	return number{wide: integer}
}

// convertToInteger requires that the operand is not a float.
func (operand number) convertToInteger() *big.Int {
	return cmp.Or(operand.wide, big.NewInt(int64(operand.bits)))
}

func (operand number) convertToFloat() float64 {
	if operand.isFloat {
		return math.Float64frombits(operand.bits)
	}
	if operand.wide != nil {
		float, _ := operand.wide.Float64()
		return float
	}
	return float64(int64(operand.bits))
}

// convertToBig is exact. The operand must not be NaN.
func (operand number) convertToBig() *big.Float {
	if operand.isFloat {
		return big.NewFloat(operand.convertToFloat())
	}
	return new(big.Float).SetInt(operand.convertToInteger())
}

func (operand number) isNaN() bool { return math.IsNaN(operand.convertToFloat()) }

func (operand number) String() string {
	if operand.wide != nil {
		return operand.wide.String()
	}
	if !operand.isFloat {
		return strconv.FormatInt(int64(operand.bits), 10)
	}
	float := operand.convertToFloat()
	if float == math.Trunc(float) && float >= -(1<<63) && float < 1<<63 {
		return strconv.FormatInt(int64(float), 10)
	}
	return strconv.FormatFloat(float, 'f', -1, 64)
}

// compareNumbers is exact. Neither operand may be NaN.
func compareNumbers(left, right number) int {
	if left == right {
		return 0
	}
	// Rounding is monotonic, so only a tie between the rounded values needs exact arithmetic.
	if order := cmp.Compare(left.convertToFloat(), right.convertToFloat()); order != 0 {
		return order
	}
	return left.convertToBig().Cmp(right.convertToBig())
}

// applyArithmetic returns false for a zero divisor.
func applyArithmetic(operator string, left, right number) (number, bool) {
	leftFloat, rightFloat := left.convertToFloat(), right.convertToFloat()
	if (operator == "/" || operator == "%") && rightFloat == 0 {
		return number{}, false
	}
	var floatResult float64
	var integerOperation func(result, left, right *big.Int) *big.Int
	switch operator {
	case "+":
		floatResult, integerOperation = leftFloat+rightFloat, (*big.Int).Add
	case "-":
		floatResult, integerOperation = leftFloat-rightFloat, (*big.Int).Sub
	case "*":
		floatResult, integerOperation = leftFloat*rightFloat, (*big.Int).Mul
	case "/":
		floatResult, integerOperation = leftFloat/rightFloat, (*big.Int).Quo
	case "%":
		floatResult, integerOperation = math.Mod(leftFloat, rightFloat), (*big.Int).Rem
	default:
		return makeFloat(math.Pow(leftFloat, rightFloat)), true
	}
	if !left.isFloat && !right.isFloat {
		result := integerOperation(new(big.Int), left.convertToInteger(), right.convertToInteger())
		if result.IsInt64() || left.wide != nil || right.wide != nil {
			return makeBigInteger(result), true
		}
	}
	return makeFloat(floatResult), true
}
