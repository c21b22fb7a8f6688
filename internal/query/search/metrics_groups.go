package search

import (
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// This file finds the group and the value of a span that a metrics query counts.

var missingNumber = traceql.Number{IsFloat: true, Float: math.NaN()}

// newSpanAdder returns a function that adds spanCounter.span to the tally. It adds the fields that it reads to projection.
// joinSpan is nil without a plan. All calls must have one cursor.
func (counter *spanCounter) newSpanAdder(projection *traceblock.Projection, joinSpan func(*otlp.Span) *otlp.Span) func(*traceblock.Cursor) {
	usesMappings := true
	for _, output := range counter.outputs {
		fields := traceql.AppendFields(nil, output)
		_, isSingle := findSingleField(fields)
		// The filter and the other outputs select the event or link that an output reads.
		usesMappings = usesMappings && isSingle && !slices.ContainsFunc(fields, isMessageField) && !traceql.HasJoinedField(output)
		for _, field := range slices.DeleteFunc(fields, traceql.Field.IsJoined) {
			projection.AddField(locateField(field))
		}
	}
	switch {
	case counter.Comparison != nil:
		return newComparisonAdder(counter, projection, joinSpan).addSpan
	case usesMappings && counter.Aggregation.Query.Function != traceql.FunctionCountDistinct:
		return newCachedAdder(counter).addSpan
	}
	query := counter.Aggregation.Query
	query.Filter, query.Field, query.GroupBy = trueLiteral, spanset.Rewrite(query.Field), slices.Clone(query.GroupBy)
	if slices.ContainsFunc(traceql.AppendFields(nil, counter.spanCondition), isMessageField) {
		query.Filter = counter.spanCondition
	}
	for index, item := range query.GroupBy {
		query.GroupBy[index].Expression = spanset.Rewrite(item.Expression)
	}
	evaluator := counter.newEvaluator(query)
	return func(cursor *traceblock.Cursor) {
		span := cursor.LoadSpan()
		if joinSpan != nil {
			span = joinSpan(span)
		}
		for _, found := range evaluator.Evaluate(span) {
			group := counter.tally.InternGroup(found.GroupKey)
			if query.Function == traceql.FunctionCountDistinct {
				counter.tally.AddText(group, found.Text, &counter.span)
				continue
			}
			if query.Field != nil {
				counter.span.Value = found.Number
			}
			counter.tally.AddSpan(group, &counter.span)
		}
	}
}

func isMessageField(field traceql.Field) bool {
	return field.Scope == traceql.ScopeEvent || field.Scope == traceql.ScopeLink
}

func (counter *spanCounter) newEvaluator(query traceql.Query) *match.Evaluator {
	evaluator := match.NewEvaluator(match.Compile([]*rules.Rule{{Query: &query}}))
	evaluator.SetDeadlineCheck(counter.scan.checkDeadline)
	return evaluator
}

// mapField returns a mapping for an expression of one stored field. convert gets the matches of query.
func mapField[Result any](
	counter *spanCounter, expression traceql.Expression, query traceql.Query, convert func([]match.Match) Result,
) *traceblock.Mapping[Result] {
	field, _ := findSingleField(traceql.AppendFields(nil, expression))
	query.Filter = trueLiteral
	evaluator := counter.newEvaluator(query)
	return &traceblock.Mapping[Result]{Field: field, Compute: func(span *otlp.Span) Result { return convert(evaluator.Evaluate(span)) }}
}

// cachedAdder evaluates the argument and each item of by() once per stored value.
type cachedAdder struct {
	*spanCounter
	argument *traceblock.Mapping[traceql.Number] // Nil for the duration, and without an argument.
	items    []*traceblock.Mapping[int32]        // Their results are indexes in labels.
	// labels are encoded as in a group key. Index 0 is the empty list of labels.
	labels       []string
	labelIndexes map[string]int32
	// A prefix is a list of labels. Its number is that of its only label, or else negative.
	prefixes map[uint64]int32 // By the numbers of a prefix and of the next label.
	// singleGroups and combinedGroups have the Group plus 1, or 0, by the number of a prefix and by its negation.
	singleGroups, combinedGroups []tracemetrics.Group
}

func newCachedAdder(counter *spanCounter) *cachedAdder {
	adder := &cachedAdder{
		spanCounter: counter, labels: []string{""}, labelIndexes: map[string]int32{}, prefixes: map[uint64]int32{},
		singleGroups: make([]tracemetrics.Group, 1), combinedGroups: make([]tracemetrics.Group, 1),
	}
	query := &counter.Aggregation.Query
	if field, _ := query.Field.(traceql.Field); query.Field != nil && field.Intrinsic != traceql.IntrinsicDuration {
		adder.argument = mapField(counter, query.Field, traceql.Query{Function: traceql.FunctionSum, Field: query.Field}, func(matches []match.Match) traceql.Number {
			if len(matches) == 0 {
				return missingNumber
			}
			return matches[0].Number
		})
	}
	for index, item := range query.GroupBy {
		adder.items = append(adder.items, mapField(counter, item.Expression, traceql.Query{GroupBy: query.GroupBy[index : index+1]}, adder.internLabel))
	}
	return adder
}

func (adder *cachedAdder) internLabel(matches []match.Match) int32 {
	index, isKnown := adder.labelIndexes[string(matches[0].GroupKey)]
	if !isKnown {
		index, adder.labels = int32(len(adder.labels)), append(adder.labels, string(matches[0].GroupKey))
		adder.labelIndexes[adder.labels[index]], adder.singleGroups = index, append(adder.singleGroups, 0)
	}
	return index
}

func (adder *cachedAdder) addSpan(cursor *traceblock.Cursor) {
	if adder.argument != nil {
		if adder.span.Value = adder.argument.Evaluate(cursor); adder.span.Value.IsNaN() {
			return
		}
	}
	var prefix int32
	for position, item := range adder.items {
		label := item.Evaluate(cursor)
		if position == 0 {
			prefix = label
			continue
		}
		key := uint64(prefix)<<32 | uint64(label)
		if prefix = adder.prefixes[key]; prefix == 0 {
			prefix, adder.combinedGroups = -int32(len(adder.combinedGroups)), append(adder.combinedGroups, 0)
			adder.prefixes[key] = prefix
		}
	}
	group := &adder.singleGroups[max(prefix, 0)]
	if prefix < 0 {
		group = &adder.combinedGroups[-prefix]
	}
	if *group == 0 {
		var key []byte
		for _, item := range adder.items {
			label := item.Evaluate(cursor)
			key = append(key, adder.labels[label]...)
		}
		*group = adder.tally.InternGroup(key) + 1
	}
	adder.tally.AddSpan(*group-1, &adder.span)
}
