// Package collectorimport converts the spanmetrics, servicegraph and tail_sampling sections of an OpenTelemetry
// Collector configuration to a rule file. docs/migrating.md lists the conversions.
package collectorimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// Kinds of a Note.
const (
	NotConverted = "not converted"
	Differs      = "differs"
	BuiltIn      = "built in"
	// Warning says that a rule may see other spans than its source did.
	Warning = "warning"
)

// Note describes a part of the configuration that has no equivalent rule.
type Note struct {
	Line       int
	Kind, Text string
}

func (note Note) String() string {
	return fmt.Sprintf("line %d: %s: %s", note.Line, note.Kind, note.Text)
}

// Conversion is the result of Convert.
type Conversion struct {
	RuleFile  string // Begins with the notes, as comments.
	RuleCount int
	Notes     []Note // In line order.
}

type outputGroup struct {
	Name  string       `yaml:"name"`
	Team  string       `yaml:"team,omitempty"`
	Rules []outputRule `yaml:"rules"`
}

type outputRule struct {
	Record     string   `yaml:"record,omitempty"`
	Keep       string   `yaml:"keep,omitempty"`
	Sample     string   `yaml:"sample,omitempty"`
	Expression string   `yaml:"expr"`
	Ratio      *float64 `yaml:"ratio,omitempty"`
}

// Options configures Convert.
type Options struct {
	// Team, unless empty, owns the groups. It is also a prefix of the names of groups, keep rules and sample rules, which
	// must be unique over all teams.
	Team string
	// IgnoredIDs lists the components that are no reason for a Warning: processors and connectors that spans
	// still pass before they reach Spanfold, and receivers whose spans do not reach it.
	IgnoredIDs []string
}

type converter struct {
	yamlfile.Reader
	Options
	groups        []outputGroup // The last is that of the current component.
	input         upstream      // Of the current component.
	notes         []Note
	isNameUsed    map[string]bool
	componentID   string
	componentLine int
	hasWarning    map[Note]bool
	embeddedCount int
}

var invalidNamePattern = regexp.MustCompile(`[^a-zA-Z0-9_:]+`)

// Convert converts the configurations in content. It fails if they give no rule.
func Convert(fileName, content string, options Options) (Conversion, error) {
	c := &converter{Reader: yamlfile.Reader{FileName: fileName}, Options: options, isNameUsed: map[string]bool{}, hasWarning: map[Note]bool{}}
	configurations := c.findConfigurations(c.ReadDocuments(content))
	cause := "has no spanmetrics, servicegraph or tail_sampling component"
	if slices.ContainsFunc(configurations, hasRuleSource) {
		configurations = slices.DeleteFunc(configurations, func(node *yaml.Node) bool { return !hasRuleSource(node) })
		cause = "gives no rule"
	}
	var definedIDs []string
	for _, node := range configurations {
		definedIDs = append(definedIDs, c.convertComponents(node)...)
	}
	if err := c.Err(); err != nil {
		return Conversion{}, err
	}
	for _, id := range c.IgnoredIDs {
		if !slices.Contains(definedIDs, id) {
			return Conversion{}, fmt.Errorf("--ignore names %q, which is not a component of %s", id, fileName)
		}
	}
	slices.SortStableFunc(c.notes, func(a, b Note) int { return cmp.Compare(a.Line, b.Line) })
	if len(c.isNameUsed) == 0 {
		lines := []string{fileName + " " + cause}
		for _, note := range c.notes {
			lines = append(lines, note.String())
		}
		return Conversion{}, errors.New(strings.Join(lines, "\n"))
	}
	return c.formatConversion()
}

func extractComponentType(id string) string {
	componentType, _, _ := strings.Cut(id, "/")
	return componentType
}

func (c *converter) addTeamPrefix(name string) string {
	if c.Team == "" {
		return name
	}
	return c.Team + ":" + name
}

func (c *converter) addNotef(line int, kind, format string, arguments ...any) {
	c.notes = append(c.notes, Note{Line: line, Kind: kind, Text: fmt.Sprintf(format, arguments...)})
}

// addRule adds a rule to the current group, with a valid and unique form of name. If expression has no function, it is a
// sample rule with ratio, or for nil a keep rule.
func (c *converter) addRule(line int, name, expression string, ratio *float64) {
	query, err := traceql.Parse(expression)
	if err == nil && query.Function == traceql.FunctionNone {
		_, err = traceql.SplitTraceBounds(query.Filter)
	}
	if err != nil {
		c.addNotef(line, NotConverted, "the expression of %q would be invalid: %q", name, err)
		return
	}
	for _, conflict := range c.input.listConflicts(query, c.IgnoredIDs) {
		note := Note{Line: c.componentLine, Kind: Warning, Text: fmt.Sprintf("the rules of %q may differ from it, because %s; "+
			"if Spanfold will receive the same spans as that component, name the other in --ignore", c.componentID, conflict)}
		if !c.hasWarning[note] {
			c.notes, c.hasWarning[note] = append(c.notes, note), true
		}
	}
	originalName := name
	if name = invalidNamePattern.ReplaceAllString(name, "_"); name == "" || (name[0] >= '0' && name[0] <= '9') {
		name = "_" + name
	}
	uniqueName := name
	for suffix := 2; c.isNameUsed[uniqueName]; suffix++ {
		uniqueName = fmt.Sprint(name, "_", suffix)
	}
	c.isNameUsed[uniqueName] = true
	rule := outputRule{Record: uniqueName, Expression: expression}
	if ratio != nil {
		rule = outputRule{Sample: uniqueName, Expression: expression, Ratio: ratio}
	} else if query.Function == traceql.FunctionNone {
		rule = outputRule{Keep: uniqueName, Expression: expression}
	}
	if uniqueName != name || strings.ContainsFunc(originalName, func(character rune) bool { return character > unicode.MaxASCII }) {
		c.addNotef(line, Differs, "the name %q is in use or not ASCII, so this rule is %s", originalName, uniqueName)
	}
	group := &c.groups[len(c.groups)-1]
	group.Rules = append(group.Rules, rule)
}

func (c *converter) formatConversion() (Conversion, error) {
	var text strings.Builder
	text.WriteString("# Converted from an OpenTelemetry Collector configuration, to which these line numbers refer.\n")
	for _, note := range c.notes {
		fmt.Fprintln(&text, "#", note) // Notes quote the configuration's text, so they have no line break.
	}
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	groups := slices.DeleteFunc(c.groups, func(group outputGroup) bool { return len(group.Rules) == 0 })
	if err := errors.Join(encoder.Encode(map[string][]outputGroup{"groups": groups}), encoder.Close()); err != nil {
		return Conversion{}, err
	}
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "converted rules", Content: text.String()}}, 0)
	return Conversion{RuleFile: text.String(), RuleCount: len(ruleList), Notes: c.notes}, err
}
