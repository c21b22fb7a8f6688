package collectorimport

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// componentKinds are the top-level keys that hold components, without their final "s".
var componentKinds = []string{"connector", "processor", "receiver", "exporter", "extension"}

// convertComponents gives every component either a group of rules or a note. It returns the IDs that the configuration has.
func (c *converter) convertComponents(rootNode *yaml.Node) (definedIDs []string) {
	root := c.readSettings(rootNode, "a Collector configuration",
		"connectors", "processors", "receivers", "exporters", "extensions", "service")
	flow := c.readTopology(root)
	if c.Err() != nil {
		return nil
	}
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
	return definedIDs
}

// findConversion returns the function that converts the settings of a component, or nil.
func findConversion(kind, id string) func(*converter, *yaml.Node) {
	switch kind + " " + strings.ReplaceAll(extractComponentType(id), "_", "") {
	case "connector spanmetrics":
		return (*converter).convertSpanMetrics
	case "processor spanmetrics":
		return (*converter).convertSpanMetricsProcessor
	case "connector servicegraph", "processor servicegraph":
		return (*converter).convertServiceGraph
	case "processor tailsampling":
		return (*converter).convertTailSampling
	}
	return nil
}

func (c *converter) convertComponent(flow topology, kind, id string, line int, settings *yaml.Node) {
	convert := findConversion(kind, id)
	if convert == nil {
		noteKind, explanation := explainComponent(kind, extractComponentType(id))
		c.addNotef(line, noteKind, "%s %q: %s", kind, id, explanation)
		return
	}
	c.componentID, c.componentLine = id, line
	c.input = flow.findUpstream(id)
	if !c.input.isUsed {
		c.addNotef(line, NotConverted, "%q is in no pipeline", id)
		return
	}
	c.groups = append(c.groups, outputGroup{Name: c.addTeamPrefix(id), Team: c.Team})
	convert(c, settings)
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
