package collectorimport

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const (
	// hasServiceName selects the spans that the connectors count.
	hasServiceName   = "resource.service.name != nil"
	defaultNamespace = "traces.span.metrics"
)

var (
	// defaultDimensions are named by their attribute keys.
	defaultDimensions = []label{
		{"service.name", "resource.service.name"}, {"span.name", "name"},
		{"span.kind", `concat("SPAN_KIND_", upper(kind))`}, {"status.code", `concat("STATUS_CODE_", upper(status))`},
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
	c.addNotef(node.Line, Differs, "series are not split by other resource attributes, so they have no job, instance or collector_instance_id")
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
	var labels []label
	excluded := c.readTexts(settings, "exclude_dimensions")
	for _, dimension := range defaultDimensions {
		if !slices.Contains(excluded, dimension.name) {
			labels = c.appendLabel(labels, node.Line, dimension.name, dimension.expression)
		}
	}
	labels = c.appendDimensions(labels, settings, "dimensions")
	callLabels := c.appendDimensions(labels, settings, "calls_dimensions")
	c.addRule(node.Line, prefix+"calls", formatRecording(hasServiceName, "count_over_time()", callLabels), nil)

	histogram := c.readSettings(settings["histogram"], "histogram", "disable", "unit", "explicit", "exponential", "dimensions")
	if c.readBoolean(histogram["disable"]) {
		return
	}
	unit := cmp.Or(c.readText(histogram["unit"]), "ms")
	unitName, isUnit := map[string]string{"ms": "milliseconds", "s": "seconds"}[unit]
	if !isUnit {
		c.ReportErrorf(histogram["unit"].Line, "unit is %q, expected ms or s", unit)
	}
	var bounds []time.Duration
	if exponential := histogram["exponential"]; exponential != nil {
		c.addNotef(exponential.Line, Differs, exponentialNote)
	} else {
		bounds = c.readBuckets(c.readSettings(histogram["explicit"], "explicit", "buckets"), "buckets")
	}
	function := formatHistogram("duration", unit == "s", bounds)
	c.addRule(node.Line, prefix+"duration_"+unitName, formatRecording(hasServiceName, function, c.appendDimensions(labels, histogram, "dimensions")), nil)
}

const exponentialNote = "the exponential histogram has the fixed scale 3 and no maximum size"

// convertSpanMetricsProcessor converts the connector's predecessor, whose series are calls_total and latency.
func (c *converter) convertSpanMetricsProcessor(node *yaml.Node) {
	settings := c.readSettings(node, "spanmetrics",
		append([]string{"metrics_exporter", "dimensions", "latency_histogram_buckets"}, spanMetricsTuningKeys...)...)
	var labels []label
	for _, dimension := range defaultDimensions {
		if dimension.name == "span.name" {
			dimension.name = "operation"
		}
		labels = c.appendLabel(labels, node.Line, dimension.name, dimension.expression)
	}
	labels = c.appendDimensions(labels, settings, "dimensions")
	c.addRule(node.Line, "calls", formatRecording(hasServiceName, "count_over_time()", labels), nil)
	function := formatHistogram("duration", false, c.readBuckets(settings, "latency_histogram_buckets"))
	c.addRule(node.Line, "latency", formatRecording(hasServiceName, function, labels), nil)
}

// appendDimensions returns labels with those of the dimension list settings[key].
func (c *converter) appendDimensions(labels []label, settings yamlfile.Mapping, key string) []label {
	for _, node := range c.ReadOptionalList(settings, key) {
		dimension := c.readSettings(node, "a dimension", "name", "default", "glob")
		if dimension["glob"] != nil {
			c.addNotef(node.Line, NotConverted, "the dimension glob %q: list its attributes in by()", dimension["glob"].Value)
			continue
		}
		name := c.readRequiredText(node, dimension, "name")
		expression := formatField(traceql.ScopeSpanOrResource, name) // Like the connector, it reads the span and then the resource.
		if !yamlfile.IsNull(dimension["default"]) {
			expression = formatCall("coalesce", expression, strconv.Quote(c.readText(dimension["default"])))
		}
		labels = c.appendLabel(labels, node.Line, name, expression)
	}
	return labels
}
