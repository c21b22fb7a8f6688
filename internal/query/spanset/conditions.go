package spanset

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// This file derives conditions on single spans from a pipeline. A scan finds candidates with them.

// FindSpanCondition returns a condition that each span of a result satisfies, and that reads only the span itself.
// If isExact, the result is one spanset with all spans that satisfy it, so no Evaluator is needed.
func FindSpanCondition(stage traceql.Stage) (condition traceql.Expression, isExact bool) {
	switch typed := stage.(type) {
	case traceql.Pipeline:
		condition, isExact = True, true
		for _, nested := range typed {
			next, isNextExact := FindSpanCondition(nested)
			condition, isExact = combine(traceql.OperatorAnd, condition, next), isExact && isNextExact
		}
		return condition, isExact
	case traceql.SpansetFilter:
		own, joined := splitCondition(typed.Condition)
		return own, len(joined) == 0
	case traceql.SpansetOperation:
		left, isLeftExact := FindSpanCondition(typed.Left)
		right, isRightExact := FindSpanCondition(typed.Right)
		if typed.Relation > traceql.RelationEither && !typed.IsUnion {
			return right, false
		}
		return combine(traceql.OperatorOr, left, right), typed.Relation == traceql.RelationEither && isLeftExact && isRightExact
	case traceql.Selection, traceql.Coalescing:
		return True, true
	}
	return True, false
}

// TraceCondition is a condition that some span of each matching trace satisfies, and that reads only the span itself.
type TraceCondition struct {
	Expression traceql.Expression
	Cost       float64
	// IsIndirect is true if a span of the result may fail it. The spans that satisfy it can then end at other times.
	IsIndirect bool
}

// SelectTraceCondition returns the cheapest TraceCondition. The cost of an indirect one is multiplied by indirectFactor.
// The calls of estimateCost depend only on stage.
func SelectTraceCondition(stage traceql.Stage, indirectFactor float64, estimateCost func(traceql.Expression) float64) TraceCondition {
	selected := TraceCondition{Expression: True, Cost: math.Inf(1)}
	addAlternative := func(alternative TraceCondition, isIndirect bool) {
		if isIndirect && !alternative.IsIndirect {
			alternative.Cost, alternative.IsIndirect = alternative.Cost*indirectFactor, true
		}
		if alternative.Cost < selected.Cost {
			selected = alternative
		}
	}
	switch typed := stage.(type) {
	case traceql.Pipeline:
		for _, nested := range typed {
			addAlternative(SelectTraceCondition(nested, indirectFactor, estimateCost), false)
		}
	case traceql.SpansetFilter:
		own, joined := splitCondition(typed.Condition)
		if !isTrue(own) {
			addAlternative(TraceCondition{Expression: own, Cost: estimateCost(own)}, false)
		}
		for _, operand := range joined {
			if source := findSourceCondition(operand); source != nil {
				addAlternative(TraceCondition{Expression: source, Cost: estimateCost(source)}, true)
			}
		}
	case traceql.SpansetOperation:
		returnsLeft := typed.Relation <= traceql.RelationEither || typed.IsUnion
		right := SelectTraceCondition(typed.Right, indirectFactor, estimateCost)
		if typed.Relation != traceql.RelationEither {
			addAlternative(right, returnsLeft)
		}
		if typed.IsNegated {
			break
		}
		left := SelectTraceCondition(typed.Left, indirectFactor, estimateCost)
		if typed.Relation != traceql.RelationEither {
			addAlternative(left, true)
		}
		if returnsLeft {
			either := combine(traceql.OperatorOr, left.Expression, right.Expression)
			addAlternative(TraceCondition{Expression: either, Cost: left.Cost + right.Cost, IsIndirect: left.IsIndirect || right.IsIndirect}, false)
		}
	}
	return selected
}

// findSourceCondition returns what the parent, the root or another span must satisfy for a span to satisfy condition, or nil.
func findSourceCondition(condition traceql.Expression) traceql.Expression {
	binary, _ := condition.(traceql.Binary)
	if binary.Operator == traceql.OperatorOr {
		if left, right := findSourceCondition(binary.Left), findSourceCondition(binary.Right); left != nil && right != nil {
			return combine(traceql.OperatorOr, left, right)
		}
	}
	field, _ := binary.Left.(traceql.Field)
	literal, isLiteral := binary.Right.(traceql.Literal)
	if field.Intrinsic == traceql.IntrinsicTraceErrorCount && literal.Type == traceql.TypeNumber && excludesZero(binary.Operator, literal.Number.ToFloat()) {
		status := traceql.Field{Scope: traceql.ScopeSpan, Intrinsic: traceql.IntrinsicStatus}
		return traceql.Binary{Operator: traceql.OperatorEqual, Left: status, Right: traceql.Literal{Type: traceql.TypeStatus, Number: traceql.Number{Int: otlp.StatusCodeError}}}
	}
	if !binary.Operator.IsComparison() || !isLiteral || literal.Type == traceql.TypeNil || !field.IsOfParent() && !field.IsOfRoot() {
		return nil
	}
	if binary.Left = field.FindSource(); field.IsOfRoot() {
		return combine(traceql.OperatorAnd, binary, traceql.RootCondition)
	}
	return binary
}

// excludesZero reports whether 0 fails the comparison with bound.
func excludesZero(operator traceql.Operator, bound float64) bool {
	return operator == traceql.OperatorGreater && bound >= 0 || operator == traceql.OperatorNotEqual && bound == 0 ||
		(operator == traceql.OperatorGreaterOrEqual || operator == traceql.OperatorEqual) && bound > 0
}

// mayMatch reports false if stage has no result when only the filters with a bit in matchedFilters have spans.
func mayMatch(stage traceql.Stage, matchedFilters uint64) bool {
	switch typed := stage.(type) {
	case traceql.Pipeline:
		for _, nested := range typed {
			if !mayMatch(nested, matchedFilters) {
				return false
			}
		}
	case traceql.SpansetFilter:
		return matchedFilters>>typed.Index&1 != 0
	case traceql.SpansetOperation:
		hasLeft, hasRight := mayMatch(typed.Left, matchedFilters), mayMatch(typed.Right, matchedFilters)
		if typed.Relation == traceql.RelationEither {
			return hasLeft || hasRight
		}
		return hasRight && (hasLeft || typed.IsNegated)
	}
	return true
}
