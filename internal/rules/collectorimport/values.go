package collectorimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// readSettings returns an optional mapping, and notes each key that is not one of knownKeys.
func (c *converter) readSettings(node *yaml.Node, description string, knownKeys ...string) yamlfile.Mapping {
	settings := c.ReadOptionalMapping(node, description)
	for _, key := range settings.ListKeys() {
		if !slices.Contains(knownKeys, key) {
			c.addNotef(yamlfile.FindKeyLine(node, key), NotConverted, "setting %q of %s", key, description)
		}
	}
	return settings
}

// defaultPattern matches $$, or a reference with a default, which is its group.
var defaultPattern = regexp.MustCompile(`\$\$|\$\{(?:env:)?\w+:-([^}]*)\}`)

// readText returns a string as the Collector reads it: $$ is a dollar sign. A reference such as ${env:NAME} is an
// error unless it has a default, because its value depends on the Collector's environment.
func (c *converter) readText(node *yaml.Node) (text string) {
	c.Decode(node, &text)
	if strings.Contains(defaultPattern.ReplaceAllString(text, ""), "${") {
		c.ReportErrorf(node.Line, "%q refers to the Collector's environment; replace the reference with its value", text)
	}
	return defaultPattern.ReplaceAllStringFunc(text, func(reference string) string {
		if reference == "$$" {
			return "$"
		}
		c.addNotef(node.Line, Differs, "%q has its default, whatever the Collector's environment is", reference)
		return defaultPattern.FindStringSubmatch(reference)[1]
	})
}

// resolveScalar returns a boolean or number with its references replaced.
func (c *converter) resolveScalar(node *yaml.Node) *yaml.Node {
	if node == nil || !strings.Contains(node.Value, "${") {
		return node
	}
	if text := c.readText(node); !strings.Contains(text, "${") {
		return &yaml.Node{Kind: yaml.ScalarNode, Value: text, Line: node.Line}
	}
	return nil
}

// readTexts returns the optional list settings[key].
func (c *converter) readTexts(settings yamlfile.Mapping, key string) (texts []string) {
	for _, node := range c.ReadOptionalList(settings, key) {
		texts = append(texts, c.readText(node))
	}
	return texts
}

// readBuckets returns the optional list settings[key] in ascending order, or else the connectors' default.
func (c *converter) readBuckets(settings yamlfile.Mapping, key string) (bounds []time.Duration) {
	for _, node := range c.ReadOptionalList(settings, key) {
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
		for _, milliseconds := range []time.Duration{2, 4, 6, 8, 10, 50, 100, 200, 400, 800, 1000, 1400, 2000, 5000, 10000, 15000} {
			bounds = append(bounds, milliseconds*time.Millisecond)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

func (c *converter) readRequiredText(parent *yaml.Node, settings yamlfile.Mapping, key string) string {
	if c.ReadString(parent, settings, key) == "" {
		return ""
	}
	return c.readText(settings[key])
}

func (c *converter) readBoolean(node *yaml.Node) (value bool) {
	c.Decode(c.resolveScalar(node), &value)
	return value
}

func (c *converter) readInteger(node *yaml.Node) (value int64) {
	if node = c.resolveScalar(node); node != nil && node.ShortTag() == "!!float" { // Decode would truncate it.
		c.ReportErrorf(node.Line, "expected an integer, found %s", node.Value)
		return 0
	}
	c.Decode(node, &value)
	return value
}
