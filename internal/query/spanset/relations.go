package spanset

import "github.com/spanfold/spanfold/internal/rules/traceql"

var inverseRelations = [...]traceql.Relation{
	traceql.RelationDescendant: traceql.RelationAncestor, traceql.RelationAncestor: traceql.RelationDescendant,
	traceql.RelationChild: traceql.RelationParent, traceql.RelationParent: traceql.RelationChild,
	traceql.RelationSibling: traceql.RelationSibling,
}

// markSet maps spans to values, and is emptied in constant time.
type markSet struct {
	marks      []mark
	generation uint32
}

type mark struct {
	generation uint32
	value      int32
}

func (set *markSet) clearMarks(spanCount int) {
	if set.generation++; len(set.marks) < spanCount || set.generation == 0 {
		set.marks, set.generation = resetTable(set.marks, max(spanCount, len(set.marks))), 1
	}
}

// getValue returns 0 for noSpan, and for a span without a mark.
func (set *markSet) getValue(index int32) int32 {
	if index == noSpan || set.marks[index].generation != set.generation {
		return 0
	}
	return set.marks[index].value
}

func (set *markSet) setValue(index, value int32) {
	if index != noSpan {
		set.marks[index] = mark{generation: set.generation, value: value}
	}
}

// selectRelated returns the spans of right that have relation to a span of left, or if isNegated, to none.
// It visits no span of the trace more than twice.
func (e *Evaluator) selectRelated(relation traceql.Relation, left, right []int32, isNegated bool) []int32 {
	e.linkParents()
	marks, parents := &e.marks, e.parents
	marks.clearMarks(len(e.nodes))
	for _, index := range left {
		switch parent := parents[index]; relation {
		case traceql.RelationAncestor:
			for ; parent != noSpan && marks.getValue(parent) == 0; parent = parents[parent] {
				marks.setValue(parent, 1)
			}
		case traceql.RelationParent:
			marks.setValue(parent, 1)
		case traceql.RelationSibling: // The mark is the only such child plus 1, or -1 for several.
			if marks.getValue(parent) != 0 {
				index = -2
			}
			marks.setValue(parent, index+1)
		default:
			marks.setValue(index, 1)
		}
	}
	return e.selectSpans(right, func(index int32) bool {
		switch relation {
		case traceql.RelationDescendant:
			return e.hasMarkedAncestor(index) != isNegated
		case traceql.RelationChild:
			return marks.getValue(parents[index]) != 0 != isNegated
		case traceql.RelationSibling:
			child := marks.getValue(parents[index])
			return (child != 0 && child != index+1) != isNegated
		default:
			return marks.getValue(index) != 0 != isNegated
		}
	})
}

// hasMarkedAncestor reports whether an ancestor has the mark 1. It marks the spans between with 1, or else with -1.
func (e *Evaluator) hasMarkedAncestor(index int32) bool {
	last := e.parents[index]
	for ; last != noSpan && e.marks.getValue(last) == 0; last = e.parents[last] {
		e.marks.setValue(last, -1)
	}
	if e.marks.getValue(last) != 1 {
		return false
	}
	for between := e.parents[index]; between != last; between = e.parents[between] {
		e.marks.setValue(between, 1)
	}
	return true
}

// selectSpans allocates its result in e.arena.
func (e *Evaluator) selectSpans(spans []int32, isSelected func(int32) bool) []int32 {
	e.reserveSpans(len(spans))
	start := len(e.arena)
	for _, index := range spans {
		if isSelected(index) {
			e.arena = append(e.arena, index)
		}
	}
	return e.arena[start:len(e.arena):len(e.arena)]
}

// reserveSpans replaces a full arena without copying it, so the lists of finished stages can be collected.
func (e *Evaluator) reserveSpans(count int) {
	const minArenaLength = 4 << 10
	if cap(e.arena)-len(e.arena) < count {
		e.arena = make([]int32, 0, max(count, minArenaLength))
	}
}

// uniteSpans returns the ascending union of two ascending lists.
func (e *Evaluator) uniteSpans(left, right []int32) []int32 {
	e.reserveSpans(len(left) + len(right))
	start := len(e.arena)
	for len(left) > 0 && len(right) > 0 {
		lowest := min(left[0], right[0])
		e.arena, left, right = append(e.arena, lowest), left[toInteger(left[0] == lowest):], right[toInteger(right[0] == lowest):]
	}
	e.arena = append(append(e.arena, left...), right...)
	return e.arena[start:len(e.arena):len(e.arena)]
}
