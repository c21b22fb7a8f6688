package peer

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// universalAttributes are on every span of the workload, so a test for their presence would save nothing.
var universalAttributes = []string{"app.payload.size", "app.order.amount", "customer.id", "customer.tier"}

// recordingRule is a rule whose filter is split into conjuncts.
type recordingRule struct {
	*rules.Rule
	resourceConjuncts, spanConjuncts []traceql.Expression
}

func newRecordingRule(rule *rules.Rule) *recordingRule {
	split := &recordingRule{Rule: rule}
	for _, conjunct := range listConjuncts(rule.Query.Filter) {
		if readsOnlyResource(conjunct) {
			split.resourceConjuncts = append(split.resourceConjuncts, conjunct)
		} else {
			split.spanConjuncts = append(split.spanConjuncts, conjunct)
		}
	}
	// An equality with a string is usually the most selective conjunct, so it is evaluated first.
	if index := slices.IndexFunc(split.spanConjuncts, isStringEquality); index > 0 {
		split.spanConjuncts[0], split.spanConjuncts[index] = split.spanConjuncts[index], split.spanConjuncts[0]
	}
	return split
}

var trueLiteral = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}

func listConjuncts(expression traceql.Expression) []traceql.Expression {
	if node, isBinary := expression.(traceql.Binary); isBinary && node.Operator == traceql.OperatorAnd {
		return append(listConjuncts(node.Left), listConjuncts(node.Right)...)
	}
	if expression == trueLiteral {
		return nil
	}
	return []traceql.Expression{expression}
}

func readsOnlyResource(expression traceql.Expression) bool {
	switch node := expression.(type) {
	case traceql.Field:
		return node.Scope == traceql.ScopeResource
	case traceql.Unary:
		return readsOnlyResource(node.Operand)
	case traceql.Binary:
		return readsOnlyResource(node.Left) && readsOnlyResource(node.Right)
	}
	return true
}

// splitStringEquality returns the operands of a condition of the form attribute = "text" on a scalar attribute.
func splitStringEquality(expression traceql.Expression) (field traceql.Field, text string, found bool) {
	node, _ := expression.(traceql.Binary)
	field, _ = node.Left.(traceql.Field)
	literal, _ := node.Right.(traceql.Literal)
	isScalar := field.Attribute != "" && !slices.Contains(arrayAttributes, field.Attribute)
	return field, literal.Text, node.Operator == traceql.OperatorEqual && isScalar && literal.Type == traceql.TypeString
}

func isStringEquality(expression traceql.Expression) bool {
	_, _, found := splitStringEquality(expression)
	return found
}

// findRequiredAttribute returns a span attribute that has one value in all matching spans, and that some
// spans lack, or "". As a required label it lets signal_to_metrics skip those spans before it evaluates OTTL.
func (rule *recordingRule) findRequiredAttribute() string {
	for _, conjunct := range rule.spanConjuncts {
		field, _, found := splitStringEquality(conjunct)
		if found && field.Scope == traceql.ScopeSpan && !slices.Contains(universalAttributes, field.Attribute) {
			return field.Attribute
		}
	}
	return ""
}

// translateRule returns a metric definition of signal_to_metrics. Every type that it uses counts its spans.
func (t *translator) translateRule(rule *recordingRule, testsResource bool) object {
	query := rule.Query
	metric := object{"name": rule.Name}
	conjuncts := rule.spanConjuncts
	if testsResource {
		conjuncts = slices.Concat(rule.resourceConjuncts, rule.spanConjuncts)
		if slices.ContainsFunc(rule.spanConjuncts, isStringEquality) {
			conjuncts = slices.Concat(rule.spanConjuncts, rule.resourceConjuncts)
		}
	}
	if len(conjuncts) > 0 {
		metric["conditions"] = []string{t.translateConjunction(conjuncts)}
	}
	var labels []traceql.Field // The peer groups by the inputs of a computed label.
	for _, item := range query.GroupBy {
		labels = traceql.AppendFields(labels, item.Expression)
	}
	switch query.Function {
	case traceql.FunctionCountDistinct: // One series per value, for a backend to count.
		field, _ := query.Field.(traceql.Field)
		labels = append(labels, field)
		metric["sum"] = object{"value": "1"}
	case traceql.FunctionCount, traceql.FunctionRate:
		metric["sum"] = object{"value": "1"}
	case traceql.FunctionSum, traceql.FunctionAverage:
		metric["histogram"] = object{"value": t.translateValue(query.Field), "buckets": []float64{0}}
	case traceql.FunctionHistogram:
		var buckets []float64
		for _, bound := range query.Bounds {
			buckets = append(buckets, bound.ToFloat())
		}
		metric["histogram"] = object{"value": t.translateValue(query.Field), "buckets": buckets}
	default: // An exponential histogram has the exact minimum and maximum, and approximate quantiles.
		metric["exponential_histogram"] = object{"value": t.translateValue(query.Field)}
	}
	metric["include_resource_attributes"], metric["attributes"] = t.translateLabels(labels, rule.findRequiredAttribute())
	return metric
}

func (t *translator) translateLabels(labels []traceql.Field, requiredKey string) (resourceAttributes, spanAttributes []object) {
	if requiredKey != "" {
		spanAttributes = append(spanAttributes, object{"key": requiredKey})
	}
	for _, field := range labels {
		if key := t.translateLabel(field); field.Scope == traceql.ScopeResource {
			resourceAttributes = append(resourceAttributes, object{"key": key})
		} else if key != requiredKey {
			spanAttributes = append(spanAttributes, object{"key": key, "optional": true})
		}
	}
	if resourceAttributes == nil { // An empty list would select all resource attributes.
		resourceAttributes = []object{{"key": "none"}}
	}
	return resourceAttributes, spanAttributes
}
