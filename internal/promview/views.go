package promview

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// View is one way to present a rule. Its metric's name is the rule's name, with Suffix in place of RuleSuffix.
type View struct {
	Suffix, RuleSuffix string
	// IsCounter says that the reader accumulates the metric's values over time.
	IsCounter bool
	// IsFallback says that the view's name is not reserved, and belongs to any other rule that yields it.
	IsFallback bool

	functions []traceql.Function // Nil means all.
	newMetric func(*rules.Rule) *Metric
}

// Views lists all views. If two yield the same metric name, the first applies.
var Views = []View{
	{newMetric: NewMetric},
	{Suffix: BucketSuffix, newMetric: NewBucketMetric, functions: []traceql.Function{traceql.FunctionHistogram}},
	{Suffix: "_total", IsCounter: true, newMetric: newAdditiveMetric, functions: []traceql.Function{
		traceql.FunctionCount, traceql.FunctionRate, traceql.FunctionSum, traceql.FunctionHistogram, traceql.FunctionNativeHistogram,
	}},
	{Suffix: "_bucket", IsCounter: true, newMetric: NewBucketMetric, functions: []traceql.Function{traceql.FunctionHistogram}},
	{Suffix: "_count", IsCounter: true, newMetric: newSpanCountMetric},
	{Suffix: "_sum", RuleSuffix: ":sum", IsCounter: true, newMetric: NewMetric, functions: []traceql.Function{traceql.FunctionSum}},
	{Suffix: "_sum", IsCounter: true, IsFallback: true, newMetric: newHistogramSumMetric, functions: []traceql.Function{
		traceql.FunctionHistogram, traceql.FunctionNativeHistogram,
	}},
}

// IsShadowed reports whether the name of a fallback view of the named rule belongs to another rule for which hasRule is true.
func (view View) IsShadowed(ruleName string, hasRule func(name string) bool) bool {
	return view.IsFallback && slices.ContainsFunc(Views, func(other View) bool {
		base, hasSuffix := strings.CutSuffix(ruleName+view.Suffix, other.Suffix)
		return hasSuffix && !other.IsFallback && hasRule(base+other.RuleSuffix)
	})
}

// BuildMetric returns the view of a rule version, or nil if its function has no such view.
func (view View) BuildMetric(rule *rules.Rule) *Metric {
	if view.functions != nil && !slices.Contains(view.functions, rule.Query.Function) {
		return nil
	}
	metric := view.newMetric(rule)
	metric.Name = strings.TrimSuffix(rule.Name, view.RuleSuffix) + view.Suffix
	return metric
}

func newSpanCountMetric(rule *rules.Rule) *Metric {
	metric := NewMetric(rule)
	metric.isSpanCount, metric.SeriesLabels = true, make([]labels.Label, 1)
	return metric
}

func newHistogramSumMetric(rule *rules.Rule) *Metric {
	metric := NewMetric(rule)
	metric.isHistogramSum = true
	return metric
}

func newAdditiveMetric(rule *rules.Rule) *Metric {
	if rule.Query.Function == traceql.FunctionRate {
		return newSpanCountMetric(rule)
	}
	return NewMetric(rule)
}
