package collectorimport

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

const errorCondition = "status = error"

var (
	// tailSamplingTuningKeys configure the processor's memory, not which traces it keeps.
	tailSamplingTuningKeys = []string{
		"num_traces", "expected_new_traces_per_sec", "decision_cache", "block_on_overflow", "num_shards",
		"sample_on_first_match", "drop_pending_traces_on_shutdown", "tail_storage",
	}
	// policyKeys lists the settings of each policy type that has a conversion.
	policyKeys = map[string][]string{
		"always_sample":     nil,
		"and":               {"and_sub_policy"},
		"status_code":       {"status_codes"},
		"latency":           {"threshold_ms", "upper_threshold_ms"},
		"string_attribute":  {"key", "values", "enabled_regex_matching", "cache_max_size", "invert_match"},
		"numeric_attribute": {"key", "min_value", "max_value", "invert_match"},
		"boolean_attribute": {"key", "value", "invert_match"},
	}
	// additionalMatches names the values that a TraceQL comparison accepts besides those of the policy's type.
	additionalMatches = map[string]string{
		"string_attribute":  "array elements, and numbers that equal a decimal string",
		"numeric_attribute": "array elements, floats and decimal strings",
		"boolean_attribute": "array elements",
	}
	unsupportedPolicyCauses = map[string]string{
		"probabilistic":  "the cluster has one sample, set by --sample-ratio",
		"rate_limiting":  "keep rules have no rate limit",
		"bytes_limiting": "keep rules have no rate limit",
		"composite":      "keep rules have no rate limit",
		"span_count":     "a rule sees one span, not the whole trace",
		"not":            "a rule cannot require that no span of a trace matches",
		"drop":           "no rule drops traces, so the other rules also keep the traces that it dropped",
		"ottl_condition": "write its conditions as a TraceQL filter",
	}
)

func (c *converter) convertTailSampling(node *yaml.Node) {
	settings := c.readSettings(node, "tail_sampling", append([]string{"policies", "decision_wait"}, tailSamplingTuningKeys...)...)
	if wait := settings["decision_wait"]; wait != nil && wait.Value != "30s" {
		c.addNotef(wait.Line, Differs, "decision_wait is %q, and the cluster holds spans for 30s", wait.Value)
	}
	c.addNotef(node.Line, Differs, "a span that was sampled upstream keeps its threshold (tracestate ot=th:) when it is "+
		"forwarded only if an error or a keep rule kept it; in the cluster's sample it has none")
	for _, policyNode := range c.ReadList(node, settings, "policies") {
		policy := c.ReadMapping(policyNode, "a policy")
		name, noteCount := c.readRequiredText(policyNode, policy, "name"), len(c.notes)
		switch condition, err := c.convertPolicy(policyNode, policy); {
		case err != nil:
			c.notes = c.notes[:noteCount] // The notes of its sub-policies describe no rule.
			c.addNotef(policyNode.Line, NotConverted, "policy %q: %v", name, err)
		case condition == "true":
			c.addNotef(policyNode.Line, NotConverted, "policy %q keeps every trace; for that, start the cluster with --sample-ratio 1", name)
		case condition == errorCondition:
			c.addNotef(policyNode.Line, BuiltIn, "policy %q: error traces are kept without a rule", name)
		default:
			c.addRule(policyNode.Line, c.addTeamPrefix(name), "{ "+condition+" }")
		}
	}
}

// convertPolicy returns a condition on one span, or the reason why there is none.
func (c *converter) convertPolicy(node *yaml.Node, policy yamlfile.Mapping) (string, error) {
	policyType := c.readRequiredText(node, policy, "type")
	keys, isSupported := policyKeys[policyType]
	if cause := unsupportedPolicyCauses[policyType]; cause != "" {
		return "", fmt.Errorf("type %s: %s", policyType, cause)
	} else if !isSupported {
		return "", fmt.Errorf("type %q has no equivalent", policyType)
	}
	noteCount := len(c.notes)
	c.readSettings(node, "a policy", slices.AppendSeq([]string{"name", "type"}, maps.Keys(policyKeys))...)
	settings := c.readSettings(policy[policyType], policyType, keys...)
	switch {
	case len(c.notes) > noteCount: // An unknown setting may change the meaning of the others.
		return "", fmt.Errorf("unknown %s", c.notes[noteCount].Text)
	case policyType == "always_sample":
		return "true", nil
	case len(settings) == 0:
		return "", fmt.Errorf("it has no settings under the key %s", policyType)
	case c.readBoolean(settings["invert_match"]):
		return "", errors.New("invert_match depends on all spans of a trace; the other rules also keep any traces that it excluded")
	case policyType == "and":
		return c.convertConjunction(node, settings)
	case policyType == "latency":
		return c.convertLatency(node, settings), nil
	case policyType == "status_code":
		return joinConditions(c.listStatusConditions(node, settings), " || ")
	}
	// The processor accepts a match in the span or in the resource, even if both have the attribute.
	key, alternatives := c.readRequiredText(node, settings, "key"), c.listAttributeComparisons(node, policyType, settings)
	c.addNotef(node.Line, Differs, "the condition on %q also matches %s, which the Collector ignores",
		key, additionalMatches[policyType])
	var conditions []string
	for _, scope := range []traceql.Scope{traceql.ScopeSpan, traceql.ScopeResource} {
		field := traceql.Field{Scope: scope, Attribute: key}.String()
		for _, comparisons := range alternatives {
			conditions = append(conditions, field+strings.Join(comparisons, " && "+field))
		}
	}
	return joinConditions(conditions, " || ")
}

