package spanbatch

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

// spanScratch holds the fields of the span that AppendSpan is adding, in the order in which it finds them.
type spanScratch struct {
	columns      [256]ColumnID
	codes        [256]Code
	hashes       [MaxAttributeCount]uint32 // Of the span's attributes.
	fieldIndexes [256]uint8                // By column of the span's shape.
	fieldCount   uint8
	// columnHash is the sum of the columns' hashes, so it does not depend on their order.
	columnHash uint64
	value      []byte
	eventBody  []byte

	envelopeSequence uint64 // Of resource and scope.
	resource, scope  Code
}

// AppendSpan adds a validated span without a Defect. It copies what it retains.
func (batch *Batch) AppendSpan(span *otlp.Span) { _ = batch.ValidateAndAppendSpan(span) }

// ValidateAndAppendSpan is AppendSpan for a span of otlp.Scanner.ValidateExceptAttributes. It validates only the
// attributes that the batch does not have yet. After otlp.ErrMalformedAttribute it has added no row.
func (batch *Batch) ValidateAndAppendSpan(span *otlp.Span) error {
	scratch := &batch.scratch
	if sequence := span.Envelope.Sequence; sequence != scratch.envelopeSequence || sequence == 0 {
		batch.setEnvelope(span.Envelope)
	}
	scratch.fieldCount, scratch.columnHash = 0, uint64(span.StatusCode)
	nameKey := computeKey(uint32(ColumnName), span.Name)
	hasColumns := len(span.Attributes) <= MaxAttributeCount && batch.ColumnCount() < maxColumnCount
	if hasColumns {
		batch.prefetchFields(span.Attributes, nameKey)
	}
	batch.addFixedFields(span, nameKey)
	fixedCount, fixedHash := scratch.fieldCount, scratch.columnHash
	if hasColumns {
		if len(span.Attributes) > 1 {
			batch.addField(ColumnAttributeOrder, 0) // finishRow sets the code.
		}
		if batch.addAttributeFields(span.Attributes) && batch.finishRow(span) {
			return nil
		}
	}
	if !otlp.AreValidAttributes(span.Attributes) {
		return otlp.ErrMalformedAttribute
	}
	scratch.fieldCount, scratch.columnHash = fixedCount, fixedHash
	batch.addRepeatedField(ColumnRawAttributes, attributesField, span.Attributes)
	batch.finishRow(span)
	return nil
}

func (batch *Batch) setEnvelope(envelope *otlp.Envelope) {
	scratch := &batch.scratch
	scratch.envelopeSequence = envelope.Sequence
	scratch.value = AppendHeader(scratch.value[:0], envelope.Resource, envelope.ResourceSchemaURL)
	scratch.resource = batch.AddValue(ColumnResource, scratch.value)
	scratch.value = AppendHeader(scratch.value[:0], envelope.Scope, envelope.ScopeSchemaURL)
	scratch.scope = batch.AddValue(ColumnScope, scratch.value)
}

// AppendHeader appends a value of ColumnResource or ColumnScope.
func AppendHeader(buffer, body, schemaURL []byte) []byte {
	return append(codec.AppendBytes(buffer, schemaURL), body...)
}

// SplitHeader reverses AppendHeader.
func SplitHeader(value []byte) (body, schemaURL []byte) {
	decoder := codec.NewDecoder(value)
	schemaURL = decoder.ReadBytes()
	return decoder.ReadRemaining(), schemaURL
}

func (batch *Batch) addField(column ColumnID, code Code) {
	scratch, state := &batch.scratch, &batch.columnStates[column]
	index := scratch.fieldCount
	scratch.columns[index], scratch.codes[index], state.fieldIndex = column, code, index
	scratch.fieldCount, scratch.columnHash = index+1, scratch.columnHash+state.hash
}

func (batch *Batch) addNonemptyField(column ColumnID, value []byte) {
	if len(value) > 0 {
		batch.addField(column, batch.AddValue(column, value))
	}
}

func (batch *Batch) addRepeatedField(column ColumnID, number protowire.Number, messages [][]byte) {
	value := batch.scratch.value[:0]
	for _, message := range messages {
		value = appendBytesField(value, number, message)
	}
	batch.scratch.value = value
	batch.addNonemptyField(column, value)
}

func (batch *Batch) addFixedFields(span *otlp.Span, nameKey stringKey) {
	batch.addField(ColumnScope, batch.scratch.scope)
	if len(span.Name) > 0 && batch.isIndexed(ColumnName) {
		batch.addField(ColumnName, batch.addIndexedValue(ColumnName, span.Name, nameKey))
	} else {
		batch.addNonemptyField(ColumnName, span.Name)
	}
	if span.Status != nil {
		batch.addField(ColumnStatus, batch.AddValue(ColumnStatus, span.Status))
	}
	if len(span.Events) > 0 {
		batch.addEventFields(span)
	}
	if len(span.Links) > 0 {
		batch.addRepeatedField(ColumnLinks, linksField, span.Links)
	}
	batch.addNonemptyField(ColumnOtherFields, span.OtherFields)
}

