// Package spanset evaluates a traceql.Search on one trace at a time. The rules' evaluator tests each span; this package
// adds the fields that come from other spans, the relations between spans, and the pipeline.
//
// An Evaluator retains no span. It reads a trace up to twice, and keeps about 100 bytes per span, plus the values
// that parent fields, root fields, by() and aggregates read. journal/whole-trace-search.md describes the design.
package spanset

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// True is the condition that every span satisfies.
var True traceql.Expression = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}

// Plan is a compiled pipeline. It is immutable.
type Plan struct {
	pipeline traceql.Pipeline
	// OwnConditions has, for each filter, the operands of its top-level && that read only the span itself.
	OwnConditions []traceql.Expression
	// Fields has every field of a single span that an Evaluator and the outputs read.
	Fields []traceql.Field

	joinedFields []traceql.Field // Distinct.
	// secondPass has a rule for each element of inputs. It reads joined spans.
	secondPass *match.Program
	inputs     []input
	// joinedFilters has a bit for each filter with an input.
	joinedFilters uint64
	// columnIndexes finds the index in inputs of a label or number by its canonical form.
	columnIndexes map[columnKey]int
	// aggregatePrograms holds the condition of each AggregateFilter by its canonical form.
	aggregatePrograms map[string]*match.Program
	// beginsWithFilter is true if no stage receives a span that satisfies no filter.
	beginsWithFilter bool
	// hasOnlyTraceInputs is true if all inputs are filters with one result for all spans of a trace.
	hasOnlyTraceInputs bool
}

type inputKind uint8

const (
	inputFilter inputKind = iota // The operands of a filter that OwnConditions lacks.
	inputLabel
	inputNumber
)

// input is something that the second pass computes for each span.
type input struct {
	kind        inputKind
	filterIndex int
}

type columnKey struct {
	kind inputKind
	text string
}

// Compile takes the expressions that the caller will evaluate on the results of Evaluator.JoinSpan.
func Compile(pipeline traceql.Pipeline, outputs ...traceql.Expression) *Plan {
	plan := &Plan{
		pipeline: pipeline, columnIndexes: map[columnKey]int{}, aggregatePrograms: map[string]*match.Program{},
		beginsWithFilter: beginsWithFilter(pipeline), hasOnlyTraceInputs: true,
	}
	var ruleList []*rules.Rule
	addInput := func(added input, query traceql.Query) {
		plan.inputs, ruleList = append(plan.inputs, added), append(ruleList, &rules.Rule{Query: &query})
	}
	addColumn := func(kind inputKind, expression traceql.Expression) {
		key := columnKey{kind, expression.String()}
		if _, isKnown := plan.columnIndexes[key]; isKnown {
			return
		}
		plan.columnIndexes[key], outputs = len(plan.inputs), append(outputs, expression)
		query := traceql.Query{Filter: True, Function: traceql.FunctionSum, Field: Rewrite(expression)}
		if kind == inputLabel {
			query = traceql.Query{Filter: True, GroupBy: []traceql.GroupItem{{Expression: query.Field}}}
		}
		addInput(input{kind: kind}, query)
	}
	outputs = slices.Clone(outputs)
	traceql.VisitStages(pipeline, func(stage traceql.Stage) {
		switch typed := stage.(type) {
		case traceql.SpansetFilter:
			own, joined := splitCondition(typed.Condition)
			plan.OwnConditions, outputs = append(plan.OwnConditions, own), append(outputs, typed.Condition)
			if len(joined) > 0 {
				plan.joinedFilters |= 1 << typed.Index
				condition := combine(traceql.OperatorAnd, joined...)
				addInput(input{filterIndex: typed.Index}, traceql.Query{Filter: Rewrite(condition)})
				plan.hasOnlyTraceInputs = plan.hasOnlyTraceInputs && !slices.ContainsFunc(traceql.AppendFields(nil, condition), differsBetweenSpans)
			}
		case traceql.Grouping:
			for _, item := range typed.Items {
				addColumn(inputLabel, item.Expression)
			}
		case traceql.AggregateFilter:
			plan.aggregatePrograms[typed.Condition.String()] = match.Compile([]*rules.Rule{{Query: &traceql.Query{Filter: typed.Condition}}})
			for _, aggregate := range typed.Aggregates {
				if aggregate.Argument != nil {
					addColumn(inputNumber, aggregate.Argument)
				}
			}
		}
	})
	plan.secondPass, plan.hasOnlyTraceInputs = match.Compile(ruleList), plan.hasOnlyTraceInputs && len(plan.columnIndexes) == 0
	plan.addFields(outputs)
	return plan
}

func (plan *Plan) addFields(expressions []traceql.Expression) {
	plan.Fields = traceql.AppendFields(nil, traceql.RootCondition)
	for _, expression := range expressions {
		for _, field := range traceql.AppendFields(nil, expression) {
			if field.Text = ""; field.IsJoined() && !slices.Contains(plan.joinedFields, field) {
				plan.joinedFields = append(plan.joinedFields, field)
			}
			if source := field.FindSource(); !source.IsJoined() {
				plan.Fields = append(plan.Fields, source)
			}
		}
	}
}

func differsBetweenSpans(field traceql.Field) bool {
	return !field.IsOfRoot() && field.Scope != traceql.ScopeTrace
}

func beginsWithFilter(stage traceql.Stage) bool {
	switch typed := stage.(type) {
	case traceql.Pipeline:
		return beginsWithFilter(typed[0])
	case traceql.SpansetOperation:
		return beginsWithFilter(typed.Left) && beginsWithFilter(typed.Right)
	}
	_, isFilter := stage.(traceql.SpansetFilter)
	return isFilter
}

// formatJoinedKey returns the attribute key under which a joined span has field.
func formatJoinedKey(field traceql.Field) string { return "\x00" + field.String() }

// Rewrite returns expression, which may be nil, as it is evaluated on the result of Evaluator.JoinSpan.
func Rewrite(expression traceql.Expression) traceql.Expression {
	return traceql.ReplaceFields(expression, func(field traceql.Field) traceql.Field {
		if field.IsJoined() {
			return field.ConvertToAttribute(formatJoinedKey(field))
		}
		return field
	})
}

// splitCondition divides the operands of the top-level && into those that read only the span itself, and the others.
func splitCondition(condition traceql.Expression) (own traceql.Expression, joined []traceql.Expression) {
	if !traceql.HasJoinedField(condition) {
		return condition, nil
	}
	binary, _ := condition.(traceql.Binary)
	if binary.Operator != traceql.OperatorAnd {
		return True, []traceql.Expression{condition}
	}
	leftOwn, leftJoined := splitCondition(binary.Left)
	rightOwn, rightJoined := splitCondition(binary.Right)
	return combine(traceql.OperatorAnd, leftOwn, rightOwn), append(leftJoined, rightJoined...)
}

// combine joins one or more conditions with && or ||.
func combine(operator traceql.Operator, conditions ...traceql.Expression) traceql.Expression {
	combined := conditions[0]
	for _, next := range conditions[1:] {
		isLeftTrue, isRightTrue := isTrue(combined), isTrue(next)
		switch {
		case !isLeftTrue && !isRightTrue:
			combined = traceql.Binary{Operator: operator, Left: combined, Right: next}
		case isLeftTrue == (operator == traceql.OperatorAnd):
			combined = next
		}
	}
	return combined
}

func isTrue(condition traceql.Expression) bool {
	literal, isLiteral := condition.(traceql.Literal)
	return isLiteral && literal == True
}
