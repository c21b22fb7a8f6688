package ruletest

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const (
	maxSpanCount              = 10_000_000 // Per file.
	traceIDBytes, spanIDBytes = 16, 8
)

var errTooManySpans = fmt.Errorf("it takes the test file past %d spans", maxSpanCount)

var integerPattern = regexp.MustCompile(`^[-+]?[0-9_]+$`)

// spanTemplate stands for count equal spans.
type spanTemplate struct {
	line    int
	count   int64
	end     time.Duration // Since the start of the first window.
	request *tracepb.TracesData
}

func (p *fileParser) parseSpan(node *yaml.Node) spanTemplate {
	values := p.ReadMapping(node, "a span", "name", "kind", "status", "status_message", "duration", "end", "count",
		"attributes", "resource", "instrumentation", "events", "links", "trace_id", "span_id", "parent_id")
	template := spanTemplate{line: node.Line, count: p.ReadPositiveInteger(values, "count", 1), end: p.readDuration(values, "end", 0)}
	if template.count > maxSpanCount-p.spanCount {
		p.ReportErrorf(node.Line, "count %d takes the file past %d spans", template.count, maxSpanCount)
	} else {
		p.spanCount += template.count
	}
	// Rules cannot read absolute times. The offset keeps the start time positive.
	endTime := uint64(2*maxDuration + template.end)
	span := &tracepb.Span{
		TraceId: p.readID(values, "trace_id", traceIDBytes), SpanId: p.readID(values, "span_id", spanIDBytes),
		Name: p.readText(values["name"], "name"), Kind: tracepb.Span_SpanKind(p.readKeyword(values, "kind", traceql.KindNames)),
		StartTimeUnixNano: endTime - uint64(p.readDuration(values, "duration", 0)), EndTimeUnixNano: endTime,
		Attributes: p.readAttributes(values["attributes"]),
		Status: &tracepb.Status{
			Code: tracepb.Status_StatusCode(p.readKeyword(values, "status", traceql.StatusNames)), Message: p.readText(values["status_message"], "status_message"),
		},
	}
	if values["parent_id"] != nil {
		span.ParentSpanId = p.readID(values, "parent_id", spanIDBytes)
	}
	for _, eventNode := range p.ReadOptionalList(values, "events") {
		event := p.ReadMapping(eventNode, "an event", "name", "time_since_start", "attributes")
		span.Events = append(span.Events, &tracepb.Span_Event{
			Name: p.readText(event["name"], "name"), Attributes: p.readAttributes(event["attributes"]),
			TimeUnixNano: span.StartTimeUnixNano + uint64(p.readDuration(event, "time_since_start", 0)),
		})
	}
	for _, linkNode := range p.ReadOptionalList(values, "links") {
		link := p.ReadMapping(linkNode, "a link", "trace_id", "span_id", "attributes")
		span.Links = append(span.Links, &tracepb.Span_Link{
			TraceId: p.readID(link, "trace_id", traceIDBytes), SpanId: p.readID(link, "span_id", spanIDBytes), Attributes: p.readAttributes(link["attributes"]),
		})
	}
	scope := p.ReadOptionalMapping(values["instrumentation"], "instrumentation", "name", "version", "attributes")
	template.request = &tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{{
		Resource: &resourcepb.Resource{Attributes: p.readAttributes(values["resource"])},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{span}, Scope: &commonpb.InstrumentationScope{
			Name: p.readText(scope["name"], "name"), Version: p.readText(scope["version"], "version"), Attributes: p.readAttributes(scope["attributes"]),
		}}},
	}}}
	return template
}

// readKeyword returns the index of values[key] in keywords, or 0 if the key is absent.
func (p *fileParser) readKeyword(values yamlfile.Mapping, key string, keywords []string) int {
	node := values[key]
	if node == nil {
		return 0
	}
	index := slices.Index(keywords, node.Value)
	if index < 0 {
		p.ReportErrorf(node.Line, "%s %q must be one of %s", key, node.Value, strings.Join(keywords, ", "))
	}
	return index
}

// readID pads a hexadecimal ID with leading zeros. The default is 1.
func (p *fileParser) readID(values yamlfile.Mapping, key string, byteCount int) []byte {
	text := "1"
	if values[key] != nil {
		text = values[key].Value
	}
	id, err := hex.DecodeString(strings.Repeat("0", max(2*byteCount-len(text), 0)) + text)
	if err != nil || len(id) != byteCount || strings.Trim(text, "0") == "" {
		p.ReportErrorf(values[key].Line, "%s %q must be a nonzero ID of at most %d hexadecimal digits", key, text, 2*byteCount)
	}
	return id
}

func (p *fileParser) readAttributes(node *yaml.Node) []*commonpb.KeyValue {
	values := p.ReadOptionalMapping(node, "a set of attributes")
	var attributes []*commonpb.KeyValue
	for _, key := range values.ListKeys() {
		attribute := &commonpb.KeyValue{Key: key}
		if values[key].Kind == yaml.SequenceNode {
			array := &commonpb.ArrayValue{}
			for _, element := range p.ReadOptionalList(values, key) {
				array.Values = append(array.Values, p.readScalarValue(key, element))
			}
			attribute.Value = &commonpb.AnyValue{Value: &commonpb.AnyValue_ArrayValue{ArrayValue: array}}
		} else {
			attribute.Value = p.readScalarValue(key, values[key])
		}
		attributes = append(attributes, attribute)
	}
	return attributes
}

func (p *fileParser) readScalarValue(key string, node *yaml.Node) *commonpb.AnyValue {
	switch tag := node.ShortTag(); {
	case node.Kind != yaml.ScalarNode || tag == "!!null":
		p.ReportErrorf(node.Line, "attribute %q must be a string, a number, a boolean or a list of those; write a dotted key as one key, such as service.name", key)
		return nil
	case tag == "!!int" || (tag == "!!float" && integerPattern.MatchString(node.Value)):
		// YAML would read the ID 010 as 8, and round an integer that is too large.
		digits := strings.ReplaceAll(node.Value, "_", "")
		integer, _ := strconv.ParseInt(digits, 10, 64)
		if strconv.FormatInt(integer, 10) != digits {
			p.ReportErrorf(node.Line, "attribute %q: %s must be a plain decimal int64; enclose a string in quotes", key, node.Value)
		}
		return &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: integer}}
	case tag == "!!float":
		value := &commonpb.AnyValue_DoubleValue{}
		p.Decode(node, &value.DoubleValue)
		return &commonpb.AnyValue{Value: value}
	case tag == "!!bool":
		value := &commonpb.AnyValue_BoolValue{}
		p.Decode(node, &value.BoolValue)
		return &commonpb.AnyValue{Value: value}
	default:
		return &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: node.Value}}
	}
}
