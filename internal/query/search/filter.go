package search

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// ParseFilter parses `{ condition }`. Empty text matches every span.
func ParseFilter(text string) (traceql.Expression, error) {
	query, err := traceql.Parse(cmp.Or(strings.TrimSpace(text), "{}"))
	if err == nil && query.Function != traceql.FunctionNone {
		err = fmt.Errorf("a search takes a filter only; use %s in a recording rule", query.Function)
	}
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("invalid filter %.200q: %w", text, err))
	}
	return query.Filter, nil
}

// compileFilter returns an evaluator that yields one match, with the labels of fields, for a span that satisfies filter.
func compileFilter(filter traceql.Expression, fields ...traceql.Field) *match.Evaluator {
	return match.NewEvaluator(match.Compile([]*rules.Rule{{Query: &traceql.Query{Filter: filter, GroupBy: fields}}}))
}

// NewFilterEvaluator returns an evaluator that yields one match for a span that satisfies the filter in text.
func NewFilterEvaluator(text string) (*match.Evaluator, error) {
	filter, err := ParseFilter(text)
	if err != nil {
		return nil, err
	}
	return compileFilter(filter), nil
}

var trueLiteral traceql.Expression = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}

func appendConjuncts(conjuncts []traceql.Expression, filter traceql.Expression) []traceql.Expression {
	if binary, isBinary := filter.(traceql.Binary); isBinary && binary.Operator == traceql.OperatorAnd {
		return appendConjuncts(appendConjuncts(conjuncts, binary.Left), binary.Right)
	}
	return append(conjuncts, filter)
}

func isEnvelopeScope(scope traceql.Scope) bool {
	return scope == traceql.ScopeResource || scope == traceql.ScopeInstrumentation
}

func readsOnlyEnvelope(expression traceql.Expression) bool {
	return !slices.ContainsFunc(traceql.AppendFields(nil, expression), func(field traceql.Field) bool { return !isEnvelopeScope(field.Scope) })
}

// filterPlan is a filter split into stages. A span matches if it passes both evaluators.
type filterPlan struct {
	envelopeEvaluator, spanEvaluator *match.Evaluator
	requirements                     []requirement
}

func planFilter(filter traceql.Expression) filterPlan {
	var plan filterPlan
	envelopeFilter, spanFilter := trueLiteral, trueLiteral
	for _, conjunct := range appendConjuncts(nil, filter) {
		stage := &envelopeFilter
		if !readsOnlyEnvelope(conjunct) {
			stage = &spanFilter
			if required := findRequirement(conjunct); len(required.literals) > 0 {
				plan.requirements = append(plan.requirements, required)
			}
		}
		*stage = traceql.Binary{Operator: traceql.OperatorAnd, Left: *stage, Right: conjunct}
	}
	plan.envelopeEvaluator, plan.spanEvaluator = compileFilter(envelopeFilter), compileFilter(spanFilter)
	return plan
}

// maxLiteralCount bounds the byte searches of one requirement, each of which is a pass over the row.
const maxLiteralCount = 4

// requirement is a necessary condition of a match: the encoded span, or its envelope if
// mayBeInEnvelope is set, contains one of literals. No literals means no condition.
type requirement struct {
	literals        [][]byte
	mayBeInEnvelope bool
}

func (required requirement) isFoundIn(encoded []byte) bool {
	return slices.ContainsFunc(required.literals, func(literal []byte) bool { return bytes.Contains(encoded, literal) })
}

// verbatimIntrinsics are stored as the text that a filter compares. IDs are not: they are compared in hexadecimal.
var verbatimIntrinsics = []traceql.Intrinsic{traceql.IntrinsicNone, traceql.IntrinsicName, traceql.IntrinsicStatusMessage, traceql.IntrinsicEventName}

func findRequirement(condition traceql.Expression) requirement {
	binary, _ := condition.(traceql.Binary)
	if binary.Operator == traceql.OperatorOr {
		left, right := findRequirement(binary.Left), findRequirement(binary.Right)
		if len(left.literals) == 0 || len(right.literals) == 0 || len(left.literals)+len(right.literals) > maxLiteralCount {
			return requirement{}
		}
		return requirement{literals: slices.Concat(left.literals, right.literals), mayBeInEnvelope: left.mayBeInEnvelope || right.mayBeInEnvelope}
	}
	field, isField := binary.Left.(traceql.Field)
	literal, _ := binary.Right.(traceql.Literal)
	var text string
	// A decimal string also equals a number, which is not stored as text.
	if _, isDecimal := traceql.ParseDecimal([]byte(literal.Text)); binary.Operator == traceql.OperatorEqual && !isDecimal {
		text = literal.Text
	} else if binary.Operator == traceql.OperatorMatch {
		_, text = binary.Pattern.Compile()
	}
	if text == "" || !isField || !slices.Contains(verbatimIntrinsics, field.Intrinsic) {
		return requirement{}
	}
	return requirement{literals: [][]byte{[]byte(text)}, mayBeInEnvelope: field.Scope == traceql.ScopeSpanOrResource || isEnvelopeScope(field.Scope)}
}
