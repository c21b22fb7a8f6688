package aggregate

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Flags of a sum. The values are stored.
const (
	sumHasFloat = 1 << iota
	sumHasPositiveInfinity
	sumHasNegativeInfinity
	sumFlagBits = iota
)

const (
	minExponent = -1074 // Every finite float64 is a multiple of 2^minExponent.
	// 2^64 addends below 2^1024 need 1074 + 1024 + 64 bits and a sign bit.
	wideWordCount = 34
)

// narrowSum is a 128-bit two's complement mantissa times 2^exponent. It holds any sum of int64
// values, and sums of floats whose magnitudes differ by less than about 2^75 / count.
type narrowSum struct {
	low, high uint64
	exponent  int
}

func extendSign(word uint64) uint64 { return uint64(int64(word) >> 63) }

func makeNarrowSum(mantissa int64, exponent int) narrowSum {
	return narrowSum{low: uint64(mantissa), high: extendSign(uint64(mantissa)), exponent: exponent}
}

// decomposeFloat converts a finite value exactly.
func decomposeFloat(value float64) narrowSum {
	encoded := math.Float64bits(value)
	mantissa, biasedExponent := int64(encoded&(1<<52-1)), int(encoded>>52&0x7ff)
	if biasedExponent > 0 {
		mantissa, biasedExponent = mantissa|1<<52, biasedExponent-1
	}
	if value < 0 {
		mantissa = -mantissa
	}
	zeroCount := bits.TrailingZeros64(uint64(mantissa))
	return makeNarrowSum(mantissa>>zeroCount, minExponent+biasedExponent+zeroCount)
}

// addNarrow returns left + right, and false if that overflows the mantissa.
func addNarrow(left, right narrowSum) (narrowSum, bool) {
	if left.exponent != right.exponent {
		if left.exponent < right.exponent {
			left, right = right, left
		}
		if left.low|left.high == 0 {
			return right, true
		}
		if right.low|right.high == 0 {
			return left, true
		}
		sign := extendSign(left.high)
		signBitCount := bits.LeadingZeros64(left.high ^ sign)
		if signBitCount == 64 {
			signBitCount += bits.LeadingZeros64(left.low ^ sign)
		}
		shift := uint(left.exponent - right.exponent)
		if shift >= uint(signBitCount) {
			return narrowSum{}, false
		}
		// An unsigned shift count that wraps below 0 yields 0.
		left.high, left.low = left.high<<shift|left.low>>(64-shift)|left.low<<(shift-64), left.low<<shift
	}
	low, carry := bits.Add64(left.low, right.low, 0)
	high, _ := bits.Add64(left.high, right.high, carry)
	return narrowSum{low: low, high: high, exponent: right.exponent}, int64((left.high^high)&(right.high^high)) >= 0
}

// wideSum is a little-endian two's complement integer times 2^minExponent. It cannot overflow.
type wideSum [wideWordCount]uint64

func (wide *wideSum) addTerm(term narrowSum) {
	firstWord, shift := (term.exponent-minExponent)/64, uint(term.exponent-minExponent)%64
	sign := extendSign(term.high)
	words := [...]uint64{term.low << shift, term.high<<shift | term.low>>(64-shift), sign<<shift | term.high>>(64-shift), sign}
	carry := uint64(0)
	for index := firstWord; index < len(wide); index++ {
		wide[index], carry = bits.Add64(wide[index], words[min(index-firstWord, len(words)-1)], carry)
	}
}

// exactSum is the sum of narrow and, unless wideIndex is noIndex, a wideSum.
type exactSum struct {
	narrow    narrowSum
	wideIndex uint32
	flags     uint8
}

// sumStore holds exact sums, addressed by index, in arrays without pointers.
type sumStore struct {
	sums     []exactSum
	wideSums []wideSum
}

func (store *sumStore) createSum() uint32 {
	return pushElement(&store.sums, exactSum{wideIndex: noIndex})
}

func (store *sumStore) reset() {
	store.sums, store.wideSums = recycleBuffer(store.sums), recycleBuffer(store.wideSums)
}

func sumIntegers(integers []int64) (sum narrowSum) {
	for _, integer := range integers {
		var carry uint64
		sum.low, carry = bits.Add64(sum.low, uint64(integer), 0)
		sum.high += extendSign(uint64(integer)) + carry
	}
	return sum
}

// addNumbers requires that no number is NaN.
func (store *sumStore) addNumbers(index uint32, numbers []traceql.Number) {
	sum := &store.sums[index]
	var integers narrowSum
	for _, number := range numbers {
		switch {
		case !number.IsFloat:
			var carry uint64
			integers.low, carry = bits.Add64(integers.low, uint64(number.Int), 0)
			integers.high += extendSign(uint64(number.Int)) + carry
		case number.Wide != nil:
			store.addWide(sum, number.Wide)
		case math.IsInf(number.Float, 1):
			sum.flags |= sumHasFloat | sumHasPositiveInfinity
		case math.IsInf(number.Float, -1):
			sum.flags |= sumHasFloat | sumHasNegativeInfinity
		default:
			sum.flags |= sumHasFloat
			store.addTerm(sum, decomposeFloat(number.Float))
		}
	}
	store.addTerm(sum, integers)
}

func (store *sumStore) addTerm(sum *exactSum, term narrowSum) {
	if total, fits := addNarrow(sum.narrow, term); fits {
		sum.narrow = total
		return
	}
	if sum.wideIndex == noIndex {
		sum.wideIndex = pushElement(&store.wideSums, wideSum{})
	}
	store.wideSums[sum.wideIndex].addTerm(sum.narrow)
	sum.narrow = term
}

