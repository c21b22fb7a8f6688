package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// A quantile or distinct residual grows with its spans. Its expanded form has one row per member instead, so a group of
// any size can be merged in constant memory, and split between objects at any row:
//
//	row key                          the span count and the exemplar
//	row key | memberMarker | member  the multiplicity, which a distinct count ignores
//
// All these values are of kindCount, so MergeRows merges them. No group key of a rule is a prefix of another, so a
// group's members follow its first row directly. Every other residual is its own expanded form.
const (
	memberMarker = 0
	// numberKeyBytes is the size of a quantile's member, unless it is a wide integer; see appendNumberKey.
	numberKeyBytes   = 10
	numberOffsetBias = 1 << 15
)

// HasMembers reports whether the rule's residuals differ from their expanded form.
func HasMembers(rule *rules.Rule) bool {
	kinds := kindsByFunction[rule.Query.Function]
	return kinds.residual != kinds.final
}

// AppendGroupEnd appends a key that follows all expanded rows of the row key, and precedes those of the next one.
func AppendGroupEnd(dst, key []byte) []byte { return append(append(dst, key...), memberMarker+1) }

// wrapToInteger converts an integral float in [-2^63, 2^63], modulo 2^64.
func wrapToInteger(value float64) int64 {
	if value >= 1<<63 {
		return math.MinInt64
	}
	return int64(value)
}

// appendNumberKey appends a key in the order of compareStoredNumbers: the nearest float64, and then an int64's
// distance from it, which is at most 512.
func appendNumberKey(dst []byte, number traceql.Number) []byte {
	nearest, offset := number.ToFloat(), int64(0)
	if !number.IsFloat {
		offset = number.Int - wrapToInteger(nearest)
	}
	dst = binary.BigEndian.AppendUint64(dst, encodeFloatKey(nearest))
	if number.Wide != nil {
		return appendWideSuffix(dst, number)
	}
	return binary.BigEndian.AppendUint16(dst, uint16(offset+numberOffsetBias))
}

func decodeNumberKey(key []byte) traceql.Number {
	nearest := decodeFloatKey(binary.BigEndian.Uint64(key))
	if len(key) > numberKeyBytes {
		return decodeWideMagnitude(key[numberKeyBytes:], nearest < 0)
	}
	offset := int64(binary.BigEndian.Uint16(key[8:])) - numberOffsetBias
	if offset == 0 {
		return makeFloat(nearest).Normalize()
	}
	return traceql.Number{Int: wrapToInteger(nearest) + offset}
}

// memberIterator expands a distinct set, or one of the multisets of a quantile residual.
type memberIterator struct {
	key, value []byte
	// rowKeyBytes is the length of the residual's key, which starts key.
	rowKeyBytes int
	// hasFirstRow is true while key and value hold the group's first row, and Next has not returned it.
	hasFirstRow bool
	texts       codec.Decoder
	numbers     multisetReader
	isFloat     bool
	wideNumbers wideReader
	err         error
}

func (rows *memberIterator) Key() []byte   { return rows.key }
func (rows *memberIterator) Value() []byte { return rows.value }

func (rows *memberIterator) Err() error {
	return cmp.Or(rows.texts.Err(), rows.numbers.err, rows.wideNumbers.err, rows.err)
}

func (rows *memberIterator) Next() bool {
	member := header{kind: kindCount, count: 1}
	switch {
	case rows.hasFirstRow:
		rows.hasFirstRow = false
		return true
	case rows.texts.HasMore():
		text := rows.texts.ReadBytes()
		if len(rows.key) > rows.rowKeyBytes && bytes.Compare(rows.key[rows.rowKeyBytes+1:], text) >= 0 {
			rows.err = errors.New("distinct set is not in ascending order")
		}
		rows.key = append(append(rows.key[:rows.rowKeyBytes], memberMarker), text...)
	case rows.numbers.readEntry():
		entry := rows.numbers.entry
		number := traceql.Number{Int: decodeIntegerKey(entry.key)}
		if rows.isFloat {
			number = makeFloat(decodeFloatKey(entry.key))
		}
		rows.key = appendNumberKey(append(rows.key[:rows.rowKeyBytes], memberMarker), number)
		member.count = entry.payload
	case rows.wideNumbers.readEntry():
		entry := rows.wideNumbers.entry
		rows.key, member.count = append(append(rows.key[:rows.rowKeyBytes], memberMarker), entry.key...), entry.count
	default:
		return false
	}
	rows.value = member.appendEncoded(rows.value[:0])
	return rows.err == nil && rows.texts.Err() == nil
}

