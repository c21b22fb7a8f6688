package ruletest

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// expectation is the complete expected output of one rule.
type expectation struct {
	line       int
	rule       *rules.Rule
	rows       []expectedRow // Of a recording rule.
	matchCount string        // Of a keep or sample rule.
}

type expectedRow struct {
	line   int
	key    string            // From formatRowKey.
	fields map[string]string // A subset of the result of formatFields.
}

func (p *fileParser) parseExpectation(rule *rules.Rule, expected yamlfile.Mapping) expectation {
	node := expected[rule.Name]
	parsed := expectation{line: node.Line, rule: rule}
	if rule.Keep {
		if count := p.ReadMapping(node, "the expectation of a "+rule.GetKind()+" rule", "matches")["matches"]; count != nil {
			parsed.matchCount = p.readNumber(count, false)
		} else {
			p.ReportErrorf(node.Line, "%s rule %q needs the number of matching spans, such as {matches: 1}", rule.GetKind(), rule.Name)
		}
		return parsed
	}
	if yamlfile.IsNull(node) {
		p.ReportErrorf(node.Line, "rule %q needs a list of rows; write [] for no results", rule.Name)
	}
	linesByKey := map[string]int{}
	for _, rowNode := range p.ReadOptionalList(expected, rule.Name) {
		row := p.parseRow(rule, rowNode)
		if line, isDuplicate := linesByKey[row.key]; isDuplicate {
			p.ReportErrorf(row.line, "duplicate row for %s, first defined at line %d", row.key, line)
		}
		parsed.rows, linesByKey[row.key] = append(parsed.rows, row), row.line
	}
	return parsed
}

func listValueKeys(function traceql.Function) []string {
	switch function {
	case traceql.FunctionQuantile:
		return []string{"quantiles", "count"}
	case traceql.FunctionHistogram:
		return []string{"buckets", "sum", "count"}
	case traceql.FunctionNativeHistogram:
		return []string{"buckets", "native_buckets", "sum", "count"}
	default:
		return []string{"value", "count"}
	}
}

func (p *fileParser) parseRow(rule *rules.Rule, node *yaml.Node) expectedRow {
	valueKeys := listValueKeys(rule.Query.Function)
	values := p.ReadMapping(node, "a row of "+rule.Name, append([]string{"window", "group"}, valueKeys...)...)
	windowStart, interval := p.readDuration(values, "window", 0), time.Duration(rule.IntervalSeconds)*time.Second
	if windowStart%interval != 0 {
		p.ReportErrorf(node.Line, "window %s must be the start of a window: a multiple of the rule's interval, %s", windowStart, interval)
	}
	row := expectedRow{line: node.Line, key: formatRowKey(windowStart, p.readGroup(rule, values["group"])), fields: map[string]string{}}
	if values["count"] != nil {
		row.fields["count"] = p.readNumber(values["count"], false)
	}
	for _, key := range []string{"value", "sum"} {
		if values[key] != nil {
			row.fields[key] = p.readNumber(values[key], true)
		}
	}
	quantiles := p.ReadOptionalMapping(values["quantiles"], "quantiles")
	for _, text := range quantiles.ListKeys() {
		if !slices.ContainsFunc(rule.Query.Quantiles, func(quantile traceql.Quantile) bool { return quantile.Text == text }) {
			p.ReportErrorf(quantiles[text].Line, "rule %q has no quantile %s; write it as in the rule", rule.Name, text)
		}
		row.fields[quantilePrefix+text] = p.readNumber(quantiles[text], true)
	}
	if values["buckets"] != nil {
		var counts []string
		for _, count := range p.ReadOptionalList(values, "buckets") {
			counts = append(counts, p.readNumber(count, false))
		}
		row.fields["buckets"] = fmt.Sprint(counts)
	}
	if values["native_buckets"] != nil {
		var buckets []api.NativeBucket
		p.Decode(values["native_buckets"], &buckets)
		row.fields["native_buckets"] = fmt.Sprintf("%+v", buckets)
	}
	if len(row.fields) == 0 {
		p.ReportErrorf(node.Line, "a row of %s needs one of the keys %s", rule.Name, strings.Join(valueKeys, ", "))
	}
	return row
}

func (p *fileParser) readGroup(rule *rules.Rule, node *yaml.Node) map[string]string {
	values, group := p.ReadOptionalMapping(node, "group"), map[string]string{}
	for _, text := range values.ListKeys() {
		if keys := rule.Query.ListGroupKeys(); !slices.Contains(keys, text) {
			p.ReportErrorf(values[text].Line, "rule %q does not group by %s; write the label or field as in by(), which has %v", rule.Name, text, keys)
		}
		if label := p.readText(values[text], "a label"); label != "" {
			group[text] = label
		}
	}
	return group
}

// readNumber returns the text that a result has for a number, a quotient such as 1/60, or a duration.
func (p *fileParser) readNumber(node *yaml.Node, allowsDuration bool) string {
	text := strings.ReplaceAll(node.Value, "_", "")
	if integer, isInteger := new(big.Int).SetString(text, 10); isInteger {
		return integer.String()
	}
	if duration, err := traceql.ParseDuration(text); err == nil && allowsDuration {
		return strconv.FormatInt(int64(duration), 10)
	}
	dividendText, divisorText, isQuotient := strings.Cut(text, "/")
	if !isQuotient {
		divisorText = "1"
	}
	dividend, dividendError := strconv.ParseFloat(strings.TrimSpace(dividendText), 64)
	divisor, divisorError := strconv.ParseFloat(strings.TrimSpace(divisorText), 64)
	if dividendError != nil || divisorError != nil {
		p.ReportErrorf(node.Line, "expected a number, found %q", node.Value)
	}
	return string(traceql.Number{IsFloat: true, Float: dividend / divisor}.AppendText(nil))
}