// addEncoded adds a body that appendSum wrote, one 64-bit word at a time.
func (store *sumStore) addEncoded(index uint32, body []byte) error {
	encoded, err := decodeSum(body)
	if err != nil {
		return err
	}
	sum := &store.sums[index]
	sum.flags |= encoded.flags
	mantissa, exponent := encoded.mantissa, encoded.exponent
	for ; len(mantissa) > 8; mantissa, exponent = mantissa[8:], exponent+64 {
		store.addTerm(sum, narrowSum{low: binary.LittleEndian.Uint64(mantissa), exponent: exponent})
	}
	store.addTerm(sum, makeNarrowSum(decodeSignedWord(mantissa), exponent))
	return nil
}

// decodeSignedWord decodes a little-endian two's complement integer of up to 8 bytes.
func decodeSignedWord(encoded []byte) int64 {
	var word [8]byte
	copy(word[8-len(encoded):], encoded)
	return int64(binary.LittleEndian.Uint64(word[:])) >> (64 - 8*len(encoded))
}

func (store *sumStore) appendSum(dst []byte, index uint32) []byte {
	sum := &store.sums[index]
	if sum.wideIndex == noIndex {
		return appendCanonicalSum(dst, sum.flags, []uint64{sum.narrow.low, sum.narrow.high}, sum.narrow.exponent)
	}
	wide := store.wideSums[sum.wideIndex]
	wide.addTerm(sum.narrow)
	return appendCanonicalSum(dst, sum.flags, wide[:], minExponent)
}

// appendCanonicalSum encodes words * 2^exponent with an odd mantissa of minimal length.
func appendCanonicalSum(dst []byte, flags uint8, words []uint64, exponent int) []byte {
	for len(words) > 0 && words[0] == 0 {
		words, exponent = words[1:], exponent+64
	}
	if len(words) == 0 {
		return binary.AppendVarint(dst, int64(flags))
	}
	shift := bits.TrailingZeros64(words[0])
	dst = binary.AppendVarint(dst, int64(exponent+shift)<<sumFlagBits|int64(flags))
	start, sign, magnitudeBits := len(dst), extendSign(words[len(words)-1]), 0
	for index, word := range words {
		next := sign
		if index+1 < len(words) {
			next = words[index+1]
		}
		if word = word>>shift | next<<(64-shift); word != sign {
			magnitudeBits = 64*index + bits.Len64(word^sign)
		}
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst[:start+magnitudeBits/8+1]
}

type encodedSum struct {
	flags    uint8
	exponent int
	mantissa []byte // Little-endian two's complement; empty for 0.
}

func decodeSum(body []byte) (encodedSum, error) {
	decoder := codec.NewDecoder(body)
	prefix, mantissa := decoder.ReadVarint(), decoder.ReadRemaining()
	flags, exponent := uint8(prefix&(1<<sumFlagBits-1)), prefix>>sumFlagBits
	if exponent < minExponent || exponent < 0 && flags&sumHasFloat == 0 || exponent-minExponent+8*int64(len(mantissa)) > 64*wideWordCount {
		return encodedSum{}, fmt.Errorf("sum is out of range: flags=%d exponent=%d mantissa_bytes=%d", flags, exponent, len(mantissa))
	}
	return encodedSum{flags: flags, exponent: int(exponent), mantissa: mantissa}, decoder.Err()
}

// convertToSmallInteger converts most sums without flags, and does not allocate.
func (sum encodedSum) convertToSmallInteger() (value int64, isSmall bool) {
	if 8*len(sum.mantissa)+sum.exponent > 64 {
		return 0, false
	}
	return decodeSignedWord(sum.mantissa) << sum.exponent, true
}

// computeFraction returns the sum of the finite inputs. The denominator is 1 for an integer.
func (sum encodedSum) computeFraction() (numerator, denominator *big.Int) {
	bigEndian := slices.Clone(sum.mantissa)
	slices.Reverse(bigEndian)
	numerator, denominator = new(big.Int).SetBytes(bigEndian), big.NewInt(1)
	if len(bigEndian) > 0 && int8(bigEndian[0]) < 0 {
		numerator.Sub(numerator, new(big.Int).Lsh(denominator, uint(8*len(bigEndian))))
	}
	return numerator.Lsh(numerator, uint(max(0, sum.exponent))), denominator.Lsh(denominator, uint(max(0, -sum.exponent)))
}

// roundQuotient returns the float64 nearest to sum / divisor.
func (sum encodedSum) roundQuotient(divisor uint64) float64 {
	switch sum.flags &^ sumHasFloat {
	case sumHasPositiveInfinity | sumHasNegativeInfinity:
		return math.NaN()
	case sumHasPositiveInfinity:
		return math.Inf(1)
	case sumHasNegativeInfinity:
		return math.Inf(-1)
	}
	numerator, denominator := sum.computeFraction()
	if divisor == 1 { // The denominator is a power of 2, so this avoids the GCD and the division of a big.Rat.
		exact := new(big.Float).SetInt(numerator)
		rounded, _ := exact.SetMantExp(exact, min(0, sum.exponent)).Float64()
		return rounded
	}
	quotient, _ := new(big.Rat).SetFrac(numerator, denominator.Mul(denominator, new(big.Int).SetUint64(divisor))).Float64()
	return quotient
}
