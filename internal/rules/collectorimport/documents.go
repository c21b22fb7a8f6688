package collectorimport

import (
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const (
	// maxEmbeddedCount bounds the strings that are parsed as YAML.
	maxEmbeddedCount = 100
	// lastAppliedKey is the annotation in which kubectl keeps a copy of a resource.
	lastAppliedKey = "kubectl.kubernetes.io/last-applied-configuration"
)

var (
	componentSections = []string{"connectors", "processors"}
	// embeddedPattern matches a string that may be a configuration with a convertible component, in YAML or JSON, or the
	// values of a chart with one. Other programs' configurations have processors too, and need not be valid YAML.
	embeddedPattern = regexp.MustCompile(
		`(?ms)(?:^|[{,])\s*"?(?:connectors|processors)"?:.*(?:span_?metrics|service_?graph|tail_?sampling)`)
)

// findConfigurations returns the Collector configurations within nodes, at any depth. So it needs no schema of
// ConfigMaps, Helm values or operator resources, which hold one as a mapping or as a string.
func (c *converter) findConfigurations(nodes []*yaml.Node) (found []*yaml.Node) {
	for index := 0; index < len(nodes); index++ {
		switch node := nodes[index]; {
		case isConfiguration(node):
			found = append(found, node)
		case node.Value == lastAppliedKey:
			index++
		case node.Kind == yaml.ScalarNode && embeddedPattern.MatchString(node.Value):
			found = append(found, c.findConfigurations(c.readEmbeddedDocuments(node))...)
		default:
			found = append(found, c.findConfigurations(node.Content)...)
		}
	}
	return found
}

// isConfiguration is false for a pipeline, whose processors are a list.
func isConfiguration(node *yaml.Node) bool {
	for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
		kind := node.Content[index+1].Kind
		if slices.Contains(componentSections, node.Content[index].Value) && (kind == yaml.MappingNode || kind == yaml.AliasNode) {
			return true
		}
	}
	return false
}

// hasRuleSource reports whether a configuration defines a component that has a conversion.
func hasRuleSource(node *yaml.Node) bool {
	var reader yamlfile.Reader // convertComponents reports the errors.
	root := reader.ReadMapping(node, "")
	return slices.ContainsFunc(componentSections, func(section string) bool {
		return slices.ContainsFunc(reader.ReadOptionalMapping(root[section], "").ListKeys(), func(id string) bool {
			return findConversion(strings.TrimSuffix(section, "s"), id) != nil
		})
	}) || reader.Err() != nil
}

// readEmbeddedDocuments parses a string. Only a literal block has the file's line breaks, so the nodes of any other
// string get its first line.
func (c *converter) readEmbeddedDocuments(scalar *yaml.Node) []*yaml.Node {
	if c.embeddedCount++; c.embeddedCount > maxEmbeddedCount {
		if c.embeddedCount == maxEmbeddedCount+1 {
			c.ReportErrorf(scalar.Line, "the file has more than %d embedded configurations", maxEmbeddedCount)
		}
		return nil
	}
	roots := c.ReadDocuments(strings.Repeat("\n", scalar.Line) + scalar.Value)
	if scalar.Style&yaml.LiteralStyle == 0 {
		setLines(roots, scalar.Line)
	}
	return roots
}

func setLines(nodes []*yaml.Node, line int) {
	for _, node := range nodes {
		node.Line = line
		setLines(node.Content, line)
	}
}
