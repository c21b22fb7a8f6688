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
	columns    [256]ColumnID
	codes      [256]Code
	hashes     [MaxAttributeCount]uint32 // Of the span's attributes.
	fieldCount uint8
	// columnHash is the sum of the columns' hashes, so it does not depend on their order.
	columnHash uint64
	value      []byte
	eventBody  []byte

	envelopeSequence uint64 // Of resource and scope.
	resource, scope  Code
}

type field struct {
	column ColumnID
	code   Code
}

// AppendSpan adds a validated span without a Defect. It copies what it retains.
func (batch *Batch) AppendSpan(span *otlp.Span) {
	scratch := &batch.scratch
	if sequence := span.Envelope.Sequence; sequence != scratch.envelopeSequence || sequence == 0 {
		batch.setEnvelope(span.Envelope)
	}
	scratch.fieldCount, scratch.columnHash = 0, uint64(span.StatusCode)
	batch.addFixedFields(span)
	fixedCount, fixedHash := scratch.fieldCount, scratch.columnHash
	if len(span.Attributes) <= MaxAttributeCount && batch.ColumnCount() < maxColumnCount {
		batch.addAttributeFields(span.Attributes)
		if batch.finishRow(span) {
			return
		}
	}
	scratch.fieldCount, scratch.columnHash = fixedCount, fixedHash
	batch.addRepeatedField(ColumnRawAttributes, attributesField, span.Attributes)
	batch.finishRow(span)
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
	state.fieldIndex = scratch.fieldCount
	scratch.columns[scratch.fieldCount], scratch.codes[scratch.fieldCount] = column, code
	scratch.columnHash += state.hash
	scratch.fieldCount++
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

func (batch *Batch) addFixedFields(span *otlp.Span) {
	batch.addField(ColumnScope, batch.scratch.scope)
	batch.addNonemptyField(ColumnName, span.Name)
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

func (batch *Batch) addAttributeFields(attributes [][]byte) {
	if len(attributes) > 1 {
		batch.addField(ColumnAttributeOrder, 0) // finishRow sets the code.
	}
	// Whether an attribute is new is unpredictable. With the hashes computed first, the processor learns that sooner.
	hashes := batch.scratch.hashes[:len(attributes)]
	for index, attribute := range attributes {
		hashes[index] = hashString(0, attribute)
	}
	for index, attribute := range attributes {
		knownIndex, isInserted := batch.knownAttributes.insertHashed(0, attribute, hashes[index])
		if isInserted {
			key, valueType, payload := otlp.SplitTypedAttribute(attribute)
			column := batch.AddColumn(Column{Key: key, Type: valueType})
			batch.knownFields = append(batch.knownFields, field{column, batch.addLiteral(column, payload)})
		}
		batch.addField(batch.knownFields[knownIndex].column, batch.knownFields[knownIndex].code)
	}
}

// finishRow appends the row of the fields in batch.scratch. It reports false, and adds none, if a key repeats.
func (batch *Batch) finishRow(span *otlp.Span) bool {
	scratch := &batch.scratch
	var fieldIndexes [256]uint8 // By column of the shape.
	shapeID, isKnown := batch.shapesByHash[scratch.columnHash]
	if !isKnown || !batch.findFields(shapeID, span.StatusCode, &fieldIndexes) {
		sorted := slices.SortedFunc(slices.Values(scratch.columns[:scratch.fieldCount]), batch.CompareColumns)
		shapeID, isKnown = batch.AddShape(sorted, span.StatusCode)
		if !isKnown {
			return false
		}
		batch.shapesByHash[scratch.columnHash] = shapeID
		batch.findFields(shapeID, span.StatusCode, &fieldIndexes)
	}
	if fixedCount := uint8(batch.shapes[shapeID].FixedCount); scratch.fieldCount-fixedCount > 1 {
		scratch.value = packOrder(scratch.value[:0], fieldIndexes[fixedCount:scratch.fieldCount], fixedCount)
		scratch.codes[fixedCount-1] = batch.AddValue(ColumnAttributeOrder, scratch.value)
	}
	firstCode := len(batch.codes)
	batch.codes = slices.Grow(batch.codes, int(scratch.fieldCount))[:firstCode+int(scratch.fieldCount)]
	for index, codes := 0, batch.codes[firstCode:]; index < len(codes); index++ {
		codes[index] = scratch.codes[fieldIndexes[uint8(index)]]
	}
	batch.Rows = append(batch.Rows, Row{
		TraceID: span.TraceID, SpanID: span.SpanID, ParentSpanID: span.ParentSpanID, Kind: span.Kind,
		StartUnixNanos: span.StartUnixNanos, EndUnixNanos: span.EndUnixNanos,
		Shape: shapeID, Resource: scratch.resource, firstCode: uint32(firstCode),
	})
	return true
}

// findFields reports whether batch.scratch has exactly the columns of a shape, and stores the index of each.
func (batch *Batch) findFields(shapeID ShapeID, statusCode int32, fieldIndexes *[256]uint8) bool {
	scratch, shape := &batch.scratch, &batch.shapes[shapeID]
	for index, column := range shape.Columns {
		fieldIndex := batch.columnStates[column].fieldIndex
		if fieldIndex >= scratch.fieldCount || scratch.columns[fieldIndex] != column {
			return false
		}
		fieldIndexes[uint8(index)] = fieldIndex
	}
	return len(shape.Columns) == int(scratch.fieldCount) && shape.StatusCode == statusCode
}

// maxNibbleCount is the most attributes whose indexes take 4 bits each, the low ones first. Otherwise each takes a byte.
const maxNibbleCount = 16

// packOrder appends a value of ColumnAttributeOrder: each of indexes minus base.
func packOrder(buffer, indexes []uint8, base uint8) []byte {
	for position, index := range indexes {
		if len(indexes) <= maxNibbleCount && position%2 == 1 {
			buffer[len(buffer)-1] |= (index - base) << 4
		} else {
			buffer = append(buffer, index-base)
		}
	}
	return buffer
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
