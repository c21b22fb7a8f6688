// Package ruletest runs unit tests of rules offline, on the evaluator and the aggregation that the
// cluster uses. docs/managing-rules.md defines the file format.
package ruletest

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
	"github.com/spanfold/spanfold/internal/teams"
)

const maxDuration = 365 * 24 * time.Hour

// Outcome is the result of one test. The test passed if Failures is empty.
type Outcome struct {
	Name     string
	Failures []string // Each has the form "file:line: cause".
}

type testCase struct {
	name         string
	spans        []spanTemplate
	capture      capture
	expectations []expectation
}

type fileParser struct {
	yamlfile.Reader
	directory     string // Of the file, without links.
	windowSeconds int64
	ruleList      []*rules.Rule
	rulesByName   map[string]*rules.Rule
	spanCount     int64
}

// RunFile runs the tests of one file. An error means that the file or its rules are invalid.
func RunFile(ctx context.Context, path string) ([]Outcome, error) {
	content, err := yamlfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	parser := &fileParser{Reader: yamlfile.Reader{FileName: path}, rulesByName: map[string]*rules.Rule{}}
	testCases, err := parser.parseFile(content)
	if err != nil {
		return nil, err
	}
	compiled := compileRules(parser.ruleList, parser.windowSeconds)
	var outcomes []Outcome
	for _, test := range testCases {
		actual, err := compiled.evaluateSpans(ctx, test)
		if err != nil {
			return nil, fmt.Errorf("%s: test %q: %w", path, test.name, err)
		}
		outcome := Outcome{Name: test.name}
		for _, expected := range test.expectations {
			expected.compareWith(actual, func(line int, cause string) {
				outcome.Failures = append(outcome.Failures, fmt.Sprintf("%s:%d: %s: %s", path, line, expected.rule.Name, cause))
			})
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

func (p *fileParser) parseFile(content string) ([]testCase, error) {
	root := p.ReadSingleDocument(content)
	if root == nil {
		return nil, p.Err()
	}
	values := p.ReadMapping(root, "a test file", "rule_files", "teams_file", "window", "tests")
	if err := p.Err(); err != nil {
		return nil, err
	}
	if err := p.loadRules(root, values); err != nil {
		return nil, err
	}
	var testCases []testCase
	for _, node := range p.ReadOptionalList(values, "tests") {
		testCases = append(testCases, p.parseTest(node))
	}
	if len(testCases) == 0 {
		p.ReportErrorf(root.Line, "tests must list at least one test")
	}
	return testCases, p.Err()
}

func (p *fileParser) loadRules(root *yaml.Node, values yamlfile.Mapping) (err error) {
	window := p.readDuration(values, "window", time.Minute)
	if p.windowSeconds = int64(window / time.Second); window == 0 || window%time.Second != 0 {
		p.ReportErrorf(values["window"].Line, "window %s must be a positive whole number of seconds", window)
	}
	// filepath.Join removes ".." without following a link.
	if p.directory, err = filepath.EvalSymlinks(filepath.Dir(p.FileName)); err != nil {
		return err
	}
	var files []api.RuleFile
	for _, node := range p.ReadList(root, values, "rule_files") {
		found, err := rules.ReadFiles(p.resolvePath(node, "an element of rule_files"))
		if err != nil {
			p.ReportErrorf(node.Line, "%v", err)
		}
		files = append(files, found...)
	}
	var teamSet *teams.Set
	if node := values["teams_file"]; node != nil {
		if teamSet, err = teams.ReadFile(p.resolvePath(node, "teams_file")); err != nil {
			p.ReportErrorf(node.Line, "%v", err)
		}
	}
	if err := p.Err(); err != nil {
		return err
	}
	p.ruleList, err = rules.Parse(files, p.windowSeconds)
	p.ruleList = rules.BindTeams(p.ruleList, teamSet)
	for _, rule := range p.ruleList {
		p.rulesByName[rule.Name] = rule
	}
	return err
}

func (p *fileParser) parseTest(node *yaml.Node) testCase {
	values := p.ReadMapping(node, "a test", "name", "spans", "captures", "expected")
	if values == nil {
		return testCase{}
	}
	test := testCase{name: p.ReadString(node, values, "name"), capture: p.parseCapture(values)}
	if values["spans"] == nil && values["captures"] == nil {
		p.ReportErrorf(node.Line, `missing key "spans" or "captures"`)
	}
	for _, spanNode := range p.ReadOptionalList(values, "spans") {
		test.spans = append(test.spans, p.parseSpan(spanNode))
	}
	expected := p.ReadOptionalMapping(values["expected"], "expected")
	if len(expected) == 0 {
		p.ReportErrorf(node.Line, "test %q checks nothing: expected must name at least one rule", test.name)
	}
	for _, name := range expected.ListKeys() {
		if rule := p.rulesByName[name]; rule != nil {
			test.expectations = append(test.expectations, p.parseExpectation(rule, expected))
		} else {
			p.ReportErrorf(expected[name].Line, "rule %q is not in rule_files", name)
		}
	}
	return test
}

// readText returns a scalar as written, or "" if node is absent or null.
func (p *fileParser) readText(node *yaml.Node, description string) string {
	if yamlfile.IsNull(node) {
		return ""
	}
	if node.Kind != yaml.ScalarNode {
		p.ReportErrorf(node.Line, "%s must be a scalar, not a list or a mapping", description)
	}
	return node.Value
}

func (p *fileParser) readDuration(values yamlfile.Mapping, key string, defaultValue time.Duration) time.Duration {
	node := values[key]
	if node == nil {
		return defaultValue
	}
	duration, err := traceql.ParseDuration(node.Value)
	if err != nil || duration < 0 || duration > maxDuration {
		p.ReportErrorf(node.Line, "%s %q must be a duration from 0s to 365d with a unit, such as 250ms", key, node.Value)
		return defaultValue
	}
	return duration
}
