package spanset

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// workPerCheck is the number of span visits between two calls of checkDeadline.
const workPerCheck = 1 << 16

var (
	missingNumber = traceql.Number{IsFloat: true, Float: math.NaN()}
	emptySpan     = &otlp.Span{Envelope: new(otlp.Envelope)}
)

// Spanset is a nonempty set of the spans of one trace.
type Spanset struct {
	Spans []int32 // Ascending indexes in the order of the Trace.
	last  *Attribute
}

// Attribute is the label of an item of by(), or the value of an aggregate.
type Attribute struct {
	Key      string
	Text     string
	Number   traceql.Number
	IsNumber bool

	previous *Attribute
}

// ListAttributes returns the attributes in the order of their stages.
func (set Spanset) ListAttributes() (attributes []Attribute) {
	for attribute := set.last; attribute != nil; attribute = attribute.previous {
		attributes = append(attributes, *attribute)
	}
	slices.Reverse(attributes)
	return attributes
}

func (e *Evaluator) addAttribute(set *Spanset, attribute Attribute) {
	attribute.previous, set.last = set.last, &attribute
	e.err = cmp.Or(e.err, e.chargeBytes(int(unsafe.Sizeof(attribute))+len(attribute.Text)))
}

// newList avoids an allocation per stage of a trace without groups.
func (e *Evaluator) newList(set Spanset) []Spanset {
	const capacity = 256
	if len(e.sets) == cap(e.sets) {
		e.sets = make([]Spanset, 0, capacity)
	}
	e.sets = append(e.sets, set)
	return slices.Clip(e.sets[len(e.sets)-1:])
}

func (e *Evaluator) appendSpanset(list []Spanset, set Spanset) []Spanset {
	switch {
	case len(set.Spans) == 0:
		return list
	case len(list) == 0:
		return e.newList(set)
	}
	return append(list, set)
}

// applyStage does not modify inputs. After a failure, which e.err holds, its result is arbitrary.
func (e *Evaluator) applyStage(stage traceql.Stage, inputs []Spanset) (outputs []Spanset) {
	switch typed := stage.(type) {
	case traceql.Pipeline:
		for _, nested := range typed {
			inputs = e.applyStage(nested, inputs)
		}
		return inputs
	case traceql.Selection:
		return inputs
	case traceql.Coalescing:
		return e.appendSpanset(nil, Spanset{Spans: e.UniteSpansets(inputs)})
	}
	for position := 0; position < len(inputs) && e.err == nil; position++ {
		set := inputs[position]
		e.uncheckedWork += len(set.Spans)
		switch typed := stage.(type) {
		case traceql.SpansetFilter:
			set.Spans = e.selectSpans(set.Spans, func(index int32) bool { return e.nodes[index].Filters>>typed.Index&1 != 0 })
			outputs = e.appendSpanset(outputs, set)
		case traceql.SpansetOperation:
			set.Spans = e.applyOperation(typed, inputs[position:position+1])
			outputs = e.appendSpanset(outputs, set)
			e.uncheckedWork += len(e.nodes)
		case traceql.Grouping:
			outputs = append(outputs, e.divideSpanset(set, typed.Items)...)
		case traceql.AggregateFilter:
			if e.testAggregates(&set, typed) {
				outputs = e.appendSpanset(outputs, set)
			}
		}
		if e.uncheckedWork >= workPerCheck {
			e.uncheckedWork, e.err = 0, cmp.Or(e.err, e.checkDeadline())
		}
	}
	return outputs
}

// UniteSpansets returns the ascending spans of the disjoint spansets of one stage.
func (e *Evaluator) UniteSpansets(sets []Spanset) (spans []int32) {
	if len(sets) == 1 {
		return sets[0].Spans
	}
	for _, set := range sets {
		spans = append(spans, set.Spans...)
	}
	slices.Sort(spans)
	return spans
}

