package rules

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// UpgradeSet returns ruleList with each rule of an earlier release replaced by the rule that its definition gives
// today. The rules need no Query. isAffected reports whether a replacement can give another result for some span.
func UpgradeSet(ruleList []*Rule) (upgraded []*Rule, isAffected bool, err error) {
	upgraded = slices.Clone(ruleList)
	for index, rule := range ruleList {
		// Parsing is most of the cost, so the text rules out what it can.
		_, argument, _ := strings.Cut(rule.Expression, "histogram_over_time")
		mayJoinFields := max(strings.Count(rule.Expression, "event"), strings.Count(rule.Expression, "link")) > 1
		mayTrimIDs := strings.Contains(rule.Expression, "trace") && strings.Contains(rule.Expression, "~")
		if !rule.IsLegacy && !mayTrimIDs && !strings.ContainsAny(argument, "*/") &&
			(!mayJoinFields || rule.JoinsGroupFields) && !rule.lacksWideIntegers() {
			continue
		}
		replacement := *rule
		replacement.IsLegacy, replacement.TrimsTraceIDs = false, true
		if err := replacement.parseQuery(nil); err != nil {
			return nil, false, fmt.Errorf("upgrade rule %q: %w", rule.Name, err)
		}
		replacement.assignVersion()
		upgraded[index] = &replacement
		isAffected = isAffected || replacement.Version != rule.Version ||
			rule.IsLegacy && formatsAttributes(replacement.Query)
	}
	return upgraded, isAffected, nil
}

// lacksWideIntegers reports whether the rule would have HasWideIntegers if it were applied again.
func (r *Rule) lacksWideIntegers() bool {
	parsed := *r
	return !r.HasWideIntegers && (r.Query != nil || parsed.parseQuery(nil) == nil) && parsed.Query.DependsOnWideIntegers()
}

// formatsAttributes reports whether query uses the label text of an attribute, which may be an array or a map.
// Most rules do, and few such values have another text than in the legacy semantics, so this creates no version.
func formatsAttributes(query *traceql.Query) bool {
	isAttribute := func(expression traceql.Expression) bool {
		field, isField := expression.(traceql.Field)
		return isField && field.Intrinsic == traceql.IntrinsicNone
	}
	return query.Function == traceql.FunctionCountDistinct && isAttribute(query.Field) ||
		slices.ContainsFunc(query.GroupBy, func(item traceql.GroupItem) bool { return isAttribute(item.Expression) })
}
