package neighborhood

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/teams"
)

// ruleRewriter makes one rule read joined spans, and records in the plan what it needs from the tuples.
type ruleRewriter struct {
	plan   *Plan
	demand *demand
	reach  *reach
	// For a rule with an Ownership, ownerSuffix ends the names of the slots that only its team's spans have.
	// relativeDemand holds those of its masked fields.
	ownerSuffix    string
	relativeDemand *demand
}

// isMaskedField reports whether field is missing for a team's rule if the parent or root is another team's span.
func isMaskedField(field traceql.Field) bool { return field.IsJoined() && !teams.IsVisibleField(field) }

func isMessageField(field traceql.Field) bool {
	return field.Scope == traceql.ScopeEvent || field.Scope == traceql.ScopeLink
}

// isInEveryTuple reports whether field is one of the span's own that needs neither a slot nor the parent ID.
func isInEveryTuple(field traceql.Field) bool {
	switch field.Intrinsic {
	case traceql.IntrinsicKind, traceql.IntrinsicStatus, traceql.IntrinsicDuration, traceql.IntrinsicSpanID, traceql.IntrinsicTraceID:
		return true
	default:
		return false
	}
}

// rewriteRule replaces the local filter with the flag flagName, so that the tuples need not have its fields. The operands
// that read events or links remain, because they also select the matching ones.
func (rewriter ruleRewriter) rewriteRule(rule *rules.Rule, flagName string) *rules.Rule {
	query, rewritten, needsFlag := *rule.Query, *rule, rule.Ownership != nil
	remainder := selectConjuncts(query.Filter, func(conjunct traceql.Expression) bool {
		fields := traceql.AppendFields(nil, conjunct)
		needsValue := slices.ContainsFunc(fields, func(field traceql.Field) bool { return !isInEveryTuple(field) })
		if !needsValue || traceql.HasJoinedField(conjunct) {
			return true
		}
		needsFlag = true
		return slices.ContainsFunc(fields, isMessageField)
	})
	query.Filter = traceql.ReplaceFields(remainder, rewriter.replaceField)
	if needsFlag {
		flag := traceql.Field{Scope: traceql.ScopeSpan, Attribute: rewriter.readOwnSlot(slot{name: flagName, isFlag: true})}
		query.Filter = combineConjuncts(traceql.Binary{Operator: traceql.OperatorEqual, Left: flag, Right: trueLiteral}, query.Filter)
	}
	query.Field, query.GroupBy = traceql.ReplaceFields(query.Field, rewriter.replaceField), slices.Clone(query.GroupBy)
	for index, item := range query.GroupBy {
		query.GroupBy[index].Expression = traceql.ReplaceFields(item.Expression, rewriter.replaceField)
	}
	rewritten.Query, rewritten.Ownership = &query, nil // A joined span has no resource, and the flag implies the owner.
	return &rewritten
}

// readOwnSlot returns the attribute key of a slot of the span itself.
func (rewriter ruleRewriter) readOwnSlot(read slot) string {
	index := rewriter.plan.getOrAddSlot(read)
	rewriter.demand.slots.add(index)
	return rewriter.plan.assignKey(&rewriter.plan.ownKeys[index])
}

func newFieldSlot(field traceql.Field) slot {
	source := field.FindSource()
	return slot{name: source.String(), source: source}
}

func (rewriter ruleRewriter) replaceField(field traceql.Field) traceql.Field {
	switch {
	case field.IsJoined():
		return field.ConvertToAttribute(rewriter.readJoinedField(field))
	case field.Intrinsic == traceql.IntrinsicParentID:
		rewriter.demand.needsParentID = true
	case field.Scope == traceql.ScopeEvent:
		rewriter.readOwnSlot(slot{name: "events", column: spanbatch.ColumnEvents})
		if field.Intrinsic == traceql.IntrinsicEventTimeSinceStart {
			rewriter.readOwnSlot(slot{name: "event times", column: spanbatch.ColumnEventTimes})
		}
	case field.Scope == traceql.ScopeLink:
		rewriter.readOwnSlot(slot{name: "links", column: spanbatch.ColumnLinks})
	case !isInEveryTuple(field):
		return field.ConvertToAttribute(rewriter.readOwnSlot(newFieldSlot(field)))
	}
	return field
}

// readJoinedField returns the attribute key of a field of other spans.
func (rewriter ruleRewriter) readJoinedField(field traceql.Field) string {
	plan, target := rewriter.plan, rewriter.reach
	slots, keys := &plan.rootSlots, &target.rootKeys
	switch {
	case field.IsOfParent():
		slots, keys = &plan.parentSlots, &target.parentKeys
		plan.readsParent, target.readsParent, rewriter.demand.needsParentID = true, true, true
	case field.IsOfRoot():
		plan.readsRoot, target.readsRoot = true, true
	default:
		plan.readsTotals = true
	}
	keysOfIntrinsics := map[traceql.Intrinsic]*attributeKey{
		traceql.IntrinsicParentKind: &target.parentKindKey, traceql.IntrinsicParentStatus: &target.parentStatusKey,
		traceql.IntrinsicParentDuration: &target.parentDurationKey, traceql.IntrinsicTraceDuration: &target.durationKey,
		traceql.IntrinsicTraceSpanCount: &target.spanCountKey, traceql.IntrinsicTraceErrorCount: &target.errorCountKey,
	}
	if key := keysOfIntrinsics[field.Intrinsic]; key != nil {
		return plan.assignKey(key)
	}
	read := newFieldSlot(field)
	if rewriter.relativeDemand != nil && isMaskedField(field) {
		read.name += rewriter.ownerSuffix
		if slots = &rewriter.relativeDemand.rootSlots; field.IsOfParent() {
			slots = &rewriter.relativeDemand.slots
		}
	}
	index := plan.getOrAddSlot(read)
	slots.add(index)
	return plan.assignKey(&(*keys)[index])
}
