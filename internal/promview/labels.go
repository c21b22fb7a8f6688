package promview

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Names of the labels that the view adds.
const (
	PartialLabel     = "partial"
	RuleVersionLabel = "rule_version"
	QuantileLabel    = "quantile"
	BucketLabel      = "le"
	TraceIDLabel     = "trace_id" // Of an exemplar.
)

var invalidLabelCharacter = regexp.MustCompile(`[^a-zA-Z0-9_]`)

func sanitizeLabelName(text string) string { return invalidLabelCharacter.ReplaceAllString(text, "_") }

// listGroupLabelNames returns a distinct, valid label name for each item of the rule's by().
// A field without `as` whose name is invalid, reserved or shared keeps its scope, and then gets a number if necessary.
func listGroupLabelNames(rule *rules.Rule) []string {
	isUsed := map[string]bool{PartialLabel: true, RuleVersionLabel: true, BucketLabel: true, QuantileLabel: rule.Query.Function == traceql.FunctionQuantile}
	for name := range rule.Labels {
		isUsed[name] = true
	}
	items := rule.Query.GroupBy
	names, fields, useCounts := make([]string, len(items)), make([]traceql.Field, len(items)), map[string]int{}
	for index, item := range items {
		if item.HasLabel {
			names[index], isUsed[item.Key] = item.Key, true
			continue
		}
		field := item.Expression.(traceql.Field)
		fields[index] = field
		if names[index] = sanitizeLabelName(field.Attribute); field.Intrinsic != traceql.IntrinsicNone {
			names[index] = sanitizeLabelName(field.String())
		} else if field.IsJoined() {
			relation, _, _ := strings.Cut(field.String(), ".")
			names[index] = relation + "_" + names[index]
		}
		useCounts[names[index]]++
	}
	var scopedIndexes []int
	for index, name := range names {
		if items[index].HasLabel {
			continue
		}
		if isUsed[name] || useCounts[name] > 1 || name == "" || name[0] <= '9' || strings.HasPrefix(name, "__") {
			scopedIndexes = append(scopedIndexes, index)
		} else {
			isUsed[name] = true
		}
	}
	for _, index := range scopedIndexes {
		scoped := fields[index].String()
		if fields[index].Intrinsic == traceql.IntrinsicNone {
			scope, _, _ := strings.Cut(scoped, ".")
			if scope == "" {
				scope = "unscoped"
			}
			scoped = scope + "." + fields[index].Attribute
		}
		names[index] = sanitizeLabelName(scoped)
		for number := 2; isUsed[names[index]]; number++ {
			names[index] = sanitizeLabelName(scoped) + "_" + strconv.Itoa(number)
		}
		isUsed[names[index]] = true
	}
	return names
}
