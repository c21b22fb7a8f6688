package promapi

import (
	"math"
	"math/big"

	"github.com/prometheus/prometheus/model/histogram"
)

const (
	// exactSumBits holds any sum of 2^64 finite floats, whose bits range from 2^-1074 to 2^1023.
	exactSumBits = 1074 + 1024 + 64
	// maxFastInteger bounds two integers whose float sum is exact.
	maxFastInteger = 1 << 52
)

// exactSum is a sum of floats without rounding, so a removed value leaves no trace, however large it was.
// The zero value is the empty sum.
type exactSum struct {
	// The finite values add up to integers + rest. Counts never need rest, which is then nil.
	integers                                               float64
	rest                                                   *big.Float
	nanCount, positiveInfinityCount, negativeInfinityCount int
}

// addValue adds value if sign is 1, and removes it if sign is -1.
func (sum *exactSum) addValue(value float64, sign int) {
	switch {
	case value == math.Trunc(value) && max(math.Abs(value), math.Abs(sum.integers)) <= maxFastInteger:
		sum.integers += float64(sign) * value
	case math.IsNaN(value):
		sum.nanCount += sign
	case math.IsInf(value, 1):
		sum.positiveInfinityCount += sign
	case math.IsInf(value, -1):
		sum.negativeInfinityCount += sign
	default:
		if sum.rest == nil {
			sum.rest = new(big.Float).SetPrec(exactSumBits)
		}
		sum.rest.Add(sum.rest, big.NewFloat(float64(sign)*value))
	}
}

// roundToFloat returns the float nearest to the sum.
func (sum *exactSum) roundToFloat() float64 {
	switch {
	case sum.nanCount > 0 || sum.positiveInfinityCount > 0 && sum.negativeInfinityCount > 0:
		return math.NaN()
	case sum.positiveInfinityCount > 0:
		return math.Inf(1)
	case sum.negativeInfinityCount > 0:
		return math.Inf(-1)
	case sum.rest == nil:
		return sum.integers
	}
	sum.rest.Add(sum.rest, big.NewFloat(sum.integers))
	sum.integers = 0
	rounded, _ := sum.rest.Float64()
	return rounded
}

// slidingSum sums successive ranges of one series. If they advance, each sample is added and removed once.
type slidingSum struct {
	samples    []sample // By window end.
	start, end int      // The selected range is samples[start:end].
	// floats or buckets is the sum of samples[summedStart:summedEnd], which have one type and the same
	// bounds. Bucket counts are integers, so their float sums are exact too.
	summedStart, summedEnd int
	floats                 exactSum
	buckets                *histogram.FloatHistogram
}

// seekWindow returns the index of the first sample at or after windowEnd, searching from index.
func (sum *slidingSum) seekWindow(index int, windowEnd int64) int {
	for index > 0 && sum.samples[index-1].windowEnd >= windowEnd {
		index--
	}
	for index < len(sum.samples) && sum.samples[index].windowEnd < windowEnd {
		index++
	}
	return index
}

func (sum *slidingSum) selectWindows(windows windowRange) {
	sum.start, sum.end = sum.seekWindow(sum.start, windows.first), sum.seekWindow(sum.end, windows.last+1)
}

func (sum *slidingSum) isEmpty() bool { return sum.start == sum.end }

// computeTotal returns the sum of the selected samples. There must be some, and all must have one layout.
func (sum *slidingSum) computeTotal() sample {
	canAdvance := sum.summedStart <= sum.start && sum.start < sum.summedEnd && sum.summedEnd <= sum.end
	if !canAdvance {
		sum.summedStart, sum.summedEnd, sum.floats, sum.buckets = sum.start, sum.start, exactSum{}, nil
	}
	for ; sum.summedStart < sum.start; sum.summedStart++ {
		if removed := sum.samples[sum.summedStart]; removed.histogram == nil {
			sum.floats.addValue(removed.float, -1)
		} else {
			sum.floats.addValue(removed.histogram.Sum, -1)
			_, _, _, _ = sum.buckets.Sub(removed.histogram) // It was added, so it has the same layout.
		}
	}
	for ; sum.summedEnd < sum.end; sum.summedEnd++ {
		added := sum.samples[sum.summedEnd]
		if added.histogram != nil {
			sum.floats.addValue(added.histogram.Sum, 1)
		}
		switch {
		case added.histogram == nil:
			sum.floats.addValue(added.float, 1)
		case sum.buckets == nil:
			sum.buckets = added.histogram.Copy()
		default:
			_, _, _, _ = sum.buckets.Add(added.histogram) // Only another layout is an error.
		}
	}
	if sum.buckets == nil {
		return sample{float: sum.floats.roundToFloat()}
	}
	sum.buckets.CounterResetHint, sum.buckets.Sum = histogram.GaugeType, sum.floats.roundToFloat()
	return sample{histogram: sum.buckets.Compact(0).Copy()}
}