// ExpandRows returns the expanded form of residuals of rule. It holds the residuals of one key at a time.
func ExpandRows(residuals sortedtable.Iterator, rule *rules.Rule) sortedtable.Iterator {
	if !HasMembers(rule) {
		return residuals
	}
	return &expandIterator{source: residuals, kind: kindsByFunction[rule.Query.Function].residual}
}

// FinalizeResiduals is MergeAndFinalizeRows for all residuals of rule, whose keys may repeat. Its memory is little more
// than the encoded residuals of one key.
func FinalizeResiduals(residuals sortedtable.Iterator, rule *rules.Rule) sortedtable.Iterator {
	rows := ExpandRows(residuals, rule)
	if expanded, isExpanded := rows.(*expandIterator); isExpanded {
		expanded.quantiles = rule.Query.Quantiles
	}
	return FinalizeExpandedRows(MergeRows([]sortedtable.Iterator{rows}), rule)
}

type expandIterator struct {
	sortedtable.Iterator // The expanded rows of key, or nil before the first call of Next.
	source               sortedtable.Iterator
	kind                 valueKind
	hasRow               bool // source is positioned at the first row of the next key.
	key                  []byte
	inputs               []sortedtable.Iterator
	members              []*memberIterator // Reused for each key. inputs holds the first of them.
	// quantiles, unless nil, allows reducer to replace the members.
	quantiles []traceql.Quantile
	reducer   quantileReducer
	err       error
}

func (rows *expandIterator) Err() error { return cmp.Or(rows.source.Err(), rows.err) }

func (rows *expandIterator) Next() bool {
	var err error
	switch {
	case rows.Iterator == nil:
		rows.hasRow = rows.source.Next()
	case rows.Iterator.Next():
		return true
	default:
		err = rows.Iterator.Err()
	}
	if err == nil && rows.hasRow {
		if err = rows.expandNextKey(); err == nil {
			return rows.source.Err() == nil && rows.Next()
		}
	}
	if err != nil {
		rows.err = wrapCorruption(rows.key, err)
	}
	return false
}

func (rows *expandIterator) addInput() *memberIterator {
	if len(rows.inputs) == len(rows.members) {
		rows.members = append(rows.members, &memberIterator{})
	}
	input := rows.members[len(rows.inputs)]
	*input = memberIterator{key: append(input.key[:0], rows.key...), value: input.value[:0], rowKeyBytes: len(rows.key)}
	rows.inputs = append(rows.inputs, input)
	return input
}

func (rows *expandIterator) expandNextKey() error {
	rows.key, rows.inputs = append(rows.key[:0], rows.source.Key()...), rows.inputs[:0]
	rows.reducer.reset(rows.quantiles)
	var spanCount uint64
	for ; rows.hasRow && bytes.Equal(rows.source.Key(), rows.key); rows.hasRow = rows.source.Next() {
		var rowHeader header
		body, err := rowHeader.decodeKind(bytes.Clone(rows.source.Value()), rows.kind)
		if err != nil {
			return err
		}
		rowHeader.kind, spanCount = kindCount, spanCount+rowHeader.count
		input := rows.addInput()
		input.value, input.hasFirstRow = rowHeader.appendEncoded(input.value), true
		if rows.kind == kindDistinctSet {
			input.texts = codec.NewDecoder(body)
		} else if err := rows.reducer.addBody(body); err != nil {
			return err
		}
	}
	bodies := rows.reducer.bodies
	if rows.reducer.isReducible() {
		reduced, err := rows.reducer.appendReduced(nil, spanCount)
		if err != nil {
			return err
		}
		bodies = [][]byte{reduced}
	}
	for index, body := range bodies {
		parts, err := splitQuantileBody(body)
		if err != nil {
			return err
		}
		rows.members[index].numbers.data = parts.integers
		if len(parts.wideIntegers) > 0 {
			rows.addInput().wideNumbers.decoder = codec.NewDecoder(parts.wideIntegers)
		}
		if len(parts.floats) > 0 {
			floatInput := rows.addInput()
			floatInput.numbers.data, floatInput.isFloat = parts.floats, true
		}
	}
	rows.Iterator = sortedtable.Merge(rows.inputs)
	return nil
}

