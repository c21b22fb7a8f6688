package aggregate

import (
	"cmp"
	"fmt"
	"math/big"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Result is the final result of one rule version, window and group. Durations are in nanoseconds,
// except that the buckets of a native histogram are in seconds.
type Result struct {
	Count uint64         // Number of spans aggregated.
	Value traceql.Number // Set for every function except quantiles. That of a histogram is its sum.
	// LacksSum marks a histogram with a span that a release up to 0.4.0 has counted. Its Value is NaN.
	LacksSum bool
	// LargeSum is set for an integer sum outside the int64 range. Beyond the float64 range, Value is an infinity.
	LargeSum      *big.Int
	Quantiles     []traceql.Number // In the order of Query.Quantiles.
	Buckets       []uint64         // Buckets and NativeBuckets are as in api.Result.
	NativeBuckets []api.NativeBucket
	Exemplar      *Exemplar // Nil if no span of the result was stored for a kept trace.
}

// DecodeResult decodes a value of FinalizeRows. The result does not alias finalValue.
func DecodeResult(rule *rules.Rule, finalValue []byte) (Result, error) {
	var rowHeader header
	body, err := rowHeader.decodeKind(finalValue, kindsByFunction[rule.Query.Function].final)
	result := Result{Count: rowHeader.count}
	if err == nil {
		err = result.decodeBody(rule, rowHeader.kind, body)
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w: result of rule %q, version %s: %w", ErrCorrupt, rule.Name, rule.Version, err)
	}
	if rowHeader.hasExemplar {
		result.Exemplar = new(rowHeader.exemplar)
	}
	return result, nil
}

func (result *Result) decodeBody(rule *rules.Rule, kind valueKind, body []byte) (err error) {
	switch query := rule.Query; query.Function {
	case traceql.FunctionCount:
		result.Value = traceql.Number{Int: int64(result.Count)}
		return checkEmpty(body)
	case traceql.FunctionRate:
		result.Value = makeFloat(float64(result.Count) / float64(rule.IntervalSeconds))
		return checkEmpty(body)
	case traceql.FunctionSum, traceql.FunctionAverage:
		return result.decodeSumOrAverage(query.Function, body)
	case traceql.FunctionHistogram, traceql.FunctionNativeHistogram:
		return result.decodeHistogram(query, kind, body)
	case traceql.FunctionQuantile:
		decoder := codec.NewDecoder(body)
		result.Quantiles = make([]traceql.Number, len(query.Quantiles))
		for index := range result.Quantiles {
			result.Quantiles[index] = readNumber(&decoder)
		}
		return cmp.Or(decoder.Err(), checkEmpty(decoder.ReadRemaining()))
	default:
		result.Value, err = decodeNumber(body)
		return err
	}
}

func (result *Result) decodeSumOrAverage(function traceql.Function, body []byte) error {
	switch sum, err := decodeSum(body); {
	case err != nil:
		return err
	case function == traceql.FunctionAverage:
		result.Value = makeFloat(sum.roundQuotient(result.Count))
	case sum.flags != 0:
		result.Value = makeFloat(sum.roundQuotient(1))
	default:
		if small, isSmall := sum.convertToSmallInteger(); isSmall {
			result.Value = traceql.Number{Int: small}
		} else if integer, _ := sum.computeFraction(); integer.IsInt64() {
			result.Value = traceql.Number{Int: integer.Int64()}
		} else {
			result.Value, result.LargeSum = traceql.MakeInteger(integer), integer
		}
	}
	return nil
}

// FormatResult converts a row of FinalizeRows to its API form, without WindowStart, State and
// Settled. Labels is the rule's map and must not be modified.
func FormatResult(rule *rules.Rule, groupKey, finalValue []byte) (api.Result, error) {
	result, err := DecodeResult(rule, finalValue)
	if err != nil {
		return api.Result{}, err
	}
	labels, items := match.DecodeGroupKey(groupKey), rule.Query.GroupBy
	if len(labels) != len(items) {
		return api.Result{}, fmt.Errorf("%w: group key of rule %q has %d labels, expected %d", ErrCorrupt, rule.Name, len(labels), len(items))
	}
	formatted := api.Result{
		Rule:          rule.Name,
		RuleVersion:   rule.Version.String(),
		Labels:        rule.Labels,
		Group:         make(map[string]string, len(labels)),
		Count:         result.Count,
		Buckets:       result.Buckets,
		NativeBuckets: result.NativeBuckets,
	}
	for index, label := range labels {
		if label != "" {
			formatted.Group[items[index].Key] = label
		}
	}
	if result.Exemplar != nil {
		formatted.ExemplarTraceID = result.Exemplar.TraceID.String()
	}
	switch {
	case result.Quantiles != nil:
		formatted.Quantiles = make(map[string]string, len(result.Quantiles))
		for index, value := range result.Quantiles {
			formatted.Quantiles[rule.Query.Quantiles[index].Text] = formatNumber(value)
		}
	case result.Buckets == nil:
		formatted.Value = result.formatValue()
	case !result.LacksSum:
		formatted.Sum = result.formatValue()
	}
	return formatted, nil
}

func (result *Result) formatValue() string {
	if result.LargeSum != nil {
		return result.LargeSum.String()
	}
	return formatNumber(result.Value)
}

func formatNumber(number traceql.Number) string {
	var buffer [32]byte
	return string(number.AppendText(buffer[:0]))
}
