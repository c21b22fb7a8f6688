package spanbatch

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
)

// This file reads single fields of a row, without restoring its span.

const statusMessageField = 2

// Codes returns the read-only codes of all rows, for a loop that must not load each Row.
func (batch *Batch) Codes() []Code { return batch.codes }

// FirstCode returns the index of the row's first code in Batch.Codes.
func (row *Row) FirstCode() uint32 { return row.firstCode }

// HasRawAttributes reports whether the row has ColumnRawAttributes instead of attribute columns.
func (batch *Batch) HasRawAttributes(row *Row) bool {
	shape := batch.GetShape(row.Shape)
	return shape.Columns[shape.FixedCount-1] == ColumnRawAttributes // Such a row has no ColumnAttributeOrder.
}

// FindFixedValue returns a row's value of a fixed column other than ColumnResource, or nil.
func (batch *Batch) FindFixedValue(row *Row, column ColumnID) []byte {
	shape := batch.GetShape(row.Shape)
	if index := slices.Index(shape.Columns[:shape.FixedCount], column); index >= 0 {
		return batch.GetValue(batch.GetCodes(row)[index])
	}
	return nil
}

// FindStatusMessage returns otlp.Span.StatusMessage.
func (batch *Batch) FindStatusMessage(row *Row) (message []byte) {
	for message = range otlp.IterateField(batch.FindFixedValue(row, ColumnStatus), statusMessageField) {
		continue // The last one counts.
	}
	return message
}

// AppendEventBodies appends otlp.Span.Events to events. It appends their bytes to buffer.
func (batch *Batch) AppendEventBodies(events [][]byte, buffer *[]byte, row *Row) [][]byte {
	start := len(*buffer)
	bodies, times := batch.FindFixedValue(row, ColumnEvents), batch.FindFixedValue(row, ColumnEventTimes)
	*buffer = appendEventFields(*buffer, bodies, times, row.StartUnixNanos)
	return slices.AppendSeq(events, otlp.IterateField((*buffer)[start:], eventsField))
}

// AppendLinkBodies appends otlp.Span.Links to links.
func (batch *Batch) AppendLinkBodies(links [][]byte, row *Row) [][]byte {
	return slices.AppendSeq(links, otlp.IterateField(batch.FindFixedValue(row, ColumnLinks), linksField))
}

// DecodeAttribute is otlp.DecodeValueParts for a value of an attribute column.
func (batch *Batch) DecodeAttribute(code Code) (valueType otlp.ValueType, bits uint64, data []byte) {
	valueType, data = otlp.ValueType(batch.columns.entries[batch.GetColumnID(code)].group), batch.GetValue(code)
	switch valueType {
	case otlp.ValueEmpty:
		_, anyValue := otlp.SplitAttribute(data)
		return otlp.DecodeValueParts(anyValue)
	case otlp.ValueBool:
		bits, _ = protowire.ConsumeVarint(data)
		return valueType, min(bits, 1), nil
	case otlp.ValueInt:
		bits, _ = protowire.ConsumeVarint(data)
		return valueType, bits, nil
	case otlp.ValueFloat:
		bits, _ = protowire.ConsumeFixed64(data)
		return valueType, bits, nil
	default:
		return valueType, 0, data
	}
}
