package reference

import (
	"math"
	"math/big"
	"slices"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	functionCount         = "count_over_time"
	functionRate          = "rate"
	functionSum           = "sum_over_time"
	functionMin           = "min_over_time"
	functionMax           = "max_over_time"
	functionAverage       = "avg_over_time"
	functionQuantile      = "quantile_over_time"
	functionHistogram     = "histogram_over_time"
	functionCountDistinct = "count_distinct_over_time"
)

// Aggregate returns Count and the value fields of the result for one window and group.
// samples must not be empty.
func (rule *Rule) Aggregate(samples []Sample, intervalSeconds int64) api.Result {
	result := api.Result{Count: uint64(len(samples))}
	sorted := make([]number, len(samples))
	for index, sample := range samples {
		sorted[index] = sample.number
	}
	slices.SortFunc(sorted, compareNumbers)

	switch rule.Function {
	case functionCount:
		result.Value = strconv.Itoa(len(samples))
	case functionRate:
		result.Value = makeFloat(float64(len(samples)) / float64(intervalSeconds)).String()
	case functionMin:
		result.Value = sorted[0].String()
	case functionMax:
		result.Value = sorted[len(sorted)-1].String()
	case functionSum:
		result.Value = formatSum(sorted)
	case functionAverage:
		result.Value = divideSum(sorted, int64(len(sorted))).String()
	case functionCountDistinct:
		texts := map[string]bool{}
		for _, sample := range samples {
			texts[sample.text] = true
		}
		result.Value = strconv.Itoa(len(texts))
	case functionQuantile:
		result.Quantiles = map[string]string{}
		for text, quantile := range rule.quantiles {
			result.Quantiles[text] = sorted[computeRank(quantile, len(sorted))-1].String()
		}
	case functionHistogram:
		if result.Sum = formatSum(sorted); len(rule.bounds) > 0 {
			result.Buckets = countBuckets(sorted, rule.bounds)
		} else {
			result.NativeBuckets, result.Buckets = rule.countNativeBuckets(sorted)
		}
	}
	return result
}

func formatSum(sorted []number) string {
	if slices.ContainsFunc(sorted, func(operand number) bool { return operand.isFloat }) {
		return divideSum(sorted, 1).String()
	}
	return computeExactSum(sorted).RatString()
}

func computeExactSum(finite []number) *big.Rat {
	sum := new(big.Rat)
	for _, operand := range finite {
		term, _ := operand.convertToBig().Rat(nil)
		sum.Add(sum, term)
	}
	return sum
}

// divideSum returns the exact sum of sorted divided by divisor, rounded once.
func divideSum(sorted []number, divisor int64) number {
	lowest, highest := sorted[0].convertToFloat(), sorted[len(sorted)-1].convertToFloat()
	if math.IsInf(lowest, 0) || math.IsInf(highest, 0) {
		return makeFloat(lowest + highest)
	}
	quotient, _ := new(big.Rat).Quo(computeExactSum(sorted), big.NewRat(divisor, 1)).Float64()
	return makeFloat(quotient)
}

// computeRank returns max(1, ceil(quantile * count)).
func computeRank(quantile *big.Rat, count int) int64 {
	product := new(big.Rat).Mul(quantile, big.NewRat(int64(count), 1))
	rank := new(big.Int).Quo(product.Num(), product.Denom()).Int64()
	if !product.IsInt() {
		rank++
	}
	return max(1, rank)
}

func countBuckets(operands, bounds []number) []uint64 {
	counts := make([]uint64, len(bounds)+1)
	for _, operand := range operands {
		index := 0
		for index < len(bounds) && compareNumbers(operand, bounds[index]) > 0 {
			index++
		}
		counts[index]++
	}
	return counts
}

func (rule *Rule) countNativeBuckets(sorted []number) (buckets []api.NativeBucket, counts []uint64) {
	divisor := 1.0
	if rule.IsDuration() {
		divisor = 1e9 // Native histograms of durations are in seconds.
	}
	var overflowCount uint64
	for _, operand := range sorted {
		float := operand.convertToFloat() / divisor
		if math.IsInf(float, 1) {
			overflowCount++
			continue
		}
		if bucket := findNativeBucket(float); len(buckets) == 0 || buckets[len(buckets)-1] != bucket {
			buckets, counts = append(buckets, bucket), append(counts, 0)
		}
		counts[len(counts)-1]++
	}
	return buckets, append(counts, overflowCount)
}

// nativeFractionBounds are Prometheus's float64 values of 2^(i/8 - 1), the bucket bounds of schema 3.
var nativeFractionBounds = []float64{
	0.5, 0.5452538663326288, 0.5946035575013605, 0.6484197773255048,
	0.7071067811865475, 0.7711054127039704, 0.8408964152537144, 0.9170040432046711,
}

// infiniteBucketIndex follows the bucket of the largest finite float64.
const infiniteBucketIndex = 8193

func findNativeBucket(float float64) api.NativeBucket {
	if float == 0 {
		return api.NativeBucket{}
	}
	bucket := api.NativeBucket{Sign: int(math.Copysign(1, float)), Index: infiniteBucketIndex}
	if !math.IsInf(float, 0) {
		fraction, exponent := math.Frexp(math.Abs(float))
		boundIndex, _ := slices.BinarySearch(nativeFractionBounds, fraction)
		bucket.Index = (exponent-1)*len(nativeFractionBounds) + boundIndex
	}
	return bucket
}
