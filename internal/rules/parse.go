package rules

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	maxInterval = 24 * time.Hour
	// maxRuleCount also bounds the expansion of YAML aliases.
	maxRuleCount = 100_000
)

var (
	metricNamePattern         = regexp.MustCompile(`^[a-zA-Z_:][a-zA-Z0-9_:]*$`)
	keepNamePattern           = regexp.MustCompile(`^[a-zA-Z0-9_:.-]+$`)
	labelNamePattern          = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*$`)
	unquotedExpressionPattern = regexp.MustCompile(`^[\s-]*expr:\s*\{`)

	// reservedLabelNames are the labels that queries add to results.
	reservedLabelNames = []string{"partial", "rule_version"}
)

// Parse validates files as one rule set and returns the rules in file order.
// windowSeconds is the cluster's window, or 0 if it is unknown. The error joins
// a *FileError for every error found, ordered by file and line.
func Parse(files []api.RuleFile, windowSeconds int64) ([]*Rule, error) {
	parser := setParser{windowSeconds: windowSeconds, positionsByName: map[string]string{}}
	var allErrors []error
	for _, file := range files {
		parser.yamlReader = yamlReader{fileName: file.Name}
		parser.parseFile(file.Content)
		slices.SortStableFunc(parser.errors, func(a, b *FileError) int { return a.Line - b.Line })
		for _, fileError := range parser.errors {
			allErrors = append(allErrors, fileError)
		}
	}
	if len(allErrors) > 0 {
		return nil, errors.Join(allErrors...)
	}
	return parser.rules, nil
}

type setParser struct {
	yamlReader      // Of the current file.
	windowSeconds   int64
	rules           []*Rule
	ruleCount       int               // Includes invalid rules.
	positionsByName map[string]string // "file:line" of each rule.
}

func (p *setParser) parseFile(content string) {
	roots := p.readDocuments(content)
	if len(p.errors) > 0 {
		for index, line := range strings.Split(content, "\n") {
			if syntaxError := p.errors[0]; syntaxError.Line == index+1 { // Quoting reveals tabs and non-breaking spaces.
				syntaxError.Cause += fmt.Sprintf(", at or after %.80q", line)
			}
			// The YAML library reports this frequent mistake as a missing key, often on another line.
			if unquotedExpressionPattern.MatchString(line) {
				p.reportErrorf(index+1, "enclose expr in single quotes: YAML reads an unquoted { as a mapping")
			}
		}
	} else if len(roots) == 0 {
		// A truncated file must not be mistaken for a request to prune every rule.
		p.reportErrorf(1, "the file is empty; write `groups: []` for a file with no rules")
	}
	for _, root := range roots {
		if values := p.readMapping(root, "a rule file", "groups"); values != nil {
			for _, group := range p.readList(root, values, "groups") {
				p.parseGroup(group)
			}
		}
	}
}

func (p *setParser) parseGroup(node *yaml.Node) {
	values := p.readMapping(node, "a group", "name", "team", "interval", "rules")
	if values == nil || p.ruleCount > maxRuleCount {
		return
	}
	name := p.readString(node, values, "name")
	defaults := Rule{Group: name, Team: name, IntervalSeconds: p.windowSeconds}
	if values["team"] != nil {
		defaults.Team = p.readString(node, values, "team")
	}
	if values["interval"] != nil {
		defaults.IntervalSeconds = p.parseInterval(values["interval"])
	}
	ruleNodes := p.readList(node, values, "rules")
	if p.ruleCount += len(ruleNodes); p.ruleCount > maxRuleCount {
		p.reportErrorf(node.Line, "the rule set has more than %d rules", maxRuleCount)
		return
	}
	for _, ruleNode := range ruleNodes {
		p.parseRule(ruleNode, defaults)
	}
}

func (p *setParser) parseInterval(node *yaml.Node) int64 {
	interval, err := traceql.ParseDuration(node.Value)
	seconds := int64(interval / time.Second)
	switch {
	case err != nil:
		p.reportErrorf(node.Line, "interval %q must be a duration with a unit, such as 60s or 5m", node.Value)
	case interval <= 0 || interval > maxInterval || interval%time.Second != 0:
		p.reportErrorf(node.Line, "interval %s must be a whole number of seconds from 1s to %.0fh", node.Value, maxInterval.Hours())
	case p.windowSeconds > 0 && seconds%p.windowSeconds != 0:
		p.reportErrorf(node.Line, "interval %s must be a multiple of the cluster's window, %ds", node.Value, p.windowSeconds)
	}
	return seconds
}

// parseRule completes rule, which holds the group's settings, from node.
func (p *setParser) parseRule(node *yaml.Node, rule Rule) {
	values := p.readMapping(node, "a rule", "record", "keep", "expr", "labels", "max_groups", "max_bytes")
	if values == nil {
		return
	}
	rule.Keep = values["keep"] != nil
	hasOneName := rule.Keep != (values["record"] != nil)
	if hasOneName {
		p.parseName(node, values, &rule)
	} else {
		p.reportErrorf(node.Line, `a rule must have exactly one of the keys "record" and "keep"`)
	}
	if rule.Expression = strings.TrimSpace(p.readString(node, values, "expr")); rule.Expression != "" {
		if err := rule.parseQuery(); err != nil && (hasOneName || rule.Query == nil) {
			p.reportErrorf(findErrorLine(values["expr"], err), "rule %q: expr: %v", rule.Name, err)
		}
	}
	for _, key := range []string{"labels", "max_groups", "max_bytes"} {
		if rule.Keep && values[key] != nil {
			p.reportErrorf(values[key].Line, "rule %q: %s applies to recording rules only", rule.Name, key)
		}
	}
	rule.Labels = p.parseLabels(values["labels"])
	rule.MaxGroups = int(p.readPositiveInteger(values, "max_groups", DefaultMaxGroups))
	rule.MaxBytes = p.readPositiveInteger(values, "max_bytes", DefaultMaxBytes)
	rule.Version = rule.computeVersion()
	p.rules = append(p.rules, &rule)
}

func (p *setParser) parseName(node *yaml.Node, values mapping, rule *Rule) {
	key, pattern := "record", metricNamePattern
	if rule.Keep {
		key, pattern = "keep", keepNamePattern
	}
	if rule.Name = p.readString(node, values, key); rule.Name == "" {
		return
	}
	line := values[key].Line
	if !pattern.MatchString(rule.Name) {
		p.reportErrorf(line, "%s name %q must match %s", key, rule.Name, pattern)
	}
	if position, isDuplicate := p.positionsByName[rule.Name]; isDuplicate {
		p.reportErrorf(line, "duplicate rule name %q, first defined at %s", rule.Name, position)
		return
	}
	p.positionsByName[rule.Name] = fmt.Sprintf("%s:%d", p.fileName, line)
}

// findErrorLine returns the file line of an error in the expression held by
// node. Only a literal block scalar preserves the expression's line breaks.
func findErrorLine(node *yaml.Node, err error) int {
	if queryError, hasPosition := errors.AsType[*traceql.Error](err); hasPosition && node.Style == yaml.LiteralStyle {
		leadingLineCount := len(node.Value) - len(strings.TrimLeft(node.Value, "\n"))
		return node.Line + leadingLineCount + queryError.Line
	}
	return node.Line
}

func (p *setParser) parseLabels(node *yaml.Node) map[string]string {
	if isNull(node) {
		return nil
	}
	values := p.readMapping(node, "labels")
	if len(values) == 0 {
		return nil
	}
	labels := make(map[string]string, len(values))
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !labelNamePattern.MatchString(name) {
			p.reportErrorf(values[name].Line, "label name %q must match %s", name, labelNamePattern)
		} else if strings.HasPrefix(name, "__") || slices.Contains(reservedLabelNames, name) {
			p.reportErrorf(values[name].Line, "label name %q is reserved", name)
		}
		labels[name] = p.readString(node, values, name)
	}
	return labels
}

// parseQuery sets r.Query from r.Expression and checks that it fits the rule's type.
func (r *Rule) parseQuery() error {
	var err error
	switch r.Query, err = traceql.Parse(r.Expression); {
	case err != nil:
		return err
	case r.Keep && r.Query.Function != traceql.FunctionNone:
		return fmt.Errorf("a keep rule takes a filter only; remove `| %s(...)`", r.Query.Function)
	case !r.Keep && r.Query.Function == traceql.FunctionNone:
		return errors.New("a recording rule requires a function, such as `| count_over_time()`")
	default:
		return nil
	}
}
