package peer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// arrayAttributes are the workload's attributes with array values, for which OTTL needs another operator.
var arrayAttributes = []string{"app.feature_flags"}

// decimalAttributes are the workload's attributes that are an integer on some spans and a decimal string on others.
var decimalAttributes = []string{"http.response.status_code"}

var intrinsicPaths = map[traceql.Intrinsic]string{
	traceql.IntrinsicName:                "span.name",
	traceql.IntrinsicStatus:              "span.status.code",
	traceql.IntrinsicKind:                "span.kind",
	traceql.IntrinsicDuration:            "span.end_time_unix_nano - span.start_time_unix_nano",
	traceql.IntrinsicInstrumentationName: "scope.name",
}

var negatedOperators = map[traceql.Operator]traceql.Operator{
	traceql.OperatorAnd: traceql.OperatorOr, traceql.OperatorOr: traceql.OperatorAnd,
	traceql.OperatorEqual: traceql.OperatorNotEqual, traceql.OperatorNotEqual: traceql.OperatorEqual,
	traceql.OperatorLess: traceql.OperatorGreaterOrEqual, traceql.OperatorGreaterOrEqual: traceql.OperatorLess,
	traceql.OperatorGreater: traceql.OperatorLessOrEqual, traceql.OperatorLessOrEqual: traceql.OperatorGreater,
	traceql.OperatorMatch: traceql.OperatorNotMatch, traceql.OperatorNotMatch: traceql.OperatorMatch,
}

// translator converts the TraceQL of the workload's rules to OTTL.
type translator struct {
	// statements is the set of transform processor statements that the translations depend on.
	statements map[string]bool
	// err joins an error for each expression that has no translation.
	err error
}

func newTranslator() *translator { return &translator{statements: map[string]bool{}} }

func (t *translator) rejectExpression(expression traceql.Expression) string {
	t.err = errors.Join(t.err, fmt.Errorf("no OTTL translation for %v", expression))
	return ""
}

func (t *translator) translateConjunction(conjuncts []traceql.Expression) string {
	terms := make([]string, len(conjuncts))
	for index, conjunct := range conjuncts {
		terms[index] = t.translateCondition(conjunct, false)
	}
	return strings.Join(terms, " and ")
}

// translateCondition pushes negations down to the comparisons. OTTL's two-valued logic then gives true
// exactly where TraceQL's three-valued logic does.
func (t *translator) translateCondition(expression traceql.Expression, isNegated bool) string {
	switch node := expression.(type) {
	case traceql.Unary:
		return t.translateCondition(node.Operand, !isNegated)
	case traceql.Binary:
		if isNegated {
			node.Operator = negatedOperators[node.Operator]
		}
		if !node.Operator.IsLogical() {
			return t.translateComparison(node)
		}
		keyword := " and "
		if node.Operator == traceql.OperatorOr {
			keyword = " or "
		}
		return "(" + t.translateCondition(node.Left, isNegated) + keyword + t.translateCondition(node.Right, isNegated) + ")"
	}
	return t.rejectExpression(expression)
}

func (t *translator) translateComparison(node traceql.Binary) string {
	field, _ := node.Left.(traceql.Field)
	isNilTest := node.Right == traceql.Literal{Type: traceql.TypeNil}
	symbol := node.Operator.String()
	if node.Operator == traceql.OperatorEqual {
		symbol = "=="
	}
	if field.Intrinsic == traceql.IntrinsicLinkSpanID && isNilTest {
		return "Len(span.links) " + symbol + " 0"
	}
	left, right := t.translateValue(node.Left), t.translateValue(node.Right)
	if slices.Contains(decimalAttributes, field.Attribute) {
		left = "Int(" + left + ")"
	}
	condition := left + " " + symbol + " " + right
	needsValue := !isNilTest && (node.Operator == traceql.OperatorNotEqual || node.Operator == traceql.OperatorNotMatch)
	switch {
	case node.Operator == traceql.OperatorMatch:
		condition = fmt.Sprintf("IsMatch(%s, %q)", left, node.Pattern)
	case node.Operator == traceql.OperatorNotMatch:
		condition = fmt.Sprintf("not IsMatch(%s, %q)", left, node.Pattern)
	case node.Operator == traceql.OperatorEqual && !isNilTest && slices.Contains(arrayAttributes, field.Attribute):
		condition, needsValue = fmt.Sprintf("ContainsValue(%s, %s)", left, right), true
	}
	if needsValue && field.Attribute != "" {
		return "(" + left + " != nil and " + condition + ")"
	}
	return condition
}

func (t *translator) translateValue(expression traceql.Expression) string {
	switch node := expression.(type) {
	case traceql.Field:
		return t.translateField(node)
	case traceql.Literal:
		return translateLiteral(node)
	case traceql.Binary:
		left, right := t.translateOperand(node.Left), t.translateOperand(node.Right)
		switch {
		case node.Operator == traceql.OperatorModulo: // OTTL has no such operator. This is exact for integers.
			return fmt.Sprintf("%[1]s - %[1]s / %[2]s * %[2]s", left, right)
		case node.Operator == traceql.OperatorPower && right == "2":
			return left + " * " + left
		case node.Operator != traceql.OperatorPower && node.Operator.IsArithmetic():
			return left + " " + node.Operator.String() + " " + right
		}
	}
	return t.rejectExpression(expression)
}

func (t *translator) translateOperand(expression traceql.Expression) string {
	value := t.translateValue(expression)
	if strings.Contains(value, " ") {
		return "(" + value + ")"
	}
	return value
}

func translateLiteral(literal traceql.Literal) string {
	switch {
	case literal.Type == traceql.TypeKind || literal.Type == traceql.TypeStatus:
		return strconv.FormatInt(literal.Number.Int, 10)
	case literal.Number.IsFloat:
		return fmt.Sprintf("%#g", literal.Number.Float) // OTTL requires the decimal point.
	}
	return literal.String()
}

func (t *translator) translateField(field traceql.Field) string {
	if path, found := intrinsicPaths[field.Intrinsic]; found {
		return path
	}
	if field.Intrinsic != traceql.IntrinsicNone {
		return t.rejectExpression(field)
	}
	switch field.Scope {
	case traceql.ScopeSpan, traceql.ScopeSpanOrResource: // The workload's unscoped attributes are on the span.
		return fmt.Sprintf("span.attributes[%q]", field.Attribute)
	case traceql.ScopeResource:
		return fmt.Sprintf("resource.attributes[%q]", field.Attribute)
	case traceql.ScopeEvent: // A span condition cannot read events, so the last event's value is copied to the span.
		path := fmt.Sprintf("span.attributes[%q]", field)
		t.statements[fmt.Sprintf("set(%s, spanevent.attributes[%[2]q]) where spanevent.attributes[%[2]q] != nil", path, field.Attribute)] = true
		return path
	}
	return t.rejectExpression(field)
}

// translateLabel returns the key of the attribute that holds field. signal_to_metrics groups only by attributes.
func (t *translator) translateLabel(field traceql.Field) string {
	if field.Intrinsic == traceql.IntrinsicNone {
		return field.Attribute
	}
	t.statements[fmt.Sprintf("set(span.attributes[%q], %s)", field, t.translateField(field))] = true
	return field.String()
}
