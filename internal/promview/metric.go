// Package promview maps the results of recording rules to Prometheus series. docs/querying.md defines the mapping.
package promview

import (
	"math"
	"reflect"
	"strconv"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// BucketSuffix follows the rule's name in the name of NewBucketMetric's series.
const BucketSuffix = rules.BucketSuffix

// Value is the value of one sample: Histogram if it is not nil, and otherwise Float.
type Value struct {
	Float     float64
	Histogram *histogram.Histogram
}

// Metric maps each group of one rule version to one or more series of the same name.
// A result's samples are stamped at the end of its window.
type Metric struct {
	Name string
	Rule *rules.Rule
	// GroupLabelNames holds the label name of each item of the rule's by().
	GroupLabelNames []string
	// SeriesLabels holds, for each series of a group, the label that distinguishes it from the others:
	// quantile or le. The only series of a group has the zero Label.
	SeriesLabels []labels.Label

	isSpanCount    bool // The value is the number of spans, whatever the rule's function.
	isHistogramSum bool // The value is the sum of a histogram's values.
}

// NewMetric returns the metric that is named after the rule. A histogram with explicit
// bounds becomes a native histogram with custom buckets.
func NewMetric(rule *rules.Rule) *Metric {
	metric := &Metric{Name: rule.Name, Rule: rule, GroupLabelNames: listGroupLabelNames(rule), SeriesLabels: make([]labels.Label, max(1, len(rule.Query.Quantiles)))}
	for index, quantile := range rule.Query.Quantiles {
		metric.SeriesLabels[index] = labels.Label{Name: QuantileLabel, Value: quantile.Text}
	}
	return metric
}

// NewBucketMetric returns a rule of traceql.FunctionHistogram as a classic histogram, with one float
// series per bound. Unlike custom buckets, every remote write receiver accepts these.
func NewBucketMetric(rule *rules.Rule) *Metric {
	metric := &Metric{Name: rule.Name + BucketSuffix, Rule: rule, GroupLabelNames: listGroupLabelNames(rule)}
	bounds, _ := metric.convertBuckets(make([]uint64, len(rule.Query.Bounds)+1))
	for _, bound := range append(bounds, math.Inf(1)) {
		metric.SeriesLabels = append(metric.SeriesLabels, labels.Label{Name: BucketLabel, Value: strconv.FormatFloat(bound, 'f', -1, 64)})
	}
	return metric
}

// BuildLabelSets returns the label set of each series of a group, with the metric's name and
// extraLabels, in the order of SeriesLabels. Empty labels are omitted.
func (metric *Metric) BuildLabelSets(groupKey []byte, extraLabels ...labels.Label) []labels.Labels {
	builder := labels.NewBuilder(labels.FromMap(metric.Rule.Labels)).Set("__name__", metric.Name)
	for index, value := range match.DecodeGroupKey(groupKey) {
		builder.Set(metric.GroupLabelNames[index], FormatLabelValue(value))
	}
	for _, label := range extraLabels {
		builder.Set(label.Name, label.Value)
	}
	labelSets := make([]labels.Labels, len(metric.SeriesLabels))
	for index, label := range metric.SeriesLabels {
		labelSets[index] = builder.Set(label.Name, label.Value).Labels()
	}
	return labelSets
}

// AppendValues appends the value of each series of a result, in the order of SeriesLabels.
func (metric *Metric) AppendValues(values []Value, result *aggregate.Result) []Value {
	switch function := metric.Rule.Query.Function; {
	case metric.isSpanCount:
		values = append(values, Value{Float: float64(result.Count)})
	case metric.isHistogramSum:
		values = append(values, Value{Float: metric.convertNumber(result.Value)})
	case metric.SeriesLabels[0].Name == BucketLabel:
		_, counts := metric.convertBuckets(result.Buckets)
		var cumulativeCount uint64
		for _, count := range counts {
			cumulativeCount += count
			values = append(values, Value{Float: float64(cumulativeCount)})
		}
	case function == traceql.FunctionHistogram:
		values = append(values, Value{Histogram: metric.buildCustomHistogram(result)})
	case function == traceql.FunctionNativeHistogram:
		values = append(values, Value{Histogram: metric.buildExponentialHistogram(result)})
	case function == traceql.FunctionQuantile:
		for _, quantile := range result.Quantiles {
			values = append(values, Value{Float: metric.convertNumber(quantile)})
		}
	default:
		values = append(values, Value{Float: metric.convertNumber(result.Value)})
	}
	return values
}

// BuildExemplar converts the exemplar of the result whose window ends at the Unix time windowEnd.
// Its value is the span's aggregated value, or 1 if the rule only counts.
func (metric *Metric) BuildExemplar(source *aggregate.Exemplar, windowEnd int64) exemplar.Exemplar {
	converted := exemplar.Exemplar{Labels: labels.FromStrings(TraceIDLabel, source.TraceID.String()), Value: 1, Ts: windowEnd * 1000, HasTs: true}
	if query := metric.Rule.Query; !metric.isSpanCount && query.Field != nil && query.Function != traceql.FunctionCountDistinct {
		converted.Value = metric.convertNumber(source.Value)
	}
	return converted
}

// IsNativeHistogram reports whether the metric's values are histograms.
func (metric *Metric) IsNativeHistogram() bool {
	return metric.HasHistogramSum() && !metric.isHistogramSum
}

// HasHistogramSum reports whether the metric's values are or contain the sums of histograms, which are NaN for a result
// with aggregate.Result.LacksSum.
func (metric *Metric) HasHistogramSum() bool {
	function := metric.Rule.Query.Function
	isHistogramRule := function == traceql.FunctionHistogram || function == traceql.FunctionNativeHistogram
	return isHistogramRule && !metric.isSpanCount && metric.SeriesLabels[0].Name != BucketLabel
}

// IsInSeconds reports whether the metric's values are durations.
func (metric *Metric) IsInSeconds() bool {
	return !metric.isSpanCount && metric.Rule.Query.IsDuration() && metric.Rule.Query.Function != traceql.FunctionCountDistinct
}

// HasSameUnit reports whether both metrics count spans, or apply one function to values of one unit. Only the unit of
// a duration is known, so any other argument has the unit of no different expression.
func (metric *Metric) HasSameUnit(other *Metric) bool {
	if metric.CountsSpans() || other.CountsSpans() {
		return metric.CountsSpans() == other.CountsSpans()
	}
	left, right := metric.Rule.Query, other.Rule.Query
	return left.Function == right.Function && metric.IsInSeconds() == other.IsInSeconds() &&
		(metric.IsInSeconds() || reflect.DeepEqual(left.Field, right.Field))
}

// CountsSpans reports whether the metric has one series per group, whose value is the number of spans.
func (metric *Metric) CountsSpans() bool {
	return metric.isSpanCount || metric.Rule.Query.Function == traceql.FunctionCount
}

func (metric *Metric) convertNumber(number traceql.Number) float64 {
	if metric.IsInSeconds() {
		return number.ToFloat() / 1e9
	}
	return number.ToFloat()
}