// addEventFields separates the events' times, which never repeat, from the rest of the events, which often does.
func (batch *Batch) addEventFields(span *otlp.Span) {
	scratch := &batch.scratch
	scratch.value = scratch.value[:0]
	for _, event := range span.Events {
		scratch.eventBody = otlp.AppendEventWithoutTime(scratch.eventBody[:0], event)
		scratch.value = appendBytesField(scratch.value, eventsField, scratch.eventBody)
	}
	batch.addNonemptyField(ColumnEvents, scratch.value)
	scratch.value = scratch.value[:0]
	for _, event := range span.Events {
		offset := otlp.DecodeEvent(event).TimeUnixNanos - span.StartUnixNanos
		scratch.value = binary.AppendVarint(scratch.value, int64(offset))
	}
	batch.addField(ColumnEventTimes, batch.addLiteral(ColumnEventTimes, scratch.value))
}

// finishRow appends the row of the fields in batch.scratch. It reports false, and adds none, if a key repeats.
func (batch *Batch) finishRow(span *otlp.Span) bool {
	scratch, fieldIndexes := &batch.scratch, &batch.scratch.fieldIndexes
	shapeID, isKnown := batch.shapesByHash[scratch.columnHash]
	if !isKnown || !batch.findFields(shapeID, span.StatusCode) {
		sorted := slices.SortedFunc(slices.Values(scratch.columns[:scratch.fieldCount]), batch.CompareColumns)
		shapeID, isKnown = batch.AddShape(sorted, span.StatusCode)
		if !isKnown {
			return false
		}
		batch.shapesByHash[scratch.columnHash] = shapeID
		batch.findFields(shapeID, span.StatusCode)
	}
	if fixedCount := uint8(batch.shapes[shapeID].FixedCount); scratch.fieldCount-fixedCount > 1 {
		scratch.value = packOrder(scratch.value[:0], fieldIndexes[fixedCount:scratch.fieldCount], fixedCount)
		scratch.codes[fixedCount-1] = batch.AddValue(ColumnAttributeOrder, scratch.value)
	}
	row := batch.extendRows()
	row.TraceID, row.SpanID, row.ParentSpanID, row.Kind = span.TraceID, span.SpanID, span.ParentSpanID, span.Kind
	row.StartUnixNanos, row.EndUnixNanos = span.StartUnixNanos, span.EndUnixNanos
	row.Shape, row.Resource, row.firstCode = shapeID, scratch.resource, uint32(len(batch.codes))
	for index, codes := 0, batch.extendCodes(int(scratch.fieldCount)); index < len(codes); index++ {
		codes[index] = scratch.codes[fieldIndexes[uint8(index)]]
	}
	return true
}

// findFields reports whether batch.scratch has exactly the columns of a shape, and stores the index of each.
func (batch *Batch) findFields(shapeID ShapeID, statusCode int32) bool {
	scratch, shape := &batch.scratch, &batch.shapes[shapeID]
	states, fieldCount := batch.columnStates, scratch.fieldCount
	for index, column := range shape.Columns {
		fieldIndex := states[column].fieldIndex
		if fieldIndex >= fieldCount || scratch.columns[fieldIndex] != column {
			return false
		}
		scratch.fieldIndexes[uint8(index)] = fieldIndex
	}
	return len(shape.Columns) == int(scratch.fieldCount) && shape.StatusCode == statusCode
}

// maxNibbleCount is the most attributes whose indexes take 4 bits each, the low ones first. Otherwise each takes a byte.
const maxNibbleCount = 16

// packOrder appends a value of ColumnAttributeOrder: each of indexes minus base.
func packOrder(buffer, indexes []uint8, base uint8) []byte {
	if len(indexes) > maxNibbleCount {
		for _, index := range indexes {
			buffer = append(buffer, index-base)
		}
		return buffer
	}
	var packed uint64
	for _, index := range slices.Backward(indexes) {
		packed = packed<<4 | uint64(index-base)
	}
	return binary.LittleEndian.AppendUint64(buffer, packed)[:len(buffer)+(len(indexes)+1)/2]
}

// unpackOrder inverts a value of ColumnAttributeOrder: the span's attribute i is in attribute column positions[i].
// A scan of selected columns passes no value, and gets the attributes in column order.
func unpackOrder(value []byte, attributeCount int, positions *[256]uint8) {
	for position := range attributeCount {
		switch {
		case attributeCount <= maxNibbleCount && position/2 < len(value):
			positions[value[position/2]>>(position%2*4)&0xf] = uint8(position)
		case position < len(value):
			positions[value[position]] = uint8(position)
		default:
			positions[position] = uint8(position)
		}
	}
}
