package rules

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/regexpbudget"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const (
	maxInterval = 24 * time.Hour
	// maxRuleCount also bounds the expansion of YAML aliases.
	maxRuleCount = 100_000
	// maxNameBytes limits the names of rules, groups and teams, which stored rules and metadata records repeat.
	maxNameBytes = 1024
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
// a *yamlfile.Error for every error found, ordered by file and line, and then the name collisions.
func Parse(files []api.RuleFile, windowSeconds int64) ([]*Rule, error) {
	definitions, err := ParseDefinitions(files, windowSeconds)
	return definitions.Rules, err
}

// Definitions is the content of rule files.
type Definitions struct {
	Rules        []*Rule
	TeamsByGroup map[string]string // Includes the groups that have no rules.
}

// ParseDefinitions is Parse for a caller that also needs the groups.
func ParseDefinitions(files []api.RuleFile, windowSeconds int64) (Definitions, error) {
	parser := setParser{windowSeconds: windowSeconds, positionsByName: map[string]string{}, teamsByGroup: map[string]string{}, patternBudget: newPatternBudget()}
	var fileErrors []error
	for _, file := range files {
		parser.StartFile(file.Name)
		parser.parseFile(file.Content)
		fileErrors = append(fileErrors, parser.Err())
	}
	for collision := range findNameCollisions(parser.rules) {
		fileErrors = append(fileErrors, fmt.Errorf("%s: %s", parser.positionsByName[collision.rule.Name], collision))
	}
	if err := errors.Join(fileErrors...); err != nil {
		return Definitions{}, err
	}
	return Definitions{Rules: parser.rules, TeamsByGroup: parser.teamsByGroup}, nil
}

type setParser struct {
	yamlfile.Reader // Of the current file.
	windowSeconds   int64
	rules           []*Rule
	ruleCount       int               // Includes invalid rules.
	positionsByName map[string]string // "file:line" of each rule.
	teamsByGroup    map[string]string
	patternBudget   *regexpbudget.Budget
}

func (p *setParser) parseFile(content string) {
	roots := p.ReadDocuments(content)
	if p.Err() != nil {
		for index, line := range strings.Split(content, "\n") {
			// The YAML library reports this frequent mistake as a missing key, often on another line.
			if unquotedExpressionPattern.MatchString(line) {
				p.ReportErrorf(index+1, "enclose expr in single quotes: YAML reads an unquoted { as a mapping")
			}
		}
	} else if len(roots) == 0 {
		// A truncated file must not be mistaken for a request to prune every rule.
		p.ReportErrorf(1, "the file is empty; write `groups: []` for a file with no rules")
	}
	for _, root := range roots {
		if values := p.ReadMapping(root, "a rule file", "groups"); values != nil {
			for _, group := range p.ReadList(root, values, "groups") {
				p.parseGroup(group)
			}
		}
	}
}

func (p *setParser) parseGroup(node *yaml.Node) {
	values := p.ReadMapping(node, "a group", "name", "team", "interval", "rules")
	if values == nil || p.ruleCount > maxRuleCount {
		return
	}
	name := p.readName(node, values, "name")
	defaults := Rule{Group: name, Team: name, IntervalSeconds: p.windowSeconds}
	if values["team"] != nil {
		defaults.Team = p.readName(node, values, "team")
	}
	if team := p.teamsByGroup[name]; name != "" && team != "" && team != defaults.Team {
		p.ReportErrorf(node.Line, "group %q has team %q here and team %q in an earlier entry; a group has one team", name, defaults.Team, team)
	}
	p.teamsByGroup[name] = defaults.Team
	if values["interval"] != nil {
		defaults.IntervalSeconds = p.parseInterval(values["interval"])
	}
	ruleNodes := p.ReadList(node, values, "rules")
	if p.ruleCount += len(ruleNodes); p.ruleCount > maxRuleCount {
		p.ReportErrorf(node.Line, "the rule set has more than %d rules", maxRuleCount)
		return
	}
	for _, ruleNode := range ruleNodes {
		p.parseRule(ruleNode, defaults)
	}
}

// readName returns "" after reporting an error.
func (p *setParser) readName(node *yaml.Node, values yamlfile.Mapping, key string) string {
	name := p.ReadString(node, values, key)
	if len(name) > maxNameBytes {
		p.ReportErrorf(values[key].Line, "%s has %d bytes, above the limit of %d", key, len(name), maxNameBytes)
		return ""
	}
	return name
}

func (p *setParser) parseInterval(node *yaml.Node) int64 {
	interval, err := traceql.ParseDuration(node.Value)
	seconds := int64(interval / time.Second)
	switch {
	case err != nil:
		p.ReportErrorf(node.Line, "interval %q must be a duration with a unit, such as 60s or 5m", node.Value)
	case interval <= 0 || interval > maxInterval || interval%time.Second != 0:
		p.ReportErrorf(node.Line, "interval %s must be a whole number of seconds from 1s to %.0fh", node.Value, maxInterval.Hours())
	case p.windowSeconds > 0 && seconds%p.windowSeconds != 0:
		p.ReportErrorf(node.Line, "interval %s must be a multiple of the cluster's window, %ds", node.Value, p.windowSeconds)
	}
	return seconds
}