// FinalizeExpandedRows is FinalizeRows for the merged, expanded rows of rule. Its memory does not depend on their size.
func FinalizeExpandedRows(rows sortedtable.Iterator, rule *rules.Rule) sortedtable.Iterator {
	if !HasMembers(rule) {
		return FinalizeRows(rows, func(rules.Version) *rules.Rule { return rule })
	}
	return &memberFinalizer{source: rows, query: rule.Query}
}

type memberFinalizer struct {
	source            sortedtable.Iterator
	query             *traceql.Query
	isStarted, hasRow bool
	selector          quantileSelector
	key, value        []byte
	err               error
}

func (rows *memberFinalizer) Key() []byte   { return rows.key }
func (rows *memberFinalizer) Value() []byte { return rows.value }
func (rows *memberFinalizer) Err() error    { return cmp.Or(rows.source.Err(), rows.err) }

func (rows *memberFinalizer) Next() bool {
	if !rows.isStarted {
		rows.isStarted, rows.hasRow = true, rows.source.Next()
	}
	if !rows.hasRow || rows.err != nil {
		return false
	}
	rows.key = append(rows.key[:0], rows.source.Key()...)
	if err := rows.finalizeGroup(); err != nil {
		rows.err = wrapCorruption(rows.key, err)
	}
	return rows.Err() == nil // After a failed read, the group may have further members.
}

// readMember advances source, and reports whether its row is a member of the current group.
func (rows *memberFinalizer) readMember() bool {
	rows.hasRow = rows.source.Next()
	return rows.hasRow && bytes.HasPrefix(rows.source.Key(), rows.key)
}

func (rows *memberFinalizer) finalizeGroup() error {
	var rowHeader header
	if _, err := rowHeader.decodeKind(rows.source.Value(), kindCount); err != nil {
		return err
	}
	rowHeader.kind = kindsByFunction[rows.query.Function].final
	rows.value = rowHeader.appendEncoded(rows.value[:0])
	if rowHeader.kind == kindQuantiles {
		return rows.appendQuantiles(rowHeader.count)
	}
	var counter distinctCounter
	for rows.readMember() {
		counter.addText(bytes.TrimPrefix(rows.source.Key()[len(rows.key):], []byte{memberMarker}))
	}
	textCount := counter.textCount
	if textCount == 0 || textCount > rowHeader.count {
		return fmt.Errorf("group has %d texts, expected 1 to the span count %d", textCount, rowHeader.count)
	}
	rows.value = appendNumber(rows.value, traceql.Number{Int: int64(textCount)})
	return nil
}

func (rows *memberFinalizer) appendQuantiles(spanCount uint64) error {
	selector := &rows.selector
	ranks := selector.computeRanks(rows.query.Quantiles, spanCount)
	selector.values = resizeBuffer(selector.values, len(ranks))
	var rank uint64
	for rows.readMember() {
		var member header
		if _, err := member.decodeKind(rows.source.Value(), kindCount); err != nil {
			return err
		}
		suffix := rows.source.Key()[len(rows.key):]
		if len(suffix) < 1+numberKeyBytes {
			return fmt.Errorf("member key has %d bytes, expected at least %d", len(suffix), 1+numberKeyBytes)
		}
		for rank += member.count; len(ranks) > 0 && ranks[0].key <= rank; ranks = ranks[1:] {
			selector.values[ranks[0].payload] = decodeNumberKey(suffix[1:])
		}
	}
	for _, value := range selector.values {
		rows.value = appendNumber(rows.value, value)
	}
	return checkValueCount(rank, spanCount)
}