func (e *Evaluator) applyOperation(operation traceql.SpansetOperation, input []Spanset) []int32 {
	left, right := e.UniteSpansets(e.applyStage(operation.Left, input)), e.UniteSpansets(e.applyStage(operation.Right, input))
	switch {
	case operation.Relation != traceql.RelationEither && (len(right) == 0 || len(left) == 0 && !operation.IsNegated):
		return nil
	case operation.Relation <= traceql.RelationEither:
		return e.uniteSpans(left, right)
	}
	related := e.selectRelated(operation.Relation, left, right, operation.IsNegated)
	if operation.IsUnion && len(related) > 0 {
		return e.uniteSpans(related, e.selectRelated(inverseRelations[operation.Relation], right, left, false))
	}
	return related
}

// divideSpanset returns the groups in the order of their first spans.
func (e *Evaluator) divideSpanset(set Spanset, items []traceql.GroupItem) (groups []Spanset) {
	if len(items) == 0 {
		return e.newList(set)
	}
	labels := e.columns[e.plan.columnIndexes[columnKey{inputLabel, items[0].Expression.String()}]].labels
	var parts []Spanset
	e.marks.clearMarks(len(e.labels))
	for _, index := range set.Spans {
		if e.marks.getValue(labels[index]) == 0 {
			parts = append(parts, Spanset{last: set.last})
			e.marks.setValue(labels[index], int32(len(parts)))
			text := match.DecodeGroupKey([]byte(e.labels[labels[index]]))[0]
			e.addAttribute(&parts[len(parts)-1], Attribute{Key: "by(" + items[0].Key + ")", Text: text})
		}
		if e.err != nil {
			return nil
		}
		part := &parts[e.marks.getValue(labels[index])-1]
		part.Spans = append(part.Spans, index)
	}
	for _, part := range parts {
		groups = append(groups, e.divideSpanset(part, items[1:])...)
	}
	return groups
}

// testAggregates adds the aggregates to a set that satisfies filter.
func (e *Evaluator) testAggregates(set *Spanset, filter traceql.AggregateFilter) bool {
	text, state := filter.Condition.String(), &e.join
	if e.conditions[text] == nil {
		e.conditions[text] = match.NewEvaluator(e.plan.aggregatePrograms[text])
	}
	state.beginAttributes()
	values := make([]traceql.Number, 0, 4)
	for position, aggregate := range filter.Aggregates {
		values = append(values, e.computeAggregate(aggregate, set.Spans))
		state.addAttribute(aggregate.Key, state.encodeNumber(values[position]))
	}
	state.span = otlp.Span{Envelope: emptySpan.Envelope, Attributes: state.attributeList}
	if len(e.conditions[text].Evaluate(&state.span)) == 0 {
		return false
	}
	for position, value := range values {
		if !value.IsNaN() {
			e.addAttribute(set, Attribute{Key: filter.Aggregates[position].Key, Number: value, IsNumber: true})
		}
	}
	return true
}

// computeAggregate ignores the spans without a numeric argument, and returns NaN if all are such.
func (e *Evaluator) computeAggregate(aggregate traceql.Aggregate, spans []int32) traceql.Number {
	if aggregate.Function == traceql.FunctionCount {
		return traceql.Number{Int: int64(len(spans))}
	}
	numbers := e.columns[e.plan.columnIndexes[columnKey{inputNumber, aggregate.Argument.String()}]].numbers
	result, valueCount := missingNumber, 0
	for _, index := range spans {
		number := numbers[index]
		if number.IsNaN() {
			continue
		}
		switch valueCount++; {
		case valueCount == 1, aggregate.Function == traceql.FunctionMin && traceql.CompareNumbers(number, result) < 0,
			aggregate.Function == traceql.FunctionMax && traceql.CompareNumbers(number, result) > 0:
			result = number
		case aggregate.Function == traceql.FunctionSum || aggregate.Function == traceql.FunctionAverage:
			result = addNumbers(result, number)
		}
	}
	if aggregate.Function == traceql.FunctionAverage {
		return traceql.Number{IsFloat: true, Float: result.ToFloat() / float64(valueCount)}
	}
	return result
}

// addNumbers returns a float if an operand is one, or the sum overflows.
func addNumbers(left, right traceql.Number) traceql.Number {
	if sum := left.Int + right.Int; !left.IsFloat && !right.IsFloat && (sum > left.Int) == (right.Int > 0) {
		return traceql.Number{Int: sum}
	}
	return traceql.Number{IsFloat: true, Float: left.ToFloat() + right.ToFloat()}
}
