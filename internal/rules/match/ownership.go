package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/teams"
)

// A rule's Ownership is part of its resource condition, so it is evaluated only for a resource that is not cached.

// noOwnership is the ownership index of a rule that matches the spans of all teams.
const noOwnership = -1

// compileOwnerships sets the ownership of each path, and builds Program.owners if any rule has one.
func (c *compiler) compileOwnerships(paths []*rulePath) {
	var distinct []*teams.Ownership
	indexes := map[string]int32{"": noOwnership}
	for ruleIndex, rule := range c.program.rules {
		encoded := rule.Ownership.Encode()
		if _, isKnown := indexes[encoded]; !isKnown {
			indexes[encoded], distinct = int32(len(distinct)), append(distinct, rule.Ownership)
		}
		paths[ruleIndex].ownership = indexes[encoded]
	}
	if len(distinct) == 0 {
		return
	}
	c.program.owners = teams.NewResolver(distinct)
	for _, key := range c.program.owners.ListKeys() {
		field := c.internField(traceql.Field{Scope: traceql.ScopeResource, Attribute: key})
		c.program.projectedFields = append(c.program.projectedFields, field)
	}
}

// selectOwnedConditions deletes the resource conditions whose team does not own the current resource.
func (e *Evaluator) selectOwnedConditions(conditions []int32) []int32 {
	if e.program.owners == nil {
		return conditions
	}
	var buffer [4]int32
	owners := e.program.owners.AppendOwners(buffer[:0], e.fields.resource)
	return slices.DeleteFunc(conditions, func(condition int32) bool {
		ownership := e.program.conditionOwnerships[condition]
		return ownership != noOwnership && !slices.Contains(owners, ownership)
	})
}
