// Package neighborhood evaluates the rules that read other spans of the trace.
//
// A Builder reduces each span to a tuple: its IDs, times, kind and status, and the few values that these rules read.
// It writes the tuples of each partition and window as a table in the order of their trace IDs. Plan.Join merges such
// tables, and makes a joined span of each tuple that a rule may match. Its attributes are its own values and those of its
// parent, root and trace. Plan.Program is the rules, rewritten to read those attributes, so package match evaluates them
// like any others. docs/formats/tuples.md gives the layout, and journal/rules-across-spans.md the design.
package neighborhood

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// slot is a value that a tuple can have. Tuples name their slots, so any plan can join them that needs no others.
type slot struct {
	name string
	// source is the field with the value, unless column is set: the slot then has the value of that fixed column.
	source traceql.Field
	column spanbatch.ColumnID
	// isFlag marks the slot, without a source, that says that the span satisfies a local filter.
	isFlag bool
}

// attributeKey numbers the attributes of joined spans. It is an index in Plan.keyNames.
type attributeKey uint32

// noKey stands for a value that no rule reads.
const noKey attributeKey = 0

// slotSet is a bit set of indexes in Plan.slots.
type slotSet []uint64

func (set *slotSet) add(index int) {
	for len(*set) <= index/64 {
		*set = append(*set, 0)
	}
	(*set)[index/64] |= 1 << (index % 64)
}

func (set slotSet) addTo(target []uint64) {
	for index, word := range set {
		target[index] |= word
	}
}

// demand is what some rules read from a span that satisfies their local filter.
type demand struct {
	slots         slotSet
	needsParentID bool
	// isOfRelative marks what a team's rules read from its spans as parents, and with rootSlots as roots.
	isOfRelative bool
	rootSlots    slotSet
}

// reach holds the attribute keys of what the rules with one JoinWindows read from other spans.
type reach struct {
	windowCount                              int64
	readsParent, readsRoot                   bool
	parentKeys, rootKeys                     []attributeKey // By slot.
	parentKindKey, parentStatusKey           attributeKey
	parentDurationKey                        attributeKey
	durationKey, spanCountKey, errorCountKey attributeKey
}

// Plan is a compiled list of rules across spans. It is immutable.
type Plan struct {
	// Program has the rules in their given order and with their versions, and evaluates joined spans.
	Program *match.Program

	// A local filter is the operands of a rule's top-level && that read only the span itself.
	localFilters *match.Program
	demands      []*demand // By index in localFilters.
	slots        []slot
	slotsByName  map[string]int
	// Every span needs parentSlots, and one without a parent ID also rootSlots.
	parentSlots, rootSlots              slotSet
	readsParent, readsRoot, readsTotals bool
	reaches                             []*reach
	ownKeys                             []attributeKey // By slot.
	keyNames                            [][]byte
}

// Compile returns the plan of ruleList, which has only rules across spans. It returns nil for an empty list.
func Compile(ruleList []*rules.Rule) *Plan {
	if len(ruleList) == 0 {
		return nil
	}
	plan := &Plan{slotsByName: map[string]int{}, keyNames: [][]byte{noKey: nil}}
	var joined, filters []*rules.Rule
	demandsByName := map[string]*demand{}
	getOrAddDemand := func(name string, filter *rules.Rule) *demand {
		if demandsByName[name] == nil {
			demandsByName[name] = &demand{}
			filters, plan.demands = append(filters, filter), append(plan.demands, demandsByName[name])
		}
		return demandsByName[name]
	}
	for _, rule := range ruleList {
		local := selectConjuncts(rule.Query.Filter, func(conjunct traceql.Expression) bool { return !traceql.HasJoinedField(conjunct) })
		filter := &traceql.Query{Filter: local, TrimsTraceIDs: rule.Query.TrimsTraceIDs}
		name := fmt.Sprintf("filter %016x", xxh3.HashString(local.String()))
		rewriter := ruleRewriter{plan: plan, reach: plan.getOrAddReach(rule.JoinWindows)}
		if rule.Ownership != nil {
			rewriter.ownerSuffix = fmt.Sprintf(" of %x", rule.Ownership.GetHash().Bytes())
			if slices.ContainsFunc(rule.Query.ListFields(), isMaskedField) {
				ownedSpans := &rules.Rule{Keep: true, Query: &traceql.Query{Filter: trueLiteral}, Ownership: rule.Ownership}
				rewriter.relativeDemand = getOrAddDemand(rewriter.ownerSuffix, ownedSpans)
				rewriter.relativeDemand.isOfRelative = true
			}
		}
		name += rewriter.ownerSuffix
		rewriter.demand = getOrAddDemand(name, &rules.Rule{Keep: true, Query: filter, Ownership: rule.Ownership})
		joined = append(joined, rewriter.rewriteRule(rule, name))
	}
	plan.Program, plan.localFilters = match.Compile(joined), match.Compile(filters)
	return plan
}

// FindMaxJoinWindows returns the highest JoinWindows of the plan's rules.
func (plan *Plan) FindMaxJoinWindows() (count int64) {
	for _, current := range plan.reaches {
		count = max(count, current.windowCount)
	}
	return count
}

var trueLiteral = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}

// selectConjuncts returns filter without the operands of its top-level && that isSelected rejects.
func selectConjuncts(filter traceql.Expression, isSelected func(traceql.Expression) bool) traceql.Expression {
	if binary, isBinary := filter.(traceql.Binary); isBinary && binary.Operator == traceql.OperatorAnd {
		return combineConjuncts(selectConjuncts(binary.Left, isSelected), selectConjuncts(binary.Right, isSelected))
	}
	if isSelected(filter) {
		return filter
	}
	return trueLiteral
}

func isTrue(expression traceql.Expression) bool {
	literal, isLiteral := expression.(traceql.Literal)
	return isLiteral && literal == trueLiteral
}

func combineConjuncts(left, right traceql.Expression) traceql.Expression {
	switch {
	case isTrue(left):
		return right
	case isTrue(right):
		return left
	default:
		return traceql.Binary{Operator: traceql.OperatorAnd, Left: left, Right: right}
	}
}

func (plan *Plan) getOrAddReach(windowCount int64) *reach {
	if index := slices.IndexFunc(plan.reaches, func(known *reach) bool { return known.windowCount == windowCount }); index >= 0 {
		return plan.reaches[index]
	}
	added := &reach{windowCount: windowCount, parentKeys: make([]attributeKey, len(plan.slots)), rootKeys: make([]attributeKey, len(plan.slots))}
	plan.reaches = append(plan.reaches, added)
	return added
}

func (plan *Plan) getOrAddSlot(added slot) int {
	if _, isKnown := plan.slotsByName[added.name]; !isKnown {
		plan.slotsByName[added.name], plan.slots = len(plan.slots), append(plan.slots, added)
		plan.ownKeys = append(plan.ownKeys, noKey)
		for _, current := range plan.reaches {
			current.parentKeys, current.rootKeys = append(current.parentKeys, noKey), append(current.rootKeys, noKey)
		}
	}
	return plan.slotsByName[added.name]
}

// assignKey gives *key a new attribute key unless it has one, and returns its name.
func (plan *Plan) assignKey(key *attributeKey) string {
	if *key == noKey {
		*key, plan.keyNames = attributeKey(len(plan.keyNames)), append(plan.keyNames, fmt.Appendf(nil, "%08x", len(plan.keyNames)))
	}
	return string(plan.keyNames[*key])
}
