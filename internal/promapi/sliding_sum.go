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

func (sum *slidingSum) clearTotal() {
	sum.summedStart, sum.summedEnd, sum.floats, sum.buckets = sum.start, sum.start, exactSum{}, nil
}

// computeTotal returns the sum of the selected samples, of which there must be some. Only if isMixed may they
// differ in type or bounds. Histograms then keep their common bounds, and different types have no sum.
func (sum *slidingSum) computeTotal(isMixed bool) (total sample, hasTotal bool) {
	canAdvance := sum.summedStart <= sum.start && sum.start < sum.summedEnd && sum.summedEnd <= sum.end
	if !canAdvance || isMixed {
		sum.clearTotal()
	}
	if isMixed {
		defer sum.clearTotal()
	}
	for ; sum.summedStart < sum.start; sum.summedStart++ {
		if removed := sum.samples[sum.summedStart]; removed.histogram == nil {
			sum.floats.addValue(removed.float, -1)
		} else {
			_, _, _, _ = sum.buckets.Sub(removed.histogram) // It was added, so it has the same layout.
		}
	}
	for ; sum.summedEnd < sum.end; sum.summedEnd++ {
		if !sum.addSample(sum.samples[sum.summedEnd]) {
			return sample{}, false
		}
	}
	if sum.buckets == nil {
		return sample{float: sum.floats.roundToFloat()}, true
	}
	sum.buckets.CounterResetHint = histogram.GaugeType
	return sample{histogram: sum.buckets.Compact(0).Copy()}, true
}

// addSample reports whether next has the type of the first selected sample.
func (sum *slidingSum) addSample(next sample) bool {
	switch isFloatSum := sum.samples[sum.start].histogram == nil; {
	case isFloatSum != (next.histogram == nil):
		return false
	case isFloatSum:
		sum.floats.addValue(next.float, 1)
	case sum.buckets == nil:
		sum.buckets = next.histogram.Copy()
	default:
		_, _, _, err := sum.buckets.Add(next.histogram)
		return err == nil
	}
	return true
}