func joinConditions(conditions []string, operator string) (string, error) {
	if len(conditions) == 0 {
		return "", errors.New("it has no values, bounds or sub-policies")
	}
	for index, condition := range conditions {
		if len(conditions) > 1 && (strings.Contains(condition, " && ") || strings.Contains(condition, " || ")) {
			conditions[index] = "(" + condition + ")"
		}
	}
	return strings.Join(conditions, operator), nil
}

func (c *converter) convertConjunction(node *yaml.Node, settings yamlfile.Mapping) (string, error) {
	var conditions []string
	for _, policyNode := range c.ReadList(node, settings, "and_sub_policy") {
		policy := c.ReadMapping(policyNode, "a policy")
		if c.readText(policy["type"]) == "and" { // This also ends the recursion of a cyclic YAML alias.
			return "", errors.New("an and policy cannot be nested")
		}
		condition, err := c.convertPolicy(policyNode, policy)
		if err != nil {
			return "", err
		}
		conditions = append(conditions, condition)
	}
	if len(conditions) > 1 {
		c.addNotef(node.Line, Differs, "one span must meet all sub-policies, whereas the Collector accepts a different span for each")
	}
	return joinConditions(conditions, " && ")
}

func (c *converter) convertLatency(node *yaml.Node, settings yamlfile.Mapping) string {
	c.addNotef(node.Line, Differs, "latency is the duration of any one span, not of the whole trace")
	lower, upper := c.readInteger(settings["threshold_ms"]), c.readInteger(settings["upper_threshold_ms"])
	if upper == 0 {
		return fmt.Sprintf("duration > %dms", lower)
	}
	// The Collector truncates the duration to milliseconds, and then requires lower < duration <= upper.
	return fmt.Sprintf("duration >= %dms && duration < %dms", lower+1, upper+1)
}

func (c *converter) listStatusConditions(node *yaml.Node, settings yamlfile.Mapping) (conditions []string) {
	for _, code := range c.ReadList(node, settings, "status_codes") {
		status := strings.ToLower(c.readText(code))
		if !slices.Contains(traceql.StatusNames, status) {
			c.ReportErrorf(code.Line, "status code %q must be OK, ERROR or UNSET", code.Value)
		}
		conditions = append(conditions, "status = "+status)
	}
	return conditions
}

// listAttributeComparisons returns alternatives, each a conjunction of comparisons without their left operand.
func (c *converter) listAttributeComparisons(node *yaml.Node, policyType string, settings yamlfile.Mapping) (alternatives [][]string) {
	switch policyType {
	case "boolean_attribute":
		return [][]string{{fmt.Sprint(" = ", c.readBoolean(settings["value"]))}}
	case "numeric_attribute":
		var comparisons []string
		for _, bound := range []struct{ key, operator string }{{"min_value", " >= "}, {"max_value", " <= "}} {
			if value := c.readInteger(settings[bound.key]); value != 0 {
				comparisons = append(comparisons, fmt.Sprint(bound.operator, value))
			} else if settings[bound.key] != nil {
				c.addNotef(settings[bound.key].Line, NotConverted, "%s 0, which the Collector reads as no bound", bound.key)
			}
		}
		if len(comparisons) > 0 {
			alternatives = append(alternatives, comparisons)
		}
	default:
		isRegexp := c.readBoolean(settings["enabled_regex_matching"])
		for _, valueNode := range c.ReadList(node, settings, "values") {
			if value := c.readText(valueNode); isRegexp {
				if _, err := regexp.Compile(value); err != nil {
					c.ReportErrorf(valueNode.Line, "%v", err)
				}
				// The processor searches for a match, and TraceQL anchors at both ends.
				alternatives = append(alternatives, []string{" =~ " + strconv.Quote("(?s:.*)(?:"+value+")(?s:.*)")})
			} else if value != "" {
				alternatives = append(alternatives, []string{" = " + strconv.Quote(value)})
			}
		}
	}
	return alternatives
}
