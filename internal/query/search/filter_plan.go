package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// partsByIntrinsic and partsByScope say where a block stores a field. The former takes precedence.
var (
	partsByIntrinsic = map[traceql.Intrinsic]traceblock.Part{
		traceql.IntrinsicName:                traceblock.PartName,
		traceql.IntrinsicStatus:              traceblock.PartKindAndStatusCode,
		traceql.IntrinsicStatusMessage:       traceblock.PartStatus,
		traceql.IntrinsicKind:                traceblock.PartKindAndStatusCode,
		traceql.IntrinsicDuration:            traceblock.PartTraceIDAndTimes,
		traceql.IntrinsicSpanID:              traceblock.PartSpanIDs,
		traceql.IntrinsicParentID:            traceblock.PartSpanIDs,
		traceql.IntrinsicTraceID:             traceblock.PartTraceIDAndTimes,
		traceql.IntrinsicEventTimeSinceStart: traceblock.PartEventTimes,
	}
	partsByScope = map[traceql.Scope]traceblock.Part{
		traceql.ScopeSpanOrResource:  traceblock.PartAttributeOrResource,
		traceql.ScopeSpan:            traceblock.PartAttribute,
		traceql.ScopeResource:        traceblock.PartResource,
		traceql.ScopeEvent:           traceblock.PartEvents,
		traceql.ScopeLink:            traceblock.PartLinks,
		traceql.ScopeInstrumentation: traceblock.PartScope,
	}
)

// locateField returns the stored field that determines the value of field.
func locateField(field traceql.Field) traceblock.Field {
	part, isListed := partsByIntrinsic[field.Intrinsic]
	if !isListed {
		part = partsByScope[field.Scope]
	}
	if part == traceblock.PartAttribute || part == traceblock.PartAttributeOrResource {
		return traceblock.Field{Part: part, Key: field.Attribute}
	}
	return traceblock.Field{Part: part}
}

func isHeaderPart(part traceblock.Part) bool {
	return part == traceblock.PartResource || part == traceblock.PartScope
}

// isCacheable reports whether spans share values of field, so that a traceblock.Mapping saves work.
func isCacheable(field traceblock.Field) bool {
	return field.Part != traceblock.PartSpanIDs && field.Part != traceblock.PartTraceIDAndTimes
}

// findSingleField reports whether exactly one stored field determines all of fields, and returns it.
func findSingleField(fields []traceql.Field) (stored traceblock.Field, isSingle bool) {
	if len(fields) == 0 {
		return stored, false
	}
	stored = locateField(fields[0])
	return stored, !slices.ContainsFunc(fields, func(field traceql.Field) bool { return locateField(field) != stored })
}

// splitByField returns the operands of a chain of && or ||. It joins those that read the same single cacheable field.
func splitByField(filter traceql.Expression, operator traceql.Operator) (operands []traceql.Expression) {
	indexesByField := map[traceblock.Field]int{}
	var addOperand func(traceql.Expression)
	addOperand = func(operand traceql.Expression) {
		if binary, isBinary := operand.(traceql.Binary); isBinary && binary.Operator == operator {
			addOperand(binary.Left)
			addOperand(binary.Right)
			return
		}
		if field, isSingle := findSingleField(traceql.AppendFields(nil, operand)); isSingle && isCacheable(field) {
			if index, isKnown := indexesByField[field]; isKnown {
				operands[index] = traceql.Binary{Operator: operator, Left: operands[index], Right: operand}
				return
			}
			indexesByField[field] = len(operands)
		}
		operands = append(operands, operand)
	}
	addOperand(filter)
	return operands
}

// rankCost is lowest for a condition on the kind and status, and highest for one that may decompress a resource.
func rankCost(condition traceql.Expression) int {
	switch field, isSingle := findSingleField(traceql.AppendFields(nil, condition)); {
	case isSingle && field.Part == traceblock.PartKindAndStatusCode:
		return 0
	case isRootCondition(condition):
		return 0
	case isSingle && field.Part != traceblock.PartResource && field.Part != traceblock.PartAttributeOrResource:
		return 1
	}
	return 2
}

// planFilter returns a test of the spans of one scan. It divides filter into conditions on one stored field each, whose
// results the scan caches by value. Any other condition is evaluated for each span that reaches it.
func planFilter(filter traceql.Expression, getTest testCache) func(*traceblock.Cursor) bool {
	fields := traceql.AppendFields(nil, filter)
	field, isSingle := findSingleField(fields)
	binary, _ := filter.(traceql.Binary)
	if isOr := binary.Operator == traceql.OperatorOr; (!isSingle || !isCacheable(field)) && (isOr || binary.Operator == traceql.OperatorAnd) {
		var tests []func(*traceblock.Cursor) bool
		operands := splitByField(filter, binary.Operator)
		slices.SortStableFunc(operands, func(left, right traceql.Expression) int { return rankCost(left) - rankCost(right) })
		for _, operand := range operands {
			tests = append(tests, planFilter(operand, getTest))
		}
		return func(cursor *traceblock.Cursor) bool {
			for _, test := range tests {
				if test(cursor) == isOr {
					return isOr
				}
			}
			return !isOr
		}
	}
	if test := planDirectTest(binary); test != nil {
		return test
	}
	testSpan := getTest(filter)
	switch {
	case isSingle:
		return (&traceblock.Predicate{Field: field, Compute: testSpan}).Evaluate
	case len(fields) == 0:
		isTrue := testSpan(&otlp.Span{Envelope: new(otlp.Envelope)})
		return func(*traceblock.Cursor) bool { return isTrue }
	}
	return func(cursor *traceblock.Cursor) bool { return testSpan(cursor.LoadSpan()) }
}

func isRootCondition(condition traceql.Expression) bool {
	return condition.String() == traceql.RootCondition.String()
}

// computeDuration returns the value of the field duration.
func computeDuration(startUnixNanos, endUnixNanos uint64) int64 {
	return int64(min(endUnixNanos-min(startUnixNanos, endUnixNanos), math.MaxInt64))
}

// planDirectTest returns a test that does not load the span, or nil. It serves the frequent conditions whose results
// cannot be cached by value.
func planDirectTest(condition traceql.Binary) func(*traceblock.Cursor) bool {
	field, _ := condition.Left.(traceql.Field)
	literal, _ := condition.Right.(traceql.Literal)
	if field.Intrinsic == traceql.IntrinsicParentID && isRootCondition(condition) {
		return func(cursor *traceblock.Cursor) bool {
			_, parentID := cursor.GetSpanIDs()
			return parentID == otlp.SpanID{}
		}
	}
	isTrueByOrder, isOrdering := map[traceql.Operator][3]bool{
		traceql.OperatorLess: {true}, traceql.OperatorLessOrEqual: {true, true},
		traceql.OperatorGreater: {2: true}, traceql.OperatorGreaterOrEqual: {1: true, 2: true},
	}[condition.Operator]
	if !isOrdering || field.Intrinsic != traceql.IntrinsicDuration || literal.Type != traceql.TypeNumber || literal.Number.IsFloat {
		return nil
	}
	return func(cursor *traceblock.Cursor) bool {
		return isTrueByOrder[cmp.Compare(computeDuration(cursor.GetStartUnixNanos(), cursor.EndUnixNanos), literal.Number.Int)+1]
	}
}
