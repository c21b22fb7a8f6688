package aggregate

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func convertToBig(number traceql.Number) *big.Float {
	if number.Wide != nil {
		return new(big.Float).SetInt(number.Wide)
	}
	if number.IsFloat {
		return big.NewFloat(number.Float)
	}
	return new(big.Float).SetInt64(number.Int)
}

func compareWithBig(left, right traceql.Number) int {
	return convertToBig(left).Cmp(convertToBig(right))
}

// computeExpectedResult evaluates a rule over the inputs of one group naively, with math/big.
func computeExpectedResult(rule *rules.Rule, label string, inputs []match.Match) api.Result {
	expected := api.Result{
		Rule: rule.Name, RuleVersion: rule.Version.String(), Labels: rule.Labels,
		Group: map[string]string{}, Count: uint64(len(inputs)),
	}
	if label != "" {
		expected.Group["span.label"] = label
	}
	sorted, texts := make([]traceql.Number, len(inputs)), map[string]bool{}
	for index, input := range inputs {
		sorted[index], texts[string(input.Text)] = input.Number, true
	}
	slices.SortFunc(sorted, func(left, right traceql.Number) int { // A float64 precedes the equal integer.
		return cmp.Or(compareWithBig(left, right), cmp.Compare(convertToBig(left).Prec(), convertToBig(right).Prec()))
	})
	switch query := rule.Query; query.Function {
	case traceql.FunctionRate:
		expected.Value = formatNumber(makeFloat(float64(len(inputs)) / 60))
	case traceql.FunctionSum, traceql.FunctionAverage:
		expected.Value = computeExpectedSum(sorted, query.Function == traceql.FunctionAverage)
	case traceql.FunctionMin:
		expected.Value = formatNumber(sorted[0])
	case traceql.FunctionMax:
		expected.Value = formatNumber(sorted[len(sorted)-1])
	case traceql.FunctionCountDistinct:
		expected.Value = strconv.Itoa(len(texts))
	case traceql.FunctionQuantile:
		expected.Quantiles = map[string]string{}
		for _, quantile := range query.Quantiles {
			expected.Quantiles[quantile.Text] = formatNumber(sorted[sort.Search(len(sorted), func(index int) bool {
				return big.NewRat(int64(index+1), int64(len(sorted))).Cmp(quantile.Value) >= 0
			})])
		}
	case traceql.FunctionHistogram:
		expected.Sum = computeExpectedSum(sorted, false)
		expected.Buckets = make([]uint64, len(query.Bounds)+1)
		for _, number := range sorted {
			expected.Buckets[sort.Search(len(query.Bounds), func(index int) bool { return compareWithBig(number, query.Bounds[index]) <= 0 })]++
		}
	case traceql.FunctionNativeHistogram:
		expected.Sum = computeExpectedSum(sorted, false)
		expected.Buckets, expected.NativeBuckets = computeExpectedNativeBuckets(sorted, query.IsDuration())
	default:
		expected.Value = strconv.Itoa(len(inputs))
	}
	return expected
}

func computeExpectedSum(numbers []traceql.Number, isAverage bool) string {
	sum, infiniteSum, hasFloat := new(big.Float).SetPrec(4096), 0.0, false
	for _, number := range numbers {
		hasFloat = hasFloat || number.IsFloat && number.Wide == nil
		if math.IsInf(number.Float, 0) {
			infiniteSum += number.Float
		} else {
			sum.Add(sum, convertToBig(number))
		}
	}
	exact, _ := sum.Rat(nil)
	switch {
	case infiniteSum != 0:
		return formatNumber(makeFloat(infiniteSum))
	case isAverage:
		exact.Quo(exact, big.NewRat(int64(len(numbers)), 1))
	case !hasFloat:
		return exact.Num().String()
	}
	rounded, _ := exact.Float64()
	return formatNumber(makeFloat(rounded))
}

func computeExpectedNativeBuckets(sorted []traceql.Number, isDuration bool) (counts []uint64, buckets []api.NativeBucket) {
	overflowCount := uint64(0)
	for _, number := range sorted {
		value := number.ToFloat()
		if isDuration {
			value /= 1e9
		}
		bucket := api.NativeBucket{Sign: big.NewFloat(value).Sign()}
		switch fraction, exponent := math.Frexp(math.Abs(value)); {
		case math.IsInf(value, 1):
			overflowCount++
			continue
		case math.IsInf(value, -1):
			bucket.Index = 8193
		case value != 0:
			bucket.Index = sort.SearchFloat64s(nativeBounds[:], fraction) + (exponent-1)*8
		}
		if len(buckets) == 0 || buckets[len(buckets)-1] != bucket {
			counts, buckets = append(counts, 0), append(buckets, bucket)
		}
		counts[len(counts)-1]++
	}
	return append(counts, overflowCount), buckets
}
