package search

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// comparedIntrinsics are compared besides the attributes of the span, its resource and its events.
var comparedIntrinsics = [][]traceql.Intrinsic{
	{traceql.IntrinsicName}, {traceql.IntrinsicKind, traceql.IntrinsicStatus}, {traceql.IntrinsicStatusMessage},
}

// comparisonAdder adds each attribute of a span to its side of compare().
type comparisonAdder struct {
	*spanCounter
	isSelected func(*traceblock.Cursor) bool
	sides      [2]*comparedSide // The baseline and the selection.
	values     []*tracemetrics.ValueSet
}

// comparedSide finds the values of the spans of one side.
type comparedSide struct {
	name  string
	tally *tracemetrics.Tally
	// fields has the resource, the events and the intrinsics.
	fields     []*traceblock.Mapping[*tracemetrics.ValueSet]
	attributes traceblock.AttributeMapping[*tracemetrics.ValueSet]
	// prefixes caches the results of tracemetrics.AppendValuePrefix by scope and key.
	prefixes [traceql.ScopeEvent + 1]map[string][]byte
	key      []byte
}

func newComparisonAdder(counter *spanCounter, projection *traceblock.Projection, joinSpan func(*otlp.Span) *otlp.Span) *comparisonAdder {
	adder, selection := &comparisonAdder{spanCounter: counter}, counter.Comparison.Selection
	if traceql.HasJoinedField(selection) {
		test := compileTest(spanset.Rewrite(selection), counter.scan.checkDeadline)
		adder.isSelected = func(cursor *traceblock.Cursor) bool { return test(joinSpan(cursor.LoadSpan())) }
	} else {
		adder.isSelected = planFilter(selection, newTestCache(counter.scan.checkDeadline))
	}
	for index, name := range []string{tracemetrics.SideBaseline, tracemetrics.SideSelection} {
		adder.sides[index] = newComparedSide(name, counter.tally)
	}
	projection.AddField(traceblock.Field{Part: traceblock.PartAttributeKeys})
	for _, mapping := range adder.sides[0].fields {
		projection.AddField(mapping.Field)
	}
	return adder
}

func newComparedSide(name string, tally *tracemetrics.Tally) *comparedSide {
	const resourceAttributesField, eventAttributesField = 1, 3
	side := &comparedSide{name: name, tally: tally}
	for scope := range side.prefixes {
		side.prefixes[scope] = map[string][]byte{}
	}
	addField := func(field traceblock.Field, listGroups func(*otlp.Span) []tracemetrics.Group) {
		side.fields = append(side.fields, &traceblock.Mapping[*tracemetrics.ValueSet]{
			Field: field, Compute: func(span *otlp.Span) *tracemetrics.ValueSet { return tally.InternValueSet(listGroups(span)...) },
		})
	}
	addField(traceblock.Field{Part: traceblock.PartResource}, func(span *otlp.Span) []tracemetrics.Group {
		return side.listGroups(traceql.ScopeResource, resourceAttributesField, span.Envelope.Resource)
	})
	addField(traceblock.Field{Part: traceblock.PartEvents}, func(span *otlp.Span) []tracemetrics.Group {
		return side.listGroups(traceql.ScopeEvent, eventAttributesField, span.Events...)
	})
	for _, intrinsics := range comparedIntrinsics {
		var fields []traceql.Field
		for _, intrinsic := range intrinsics {
			fields = append(fields, traceql.Field{Scope: traceql.ScopeSpan, Intrinsic: intrinsic})
		}
		evaluator := compileFilter(trueLiteral, fields...)
		addField(locateField(fields[0]), func(span *otlp.Span) (groups []tracemetrics.Group) {
			for index, text := range match.DecodeGroupKey(evaluator.Evaluate(span)[0].GroupKey) {
				groups = side.appendGroup(groups, tracemetrics.AppendValuePrefix(nil, name, fields[index].String()), []byte(text))
			}
			return groups
		})
	}
	side.attributes.Compute = func(attribute []byte) *tracemetrics.ValueSet {
		var groups [1]tracemetrics.Group
		return tally.InternValueSet(side.appendAttribute(groups[:0], traceql.ScopeSpan, attribute)...)
	}
	side.attributes.FindRareResult = func(key []byte) (*tracemetrics.ValueSet, bool) {
		set := tally.FindOmittedSet(side.prefixes[traceql.ScopeSpan][string(key)])
		return set, set != nil
	}
	return side
}

// appendGroup appends nothing for an empty text.
func (side *comparedSide) appendGroup(groups []tracemetrics.Group, prefix, text []byte) []tracemetrics.Group {
	if len(text) == 0 {
		return groups
	}
	side.key = codec.AppendBytes(append(side.key[:0], prefix...), text)
	return append(groups, side.tally.InternGroup(side.key))
}

// appendAttribute takes a KeyValue.
func (side *comparedSide) appendAttribute(groups []tracemetrics.Group, scope traceql.Scope, attribute []byte) []tracemetrics.Group {
	key, anyValue := otlp.SplitAttribute(attribute)
	text := match.FormatAnyValue(anyValue)
	prefix, isCached := side.prefixes[scope][string(key)]
	if !isCached && len(text) > 0 {
		prefix = tracemetrics.AppendValuePrefix(nil, side.name, traceql.Field{Scope: scope, Attribute: string(key)}.String())
		side.prefixes[scope][string(key)] = prefix
	}
	return side.appendGroup(groups, prefix, text)
}

// listGroups returns those of the attributes of messages.
func (side *comparedSide) listGroups(scope traceql.Scope, attributesField int, messages ...[]byte) (groups []tracemetrics.Group) {
	for _, message := range messages {
		for attribute := range otlp.IterateField(message, attributesField) {
			groups = side.appendAttribute(groups, scope, attribute)
		}
	}
	return groups
}

func (adder *comparisonAdder) addSpan(cursor *traceblock.Cursor) {
	comparison, start, side := adder.Comparison, int64(cursor.GetStartUnixNanos()), adder.sides[0]
	if (comparison.EndUnixNanos == 0 || comparison.StartUnixNanos <= start && start < comparison.EndUnixNanos) && adder.isSelected(cursor) {
		side = adder.sides[1]
	}
	adder.values = side.attributes.AppendResults(adder.values[:0], cursor)
	for _, mapping := range side.fields {
		adder.values = append(adder.values, mapping.Evaluate(cursor))
	}
	adder.tally.AddValues(adder.values, &adder.span)
}