// parseRule completes rule, which holds the group's settings, from node.
func (p *setParser) parseRule(node *yaml.Node, rule Rule) {
	values := p.ReadMapping(node, "a rule", "record", "keep", "sample", "ratio", "expr", "labels", "max_groups", "max_bytes", "export", "join_windows",
		"max_spans_per_minute", "expires")
	if values == nil {
		return
	}
	rule.Keep, rule.SampleRatio = values["keep"] != nil || values["sample"] != nil, p.parseSampleRatio(node.Line, values)
	hasOneName := rule.Keep != (values["record"] != nil) && (values["keep"] == nil || values["sample"] == nil)
	if hasOneName {
		p.parseName(node, values, &rule)
	} else {
		p.ReportErrorf(node.Line, `a rule must have exactly one of the keys "record", "keep" and "sample"`)
	}
	// Only the rule that exceeds patternBudget reports it.
	if rule.Expression = strings.TrimSpace(p.ReadString(node, values, "expr")); rule.Expression != "" && !p.patternBudget.IsExceeded() {
		if err := rule.parseQuery(p.patternBudget); err != nil && (hasOneName || rule.Query == nil) {
			p.ReportErrorf(findErrorLine(values["expr"], err), "rule %q: expr: %v", rule.Name, err)
		}
	}
	for _, key := range []string{"labels", "max_groups", "max_bytes", "export", "join_windows"} {
		if rule.Keep && values[key] != nil {
			p.ReportErrorf(values[key].Line, "rule %q: %s applies to recording rules only", rule.Name, key)
		}
	}
	p.parseKeepLimits(values, &rule)
	rule.Labels = p.parseLabels(values["labels"])
	rule.MaxGroups = int(p.ReadPositiveInteger(values, "max_groups", DefaultMaxGroups))
	rule.MaxBytes = p.ReadPositiveInteger(values, "max_bytes", DefaultMaxBytes)
	rule.JoinWindows = p.parseJoinWindows(values, &rule)
	rule.SkipsExport = !p.ReadBoolean(values, "export", true)
	if err := rule.checkGroupLabels(); err != nil {
		p.ReportErrorf(values["expr"].Line, "rule %q: expr: %v", rule.Name, err)
	}
	rule.assignVersion()
	p.rules = append(p.rules, &rule)
}

func (p *setParser) parseName(node *yaml.Node, values yamlfile.Mapping, rule *Rule) {
	key, pattern := rule.GetKind(), metricNamePattern
	if rule.Keep {
		pattern = keepNamePattern
	}
	if rule.Name = p.readName(node, values, key); rule.Name == "" {
		return
	}
	line := values[key].Line
	if !pattern.MatchString(rule.Name) {
		p.ReportErrorf(line, "%s name %q must match %s", key, rule.Name, pattern)
	}
	for _, suffix := range []string{BucketSuffix, PartialSuffix} {
		if !rule.Keep && strings.HasSuffix(rule.Name, suffix) {
			p.ReportErrorf(line, "record name %q ends in %q, which is reserved for derived Prometheus series", rule.Name, suffix)
		}
	}
	if position, isDuplicate := p.positionsByName[rule.Name]; isDuplicate {
		p.ReportErrorf(line, "duplicate rule name %q, first defined at %s", rule.Name, position)
		return
	}
	p.positionsByName[rule.Name] = fmt.Sprintf("%s:%d", p.FileName, line)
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
	if yamlfile.IsNull(node) {
		return nil
	}
	values := p.ReadMapping(node, "labels")
	if len(values) == 0 {
		return nil
	}
	labels := make(map[string]string, len(values))
	for _, name := range values.ListKeys() {
		if !labelNamePattern.MatchString(name) {
			p.ReportErrorf(values[name].Line, "label name %q must match %s", name, labelNamePattern)
		} else if IsReservedLabelName(name) {
			p.ReportErrorf(values[name].Line, "label name %q is reserved", name)
		}
		labels[name] = p.ReadString(node, values, name)
	}
	return labels
}

// IsReservedLabelName reports whether queries add a label with that name to results, or may.
func IsReservedLabelName(name string) bool {
	return strings.HasPrefix(name, "__") || slices.Contains(reservedLabelNames, name)
}

// checkGroupLabels checks the labels that by() names with `as`. Query may be nil.
func (r *Rule) checkGroupLabels() error {
	if r.Query == nil {
		return nil
	}
	for _, item := range r.Query.GroupBy {
		_, isConstant := r.Labels[item.Key]
		switch name := item.Key; {
		case !item.HasLabel:
		case !labelNamePattern.MatchString(name):
			return fmt.Errorf("label name %q must match %s", name, labelNamePattern)
		case IsReservedLabelName(name) || name == "le" || name == "quantile" && r.Query.Function == traceql.FunctionQuantile:
			return fmt.Errorf("label name %q is reserved", name)
		case isConstant:
			return fmt.Errorf("label %q is both in by() and in labels", name)
		}
	}
	return nil
}

// parseQuery sets r.Query from r.Expression and checks that it fits the rule's type.
// patternBudget is nil for a stored rule.
func (r *Rule) parseQuery(patternBudget *regexpbudget.Budget) error {
	var err error
	if patternBudget == nil {
		semantics := traceql.StoredSemantics{IsLegacy: r.IsLegacy, MayTrimTraceIDs: r.TrimsTraceIDs}
		r.Query, err = traceql.ParseStored(r.Expression, semantics)
	} else {
		r.Query, err = traceql.ParseWithBudget(r.Expression, patternBudget)
	}
	switch {
	case err != nil:
		return err
	case r.Keep && r.Query.Function != traceql.FunctionNone:
		return fmt.Errorf("a %s rule takes a filter only; remove `| %s(...)`", r.GetKind(), r.Query.Function)
	case !r.Keep && r.Query.Function == traceql.FunctionNone:
		return errors.New("a recording rule requires a function, such as `| count_over_time()`")
	default:
		r.Query.IsDecimalOnly = !r.ConvertsUnit && r.Query.DependsOnDecimalOnly()
		r.Query.HasSeparateGroupFields = !r.JoinsGroupFields && r.Query.DependsOnSeparateGroupFields()
		r.Query.RoundsWideIntegers = !r.HasWideIntegers
		return r.checkKeepFields()
	}
}
