package collectorimport

import (
	"cmp"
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

var (
	// policyKeys lists the settings of each policy type that has a conversion.
	policyKeys = map[string][]string{
		"always_sample":     nil,
		"and":               {"and_sub_policy"},
		"drop":              {"drop_sub_policy"},
		"probabilistic":     {"sampling_percentage", "hash_salt"},
		"span_count":        {"min_spans", "max_spans"},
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
		"rate_limiting":  "keep rules have no rate limit",
		"bytes_limiting": "keep rules have no rate limit",
		"composite":      "keep rules have no rate limit",
		"not":            "a rule cannot require that no span of a trace matches",
		"ottl_condition": "write its conditions as a TraceQL filter",
	}
)

var errNoValues = errors.New("it has no values, bounds or sub-policies")

// selection is the traces that a policy of tail_sampling matches: those that meet all conditions.
type selection struct {
	spanConditions, traceBounds []string
	// ratio, unless nil, is the share of them that it samples.
	ratio  *float64
	isDrop bool
}

func (s selection) formatCondition() string {
	return joinConditions(slices.Concat(s.spanConditions, s.traceBounds), " && ")
}

func (s selection) selectsAllTraces() bool {
	return len(s.spanConditions)+len(s.traceBounds) == 0 && !s.isDrop
}

// convertPolicy returns the selection of a policy, or the reason why no rule has it.
func (c *converter) convertPolicy(node *yaml.Node, policy yamlfile.Mapping) (selection, error) {
	policyType := c.readRequiredText(node, policy, "type")
	keys, isSupported := policyKeys[policyType]
	if cause := unsupportedPolicyCauses[policyType]; cause != "" {
		return selection{}, fmt.Errorf("type %s: %s", policyType, cause)
	} else if !isSupported {
		return selection{}, fmt.Errorf("type %q has no equivalent", policyType)
	}
	noteCount := len(c.notes)
	c.readSettings(node, "a policy", slices.AppendSeq([]string{"name", "type"}, maps.Keys(policyKeys))...)
	settings := c.readSettings(policy[policyType], policyType, keys...)
	switch {
	case len(c.notes) > noteCount: // An unknown setting may change the meaning of the others.
		return selection{}, fmt.Errorf("unknown %s", c.notes[noteCount].Text)
	case policyType == "always_sample":
		return selection{}, nil
	case len(settings) == 0:
		return selection{}, fmt.Errorf("it has no settings under the key %s", policyType)
	case c.readBoolean(settings["invert_match"]):
		return selection{}, errors.New("invert_match depends on all spans of a trace; the other rules also keep any traces that it excluded, unless a drop policy replaces it")
	case policyType == "and" || policyType == "drop":
		return c.convertConjunction(node, policyType, settings)
	case policyType == "probabilistic":
		return c.convertProbability(node, settings), nil
	case policyType == "latency": // The Collector truncates the duration to milliseconds, and requires more than the threshold.
		lower := c.readInteger(settings["threshold_ms"])
		return c.convertBound(settings["upper_threshold_ms"], lower > 0, fmt.Sprintf("trace:duration >= %dms", lower+1))
	case policyType == "span_count":
		lower := c.readInteger(settings["min_spans"])
		return c.convertBound(settings["max_spans"], lower > 1, fmt.Sprint("trace:spanCount >= ", lower))
	case policyType == "status_code":
		return selectAny(c.listStatusConditions(node, settings))
	}
	// The processor accepts a match in the span or in the resource, even if both have the attribute.
	key, alternatives := c.readRequiredText(node, settings, "key"), c.listAttributeComparisons(node, policyType, settings)
	c.addNotef(node.Line, Differs, "the condition on %q also matches %s, which the Collector ignores",
		key, additionalMatches[policyType])
	var conditions []string
	for _, scope := range []traceql.Scope{traceql.ScopeSpan, traceql.ScopeResource} {
		field := formatField(scope, key)
		for _, comparisons := range alternatives {
			conditions = append(conditions, field+strings.Join(comparisons, " && "+field))
		}
	}
	return selectAny(conditions)
}

func selectAny(conditions []string) (selection, error) {
	if len(conditions) == 0 {
		return selection{}, errNoValues
	}
	return selection{spanConditions: []string{joinConditions(conditions, " || ")}}, nil
}

func (c *converter) convertConjunction(node *yaml.Node, policyType string, settings yamlfile.Mapping) (selection, error) {
	all, policyNodes := selection{isDrop: policyType == "drop"}, c.ReadList(node, settings, policyType+"_sub_policy")
	for _, policyNode := range policyNodes {
		policy := c.ReadMapping(policyNode, "a policy")
		if nested := c.readText(policy["type"]); nested == "and" || nested == "drop" { // This also ends the recursion of a cyclic YAML alias.
			return selection{}, fmt.Errorf("a policy of type %s cannot be nested", nested)
		}
		selected, err := c.convertPolicy(policyNode, policy)
		if err != nil {
			return selection{}, err
		}
		if selected.ratio != nil && all.ratio != nil {
			return selection{}, errors.New("it has two probabilistic sub-policies")
		}
		all.spanConditions, all.traceBounds = append(all.spanConditions, selected.spanConditions...), append(all.traceBounds, selected.traceBounds...)
		all.ratio = cmp.Or(all.ratio, selected.ratio)
	}
	switch {
	case len(policyNodes) == 0:
		return selection{}, errNoValues
	case len(all.traceBounds) > 0 && (all.isDrop || all.ratio != nil):
		return selection{}, errors.New("a sample rule cannot read a trace's duration or span count")
	case all.isDrop && all.ratio != nil:
		return selection{}, errors.New("no rule drops a share of the traces; write a sample rule with the remaining ratio")
	case len(all.spanConditions) > 1:
		c.addNotef(node.Line, Differs, "one span must meet all sub-policies, whereas the Collector accepts a different span for each")
	}
	return all, nil
}

func (c *converter) convertProbability(node *yaml.Node, settings yamlfile.Mapping) selection {
	var percentage float64
	if c.Decode(c.resolveScalar(settings["sampling_percentage"]), &percentage); !(percentage >= 0) {
		c.ReportErrorf(node.Line, "sampling_percentage is %v, expected 0 to 100", percentage)
	}
	// Dividing by 100 would turn 0.7 into 0.006999999999999999.
	ratio, _ := strconv.ParseFloat(strconv.FormatFloat(min(percentage, 100), 'f', -1, 64)+"e-2", 64)
	return selection{ratio: &ratio}
}

// convertBound omits upper, which a trace can exceed after it has been kept. isSelective is false for a lower bound that
// nearly every trace reaches.
func (c *converter) convertBound(upper *yaml.Node, isSelective bool, lowerBound string) (selection, error) {
	if limit := c.readInteger(upper); limit != 0 && !isSelective {
		return selection{}, errors.New("it has only an upper bound, and keep rules have only lower ones")
	} else if limit != 0 {
		c.addNotef(upper.Line, NotConverted, "the upper bound %d, so the rule also keeps the traces above it", limit)
	}
	return selection{traceBounds: []string{lowerBound}}, nil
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
