package aggregate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The body of a histogram is its sum and a multiset of bucket codes, which ascend with the values. With explicit
// bounds, a code is the bucket's index. In a native histogram it is sign * (index + nativeIndexBias).
const (
	nativeBucketsPerOctave = 8
	nativeIndexBias        = 8593 // The smallest positive float64 has index -8592.
	nativeInfinityIndex    = 8193
	nativeInfinityCode     = nativeInfinityIndex + nativeIndexBias
)

// nativeBounds holds Prometheus's schema 3 bucket bounds for the fraction that math.Frexp returns.
var nativeBounds = [...]float64{
	0.5, 0.5452538663326288, 0.5946035575013605, 0.6484197773255048,
	0.7071067811865475, 0.7711054127039704, 0.8408964152537144, 0.9170040432046711, 1,
}

// nativeBoundCounts holds, for the top 5 bits of a mantissa, the number of nativeBounds below its least fraction. At
// most one more is below any other fraction with those bits.
var nativeBoundCounts = func() (counts [32]uint8) {
	for index := range counts {
		count, _ := slices.BinarySearch(nativeBounds[:], 0.5+float64(index)/64)
		counts[index] = uint8(count)
	}
	return counts
}()

// computeNativeCode returns the bucket code of value. A duration is converted to seconds.
func computeNativeCode(value float64, isDuration bool) int32 {
	const mantissaBits, exponentBias = 52, 1022
	if isDuration {
		value /= 1e9
	}
	encoded := math.Float64bits(value) &^ signBit
	fraction, exponent := math.Float64frombits(encoded&(1<<mantissaBits-1)|exponentBias<<mantissaBits), int(encoded>>mantissaBits)-exponentBias
	switch {
	case value == 0:
		return 0
	case exponent == -exponentBias: // A subnormal value.
		fraction, exponent = math.Frexp(math.Abs(value))
	}
	code := int32(nativeInfinityCode)
	if !math.IsInf(value, 0) {
		count := int32(nativeBoundCounts[math.Float64bits(fraction)>>(mantissaBits-5)%32])
		// Adds 1 if the next bound is below fraction, without a branch.
		count += int32(math.Float64bits(nativeBounds[count]-fraction) >> 63)
		code = int32((exponent-1)*nativeBucketsPerOctave+nativeIndexBias) + count
	}
	if value < 0 {
		return -code
	}
	return code
}

// computeExplicitCode returns the index of the first bound that is at least number, or len(bounds).
func computeExplicitCode(number traceql.Number, bounds []traceql.Number) int32 {
	// Rounding is monotonic, so only the bounds that round like number need the exact comparison.
	rounded, index := number.ToFloat(), 0
	for end := len(bounds); index < end; {
		if middle := (index + end) / 2; bounds[middle].ToFloat() < rounded {
			index = middle + 1
		} else {
			end = middle
		}
	}
	for index < len(bounds) && bounds[index].ToFloat() == rounded && traceql.CompareNumbers(bounds[index], number) < 0 {
		index++
	}
	return int32(index)
}

// splitHistogram returns the parts of a body of kindHistogram.
func splitHistogram(body []byte) (sum, buckets []byte, err error) {
	decoder := codec.NewDecoder(body)
	return decoder.ReadBytes(), decoder.ReadRemaining(), decoder.Err()
}

func (result *Result) decodeHistogram(query *traceql.Query, kind valueKind, body []byte) error {
	if kind == kindHistogramWithoutSum {
		result.LacksSum, result.Value = true, makeFloat(math.NaN())
		return result.decodeBuckets(query, body)
	}
	sum, buckets, err := splitHistogram(body)
	return cmp.Or(err, result.decodeSumOrAverage(traceql.FunctionSum, sum), result.decodeBuckets(query, buckets))
}

// decodeBuckets sets Buckets and NativeBuckets. Count must be set.
func (result *Result) decodeBuckets(query *traceql.Query, body []byte) error {
	isNative := query.Function == traceql.FunctionNativeHistogram
	minCode, overflowCode := int64(0), int64(len(query.Bounds))
	if isNative {
		minCode, overflowCode = -nativeInfinityCode, nativeInfinityCode
	}
	result.Buckets = make([]uint64, len(query.Bounds), len(query.Bounds)+1)
	reader, overflowCount := multisetReader{data: body}, uint64(0)
	for reader.readEntry() {
		switch code, count := decodeIntegerKey(reader.entry.key), reader.entry.payload; {
		case code < minCode || code > overflowCode:
			return fmt.Errorf("bucket code is %d, expected %d to %d", code, minCode, overflowCode)
		case code == overflowCode:
			overflowCount = count
		case isNative:
			bucket := api.NativeBucket{Sign: cmp.Compare(code, 0)}
			if code != 0 {
				bucket.Index = bucket.Sign*int(code) - nativeIndexBias
			}
			result.Buckets, result.NativeBuckets = append(result.Buckets, count), append(result.NativeBuckets, bucket)
		default:
			result.Buckets[code] = count
		}
	}
	result.Buckets = append(result.Buckets, overflowCount)
	return cmp.Or(reader.err, checkValueCount(reader.totalCount, result.Count))
}
