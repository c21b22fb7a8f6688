package match

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/lazydfa"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// indexEntry makes child a candidate when the term is true.
type indexEntry struct {
	indexTerm
	child int32
}

// rangeEntry is an indexEntry of kind termRange.
type rangeEntry struct {
	bound       traceql.Number
	isInclusive bool
	child       int32
}

// fieldIndex maps the value of one field to the children of one node whose terms are true for it.
type fieldIndex struct {
	field           int32
	classes         classSet // The union of the children's classes.
	isSpanAttribute bool
	keyHash         uint8
	present         []int32
	lowerBounds     []rangeEntry // Ascending.
	upperBounds     []rangeEntry // Descending.
	durationBounds  []int64      // See findDurationBounds.
	patterns        *lazydfa.Set
	patternChildren []int32     // By pattern.
	strings         stringTable // By string, except decimal strings.
	numbers         stringTable // By encodeNumberKey.
}

// encodeNumberKey returns a key that is equal for equal numbers, and for equal codes of one type.
func (v *value) encodeNumberKey() (key [9]byte) {
	number := v.number.Normalize()
	bits := uint64(number.Int)
	if number.IsFloat {
		bits, key[8] = math.Float64bits(number.Float), byte(typeNumber)
	} else if v.isCode() {
		key[8] = byte(v.valueType)
	}
	binary.LittleEndian.PutUint64(key[:], bits)
	return key
}

func (c *compiler) buildFieldIndex(field int32, entries []indexEntry) *fieldIndex {
	definition := &c.program.fields[field]
	index := &fieldIndex{field: field, isSpanAttribute: definition.isSpanAttribute(), keyHash: definition.keyHash}
	childrenByString, childrenByNumber := map[string][]int32{}, map[string][]int32{}
	var patterns []*lazydfa.Pattern
	var comparisons []*expression
	for _, entry := range entries {
		if entry.comparison != nil {
			comparisons = append(comparisons, entry.comparison)
		}
		index.classes |= c.program.nodes[entry.child].classes
		switch entry.kind {
		case termEqual:
			if constant := entry.comparison.right.constant; constant.isNumeric || constant.isCode() {
				key := constant.encodeNumberKey()
				childrenByNumber[string(key[:])] = append(childrenByNumber[string(key[:])], entry.child)
			} else {
				childrenByString[string(constant.data)] = append(childrenByString[string(constant.data)], entry.child)
			}
		case termPattern:
			patterns = append(patterns, entry.comparison.pattern)
			index.patternChildren = append(index.patternChildren, entry.child)
		case termRange:
			index.addRange(entry)
		default:
			index.present = append(index.present, entry.child)
		}
	}
	index.strings, index.numbers = buildStringTable(childrenByString), buildStringTable(childrenByNumber)
	slices.SortFunc(index.lowerBounds, func(a, b rangeEntry) int { return traceql.CompareNumbers(a.bound, b.bound) })
	slices.SortFunc(index.upperBounds, func(a, b rangeEntry) int { return traceql.CompareNumbers(b.bound, a.bound) })
	index.durationBounds = c.findDurationBounds(comparisons...)
	if len(patterns) > 0 {
		index.patterns = lazydfa.NewSet(patterns)
	}
	return index
}

func (index *fieldIndex) addRange(entry indexEntry) {
	operator := entry.comparison.operator
	added := rangeEntry{bound: entry.comparison.right.constant.number, isInclusive: satisfiesOrder(operator, 0), child: entry.child}
	if satisfiesOrder(operator, 1) {
		index.lowerBounds = append(index.lowerBounds, added)
	} else {
		index.upperBounds = append(index.upperBounds, added)
	}
}

// searchChildIndex enqueues the indexed children that are candidates for the current span.
func (e *Evaluator) searchChildIndex(index *childIndex) {
	for _, candidate := range index.fieldIndexes {
		if candidate.classes&e.classes != 0 {
			e.searchFieldIndex(candidate)
		}
	}
	if index.attributeClasses&e.classes == 0 {
		return
	}
	for _, attribute := range e.fields.span.Attributes {
		key, _ := otlp.SplitAttribute(attribute)
		fields, isReferenced := e.program.spanKeys.findList(key)
		if !isReferenced {
			continue
		}
		if candidate := index.attributeIndexes[fields[0]]; candidate != nil && candidate.classes&e.classes != 0 {
			e.searchFieldIndex(candidate)
		}
	}
}

func (e *Evaluator) searchFieldIndex(index *fieldIndex) {
	if index.isSpanAttribute && e.fields.usesAttributeTable() && e.fields.getSpanAttributes().heads[index.keyHash] == 0 {
		return // Most attributes are absent; this avoids loading and resetting their state.
	}
	fieldValue := &e.fields.getState(index.field).value
	if fieldValue.valueType == typeMissing {
		return
	}
	e.enqueueNodes(index.present)
	if !fieldValue.hasElements() {
		e.searchScalar(index, fieldValue)
		return
	}
	elements := fieldValue.getElements()
	for elementIndex := range elements {
		e.searchScalar(index, &elements[elementIndex])
	}
}

func (e *Evaluator) searchScalar(index *fieldIndex, scalar *value) {
	var equalChildren []int32
	switch {
	case scalar.valueType == typeString && !scalar.isNumeric:
		equalChildren, _ = index.strings.findList(scalar.data)
	case len(index.numbers.entries) > 0 && (scalar.isNumeric || scalar.isCode()):
		key := scalar.encodeNumberKey()
		equalChildren, _ = index.numbers.findList(key[:])
	}
	e.enqueueNodes(equalChildren)
	if len(index.lowerBounds)+len(index.upperBounds) > 0 && scalar.isNumeric {
		e.searchBounds(index.lowerBounds, scalar.number, 1)
		e.searchBounds(index.upperBounds, scalar.number, -1)
	}
	if index.patterns != nil && scalar.valueType == typeString {
		e.matchedPatterns = e.patterns.AppendMatches(e.matchedPatterns[:0], index.patterns, scalar.data)
		for _, patternIndex := range e.matchedPatterns {
			e.enqueueNode(index.patternChildren[patternIndex])
		}
	}
}

// searchBounds enqueues the entries for which comparing number with the bound yields expectedOrder, or equality if inclusive.
func (e *Evaluator) searchBounds(entries []rangeEntry, number traceql.Number, expectedOrder int) {
	for index := range entries {
		entry := &entries[index]
		order := computeOrder(number, entry.bound)
		if order == -expectedOrder {
			return
		}
		if order == expectedOrder || entry.isInclusive {
			e.enqueueNode(entry.child)
		}
	}
}
