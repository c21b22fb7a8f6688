package rules

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// UpgradeSet returns ruleList with each legacy rule replaced by the rule that its definition gives today. The rules
// need no Query. isAffected reports whether a replacement can give another result than the original for some span.
func UpgradeSet(ruleList []*Rule) (upgraded []*Rule, isAffected bool, err error) {
	upgraded = slices.Clone(ruleList)
	for index, rule := range ruleList {
		if !rule.IsLegacy {
			continue
		}
		replacement := *rule
		replacement.IsLegacy = false
		if err := replacement.parseQuery(nil); err != nil {
			return nil, false, fmt.Errorf("upgrade rule %q: %w", rule.Name, err)
		}
		replacement.assignVersion()
		upgraded[index] = &replacement
		isAffected = isAffected || replacement.IsRevised || formatsAttributes(replacement.Query)
	}
	return upgraded, isAffected, nil
}

// formatsAttributes reports whether query uses the label text of an attribute, which may be an array or a map.
// Most rules do, and few such values have another text than in the legacy semantics, so this creates no version.
func formatsAttributes(query *traceql.Query) bool {
	isAttribute := func(field traceql.Field) bool { return field.Intrinsic == traceql.IntrinsicNone }
	argument, isField := query.Field.(traceql.Field)
	countsAttribute := query.Function == traceql.FunctionCountDistinct && isField && isAttribute(argument)
	return countsAttribute || slices.ContainsFunc(query.GroupBy, isAttribute)
}
