package collectorimport

import (
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// componentKinds are the top-level keys that hold components, without their final "s".
var componentKinds = []string{"connector", "processor", "receiver", "exporter", "extension"}

// convertComponents gives every component either a group of rules or a note.
func (c *converter) convertComponents(rootNode *yaml.Node) {
	root := c.readSettings(rootNode, "a Collector configuration",
		"connectors", "processors", "receivers", "exporters", "extensions", "service")
	flow := c.readTopology(root)
	if c.Err() != nil {
		return
	}
	var definedIDs []string
	for _, kind := range componentKinds {
		section := root[kind+"s"]
		components := c.ReadOptionalMapping(section, kind+"s")
		for _, id := range components.ListKeys() {
			definedIDs = append(definedIDs, id)
			c.convertComponent(flow, kind, id, yamlfile.FindKeyLine(section, id), components[id])
		}
	}
	for _, candidate := range flow.pipelines {
		definedIDs = slices.Concat(definedIDs, candidate.receivers, candidate.processors)
	}
	for _, id := range c.IgnoredIDs {
		if !slices.Contains(definedIDs, id) {
			c.ReportErrorf(rootNode.Line, "--ignore names %q, which is not a component of this configuration", id)
		}
	}
}

func (c *converter) convertComponent(flow topology, kind, id string, line int, settings *yaml.Node) {
	componentType := extractComponentType(id)
	isSpanMetrics := componentType == "spanmetrics" || componentType == "span_metrics"
	var convert func(*yaml.Node)
	switch {
	case kind == "connector" && isSpanMetrics:
		convert = c.convertSpanMetrics
	case kind == "processor" && componentType == "tail_sampling":
		convert = c.convertTailSampling
	case kind == "processor" && isSpanMetrics:
		c.hasRuleSource = true
		c.addNotef(line, NotConverted, "%q is the obsolete processor; only the connector is supported", id)
		return
	default:
		noteKind, explanation := explainComponent(kind, componentType)
		c.addNotef(line, noteKind, "%s %q: %s", kind, id, explanation)
		return
	}
	c.hasRuleSource = true
	c.input = flow.findUpstream(id)
	if !c.input.isUsed {
		c.addNotef(line, NotConverted, "%q is in no pipeline", id)
		return
	}
	c.groups = append(c.groups, outputGroup{Name: c.addTeamPrefix(id), Team: c.Team})
	convert(settings)
}

// explainComponent returns the note for a component that yields no rules.
func explainComponent(kind, componentType string) (noteKind, explanation string) {
	switch {
	case kind == "receiver" && componentType == "otlp":
		return BuiltIn, "collectors accept OTLP traces; its settings are not converted"
	case kind == "receiver":
		return NotConverted, "collectors accept only OTLP traces"
	case kind == "processor" && slices.Contains(neutralProcessors, componentType):
		return BuiltIn, "it changes no result"
	case kind == "processor":
		return NotConverted, "Spanfold counts, stores and forwards spans as it receives them, so keep it in a Collector"
	case kind == "connector":
		return NotConverted, "no rule produces its output"
	case kind == "exporter":
		return NotConverted, "see --forward-endpoint and --remote-write-url"
	default:
		return NotConverted, "rules have no equivalent"
	}
}
