package searchtest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// MetricsQuery is a metrics query with its naive evaluation.
type MetricsQuery struct {
	Text               string
	spans              Query
	function, argument string
	groupFields        []string
	selection          Query // Of compare.
}

// GenerateMetricsQuery returns a query with any function.
func GenerateMetricsQuery(random *rand.Rand) MetricsQuery {
	query := MetricsQuery{spans: GenerateQuery(random, drawElement(random, 0, 0, 1, 2))}
	if random.IntN(2) == 0 {
		query.spans = newFilter(drawElement(random, ownConditions...))
	}
	query.function = drawElement(random, "rate", "count", "sum", "min", "max", "avg", "quantile", "histogram", "count_distinct", "compare")
	call := query.function + "_over_time()"
	switch query.function {
	case "rate":
		call = "rate()"
	case "count":
	case "compare":
		query.selection = generateFilter(random)
		query.Text = fmt.Sprintf("%s | compare(%s, 100)", query.spans.Text, query.selection.Text)
		return query
	default:
		query.argument = drawElement(random, numberFields...)
		call = fmt.Sprintf("%s_over_time(%s%s)", query.function, query.argument, map[string]string{"quantile": ", 0, 0.5, 0.9"}[query.function])
	}
	for _, index := range random.Perm(len(groupByFields))[:random.IntN(4)] {
		if groupByFields[index] != "event.type" || !strings.Contains(query.spans.Text, "event.") {
			query.groupFields = append(query.groupFields, groupByFields[index])
		}
	}
	if query.Text = query.spans.Text + " | " + call; len(query.groupFields) > 0 {
		query.Text += " by (" + strings.Join(query.groupFields, ", ") + ")"
	}
	return query
}

// Results holds the values other than 0 by the result of FormatKey.
type Results map[string]float64

// FormatKey takes labels of the form KEY=TEXT, and the end of a step.
func FormatKey(labels []string, endMillis int64) string {
	labels = slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return strings.HasPrefix(label, "__name__=") })
	return fmt.Sprint(slices.Sorted(slices.Values(labels)), endMillis)
}

// FindDifference returns "" if the results differ only by the rounding of sums.
func (actual Results) FindDifference(expected Results) string {
	for _, key := range slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))))) {
		if !(math.Abs(actual[key]-expected[key]) <= 1e-12*math.Abs(expected[key])) {
			return fmt.Sprintf("%s is %v, expected %v", key, actual[key], expected[key])
		}
	}
	return ""
}

// Evaluate returns the results for the spans that end in [startMillis, endMillis), which are multiples of stepMillis.
func (query MetricsQuery) Evaluate(traces []*Trace, startMillis, endMillis, stepMillis int64) Results {
	type cell struct {
		labels    string
		endMillis int64
	}
	valuesByCell, listLabels, readArgument := map[cell][]float64{}, query.compileLabels(), compileLabel(cmp.Or(query.argument, "1"))
	for _, trace := range traces {
		for _, index := range uniteSets(query.spans.Evaluate(trace)...) {
			millis := int64(trace.Spans[index].EndTimestamp() / 1e6)
			value, err := strconv.ParseFloat(readArgument(trace.Spans[index]), 64)
			if err != nil || millis < startMillis || millis >= endMillis {
				continue
			}
			for _, labels := range listLabels(trace, index) {
				key := cell{labels, millis - millis%stepMillis + stepMillis}
				valuesByCell[key] = append(valuesByCell[key], value)
			}
		}
	}
	results := Results{}
	for key, values := range valuesByCell {
		for label, value := range query.aggregateValues(values, float64(stepMillis)/1e3) {
			results[FormatKey(strings.Fields(key.labels+" "+label), key.endMillis)] = value
		}
	}
	return results
}

// compileLabels returns the groups of a span, each with its labels separated by spaces.
func (query MetricsQuery) compileLabels() func(trace *Trace, index int) []string {
	var readers []func(reference.Span) string
	fields := query.groupFields
	if query.function == "compare" {
		fields = []string{"name", "kind", "status", "span.tier", "span.size", "resource.service.name", "resource.service.namespace", "event.type"}
	}
	for _, field := range fields {
		readers = append(readers, compileLabel(field))
	}
	return func(trace *Trace, index int) (groups []string) {
		side := "baseline"
		if query.function == "compare" && len(query.selection.applyToSets(trace, []int{index})) > 0 {
			side = "selection"
		}
		for position, field := range fields {
			switch text := readers[position](trace.Spans[index]); {
			case query.function != "compare":
				groups = append(groups, field+"="+cmp.Or(text, "nil"))
			case text != "":
				groups = append(groups, fmt.Sprintf("__meta_type=%s %s=%s", side, field, text), fmt.Sprintf("__meta_type=%s_total %s=nil", side, field))
			}
		}
		if query.function == "compare" {
			return groups
		}
		return []string{strings.Join(groups, " ")}
	}
}

// aggregateValues returns the results of one group by their additional label.
func (query MetricsQuery) aggregateValues(values []float64, stepSeconds float64) map[string]float64 {
	slices.Sort(values)
	count, sum, unit := float64(len(values)), 0.0, map[bool]float64{true: 1e9, false: 1}[query.argument == "duration"]
	results := map[string]float64{}
	for _, value := range values {
		sum += value
		results[fmt.Sprint("__bucket=", math.Exp2(math.Ceil(math.Log2(value)))/unit)]++
	}
	switch query.function {
	case "histogram":
		return results
	case "quantile":
		return map[string]float64{"p=0": values[0] / unit, "p=0.5": values[(len(values)+1)/2-1] / unit, "p=0.9": values[(9*len(values)+9)/10-1] / unit}
	}
	return map[string]float64{"": map[string]float64{
		"rate": count / stepSeconds, "count": count, "compare": count, "sum": sum / unit, "avg": sum / count / unit,
		"min": values[0] / unit, "max": values[len(values)-1] / unit, "count_distinct": float64(len(slices.Compact(slices.Clone(values)))),
	}[query.function]}
}
