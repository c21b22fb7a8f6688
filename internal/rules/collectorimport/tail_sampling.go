package collectorimport

import (
	"cmp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const errorCondition = "status = error"

// tailSamplingTuningKeys configure the processor's memory, not which traces it keeps.
var tailSamplingTuningKeys = []string{
	"num_traces", "expected_new_traces_per_sec", "decision_cache", "block_on_overflow", "num_shards",
	"sample_on_first_match", "drop_pending_traces_on_shutdown", "tail_storage",
}

// namedPolicy is a top-level policy that has a conversion.
type namedPolicy struct {
	selection
	name string
	line int
}

func (c *converter) convertTailSampling(node *yaml.Node) {
	settings := c.readSettings(node, "tail_sampling", append([]string{"policies", "decision_wait"}, tailSamplingTuningKeys...)...)
	if wait := settings["decision_wait"]; wait != nil && wait.Value != "30s" {
		c.addNotef(wait.Line, Differs, "decision_wait is %q, and the cluster holds spans for --hold, by default 30s", wait.Value)
	}
	c.addNotef(node.Line, Differs, "a span that was sampled upstream keeps its threshold (tracestate ot=th:) when it is "+
		"forwarded only if an error or a keep rule kept it; in a sample it has none")
	var policies []namedPolicy
	var dropped []string
	for _, policyNode := range c.ReadList(node, settings, "policies") {
		policy := c.ReadMapping(policyNode, "a policy")
		name, noteCount := c.readRequiredText(policyNode, policy, "name"), len(c.notes)
		selected, err := c.convertPolicy(policyNode, policy)
		if err != nil {
			c.notes = c.notes[:noteCount] // The notes of its sub-policies describe no rule.
			c.addNotef(policyNode.Line, NotConverted, "policy %q: %v", name, err)
			continue
		}
		if policies = append(policies, namedPolicy{selected, name, policyNode.Line}); selected.isDrop {
			dropped = append(dropped, selected.formatCondition())
		}
	}
	for _, policy := range policies {
		c.addPolicyRule(policy, dropped)
	}
	if !slices.ContainsFunc(policies, func(policy namedPolicy) bool { return policy.selectsAllTraces() }) {
		c.addNotef(node.Line, Differs, "the traces that no policy selects are sampled with the cluster's ratio; "+
			"to store none of them, run `spanfold settings set --sample-ratio 0`")
	}
}

// addPolicyRule takes the conditions of all drop policies. The highest ratio of any span's rules applies to a trace, so
// the other sample rules must not match the spans of a dropped one.
func (c *converter) addPolicyRule(policy namedPolicy, dropped []string) {
	ratio := policy.ratio
	switch {
	case policy.isDrop:
		ratio = new(0.0)
		c.addNotef(policy.line, Differs, "policy %q leaves traces out of the sample, but an error, a keep rule, "+
			"or another span's sample rule still stores them; applying it needs the admin scope", policy.name)
	case policy.selectsAllTraces():
		if ratio = cmp.Or(ratio, new(1.0)); len(dropped) > 0 {
			policy.spanConditions = []string{"span:parentID = nil"}
			c.addNotef(policy.line, Differs, "policy %q tests only root spans for the drop policies, so a trace whose root span "+
				"is missing or arrives after the hold has the cluster's ratio; "+
				"to test all, delete its rule, and run `spanfold settings set --sample-ratio %v`", policy.name, *ratio)
		}
	case ratio == nil && slices.Contains(policy.spanConditions, errorCondition):
		c.addNotef(policy.line, BuiltIn, "policy %q: error traces are kept without a rule", policy.name)
		return
	}
	if ratio != nil && !policy.isDrop && len(dropped) > 0 {
		exclusion := "!" + formatCall("coalesce", joinConditions(dropped, " || "), "false")
		policy.spanConditions = append(slices.Clip(policy.spanConditions), exclusion)
	}
	c.addRule(policy.line, c.addTeamPrefix(policy.name), "{ "+policy.formatCondition()+" }", ratio)
}

// joinConditions returns "true" for no conditions.
func joinConditions(conditions []string, operator string) string {
	enclosed := slices.Clone(conditions)
	for index, condition := range conditions {
		if len(conditions) > 1 && (strings.Contains(condition, " && ") || strings.Contains(condition, " || ")) {
			enclosed[index] = "(" + condition + ")"
		}
	}
	return cmp.Or(strings.Join(enclosed, operator), "true")
}
