package collectorimport

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// spanMetricsFilter selects the spans that the connector counts.
const spanMetricsFilter = "{ resource.service.name != nil }"

// The connector's defaults.
const (
	defaultNamespace = "traces.span.metrics"
	defaultBounds    = "2ms, 4ms, 6ms, 8ms, 10ms, 50ms, 100ms, 200ms, 400ms, 800ms, 1s, 1.4s, 2s, 5s, 10s, 15s"
)

var (
	defaultDimensions = []struct{ name, field string }{
		{"service.name", "resource.service.name"}, {"span.name", "name"}, {"span.kind", "kind"}, {"status.code", "status"},
	}
	// spanMetricsTuningKeys configure the connector's memory and export, not what it counts.
	spanMetricsTuningKeys = []string{
		"dimensions_cache_size", "resource_metrics_cache_size", "metric_timestamp_cache_size", "metrics_flush_interval",
		"metrics_expiration", "series_expiration", "aggregation_temporality", "exemplars",
	}
)

func (c *converter) convertSpanMetrics(node *yaml.Node) {
	settings := c.readSettings(node, "spanmetrics",
		append([]string{"namespace", "dimensions", "calls_dimensions", "exclude_dimensions", "histogram", "events"}, spanMetricsTuningKeys...)...)
	c.addNotef(node.Line, Differs, "the labels span_name, span_kind and status_code are name, kind and status, with values such as server and error; "+
		"series are not split by other resource attributes; a sample covers one window, and durations are in seconds")
	c.addNotef(node.Line, Differs, "a span that was sampled upstream (tracestate ot=th:) counts once, "+
		"whereas the connector multiplies it by its adjusted count; send unsampled spans for exact totals")
	if c.readBoolean(c.ReadOptionalMapping(settings["events"], "events")["enabled"]) {
		c.addNotef(settings["events"].Line, NotConverted, "the events metric: rules count spans, not events")
	}
	prefix := defaultNamespace
	if !yamlfile.IsNull(settings["namespace"]) {
		prefix = c.readText(settings["namespace"])
	}
	if prefix != "" {
		prefix += "_"
	}
	var excluded, fields []string
	for _, name := range c.ReadOptionalList(settings, "exclude_dimensions") {
		excluded = append(excluded, c.readText(name))
	}
	for _, dimension := range defaultDimensions {
		if !slices.Contains(excluded, dimension.name) {
			fields = append(fields, dimension.field)
		}
	}
	fields = c.appendDimensions(fields, settings, "dimensions")
	c.addRule(node.Line, prefix+"calls", spanMetricsFilter+" | count_over_time()"+formatGroupBy(c.appendDimensions(fields, settings, "calls_dimensions")))

	histogram := c.readSettings(settings["histogram"], "histogram", "disable", "unit", "explicit", "exponential", "dimensions")
	if !c.readBoolean(histogram["disable"]) {
		expression := fmt.Sprintf("%s | histogram_over_time(%s)", spanMetricsFilter, c.formatHistogramArguments(histogram))
		groupBy := formatGroupBy(c.appendDimensions(fields, histogram, "dimensions"))
		if name := c.addRule(node.Line, prefix+"duration_seconds", expression+groupBy); name != "" {
			// This rule is queried as NAME_sum. Without it, importing again would delete a rule of an earlier import.
			c.addRule(node.Line, name+":sum", spanMetricsFilter+" | sum_over_time(duration)"+groupBy)
		}
	}
}

// appendDimensions returns a copy of fields with those of the dimension list settings[key].
func (c *converter) appendDimensions(fields []string, settings yamlfile.Mapping, key string) []string {
	fields = slices.Clone(fields)
	for _, node := range c.ReadOptionalList(settings, key) {
		dimension := c.readSettings(node, "a dimension", "name", "default", "glob")
		if dimension["glob"] != nil {
			c.addNotef(node.Line, NotConverted, "the dimension glob %q: list its attributes in by()", dimension["glob"].Value)
			continue
		}
		name := c.readRequiredText(node, dimension, "name")
		if !yamlfile.IsNull(dimension["default"]) {
			c.addNotef(node.Line, Differs, "a span without %q has no such label, instead of the default %q", name, dimension["default"].Value)
		}
		// Like the connector, this scope reads the span and then the resource.
		if field := (traceql.Field{Scope: traceql.ScopeSpanOrResource, Attribute: name}).String(); !slices.Contains(fields, field) {
			fields = append(fields, field)
		}
	}
	return fields
}

func formatGroupBy(fields []string) string {
	if len(fields) == 0 {
		return ""
	}
	return " by (" + strings.Join(fields, ", ") + ")"
}

func (c *converter) formatHistogramArguments(histogram yamlfile.Mapping) string {
	if exponential := histogram["exponential"]; exponential != nil {
		c.addNotef(exponential.Line, Differs, "the exponential histogram has the fixed scale 3 and no max_size")
		return "duration"
	}
	var bounds []time.Duration
	for _, node := range c.ReadOptionalList(c.readSettings(histogram["explicit"], "explicit", "buckets"), "buckets") {
		text := c.readText(node)
		if node.ShortTag() == "!!int" {
			text = fmt.Sprint(c.readInteger(node), "ns") // The Collector's unit for a plain number.
		}
		bound, err := time.ParseDuration(text)
		if err != nil {
			c.ReportErrorf(node.Line, "bucket %q must be a duration with a unit, such as 100ms", text)
		}
		bounds = append(bounds, bound)
	}
	if len(bounds) == 0 {
		return "duration, " + defaultBounds
	}
	slices.Sort(bounds)
	arguments := []string{"duration"}
	for _, bound := range slices.Compact(bounds) {
		arguments = append(arguments, strings.Replace(bound.String(), "µ", "u", 1))
	}
	return strings.Join(arguments, ", ")
}
