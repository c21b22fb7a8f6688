package spanbatch

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

// Field numbers of the Span and Event messages.
const (
	traceIDField    = 1
	spanIDField     = 2
	parentIDField   = 4
	nameField       = 5
	kindField       = 6
	startField      = 7
	endField        = 8
	attributesField = 9
	eventsField     = 11
	linksField      = 13
	statusField     = 15

	eventTimeField = 1
	// eventTimeBytes is the size of that field with its tag.
	eventTimeBytes = 9
)

func appendBytesField(buffer []byte, number protowire.Number, payload []byte) []byte {
	return codec.AppendBytes(append(buffer, byte(protowire.EncodeTag(number, protowire.BytesType))), payload)
}

func appendTimeField(buffer []byte, number protowire.Number, unixNanos uint64) []byte {
	return protowire.AppendFixed64(append(buffer, byte(protowire.EncodeTag(number, protowire.Fixed64Type))), unixNanos)
}

// AppendSpanMessage appends the Span message body of a row.
func (batch *Batch) AppendSpanMessage(buffer []byte, row *Row) []byte {
	shape, codes := batch.GetShape(row.Shape), batch.GetCodes(row)
	fields := SpanFields{AttributeCount: len(codes) - shape.FixedCount}
	for index, column := range shape.Columns[:shape.FixedCount] {
		fields.SetValue(column, batch.GetValue(codes[index]))
	}
	columns, codes := shape.Columns[shape.FixedCount:], codes[shape.FixedCount:]
	return fields.AppendSpanMessage(buffer, row, func(buffer []byte, position int) []byte {
		return AppendAttributeField(buffer, batch.GetColumn(columns[position]), batch.GetValue(codes[position]))
	})
}

// SpanFields holds the values of one row's fixed columns, for restoring a row that is not in a Batch.
type SpanFields struct {
	AttributeCount int
	fixed          [FixedColumnCount][]byte
	hasStatus      bool
}

// SetValue sets the value of a fixed column.
func (fields *SpanFields) SetValue(column ColumnID, value []byte) {
	fields.fixed[column], fields.hasStatus = value, fields.hasStatus || column == ColumnStatus
}

// AppendAttributeField appends a value of an attribute column as a field of the Span message.
func AppendAttributeField(buffer []byte, column Column, value []byte) []byte {
	return otlp.AppendTypedAttribute(buffer, attributesField, column.Key, column.Type, value)
}

// AppendSpanMessage appends a Span message body with the IDs, kind and times of row. appendAttribute must call
// AppendAttributeField for the row's attribute column at position.
func (fields *SpanFields) AppendSpanMessage(
	buffer []byte, row *Row, appendAttribute func(buffer []byte, position int) []byte,
) []byte {
	buffer = appendBytesField(appendBytesField(buffer, traceIDField, row.TraceID[:]), spanIDField, row.SpanID[:])
	if row.ParentSpanID != (otlp.SpanID{}) {
		buffer = appendBytesField(buffer, parentIDField, row.ParentSpanID[:])
	}
	fixed := &fields.fixed
	if len(fixed[ColumnName]) > 0 {
		buffer = appendBytesField(buffer, nameField, fixed[ColumnName])
	}
	if row.Kind != 0 {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, kindField, protowire.VarintType), uint64(row.Kind))
	}
	buffer = appendTimeField(appendTimeField(buffer, startField, row.StartUnixNanos), endField, row.EndUnixNanos)

	var positions [256]uint8
	unpackOrder(fixed[ColumnAttributeOrder], fields.AttributeCount, &positions)
	for _, position := range positions[:fields.AttributeCount] {
		buffer = appendAttribute(buffer, int(position))
	}
	buffer = append(buffer, fixed[ColumnRawAttributes]...)
	buffer = appendEventFields(buffer, fixed[ColumnEvents], fixed[ColumnEventTimes], row.StartUnixNanos)
	buffer = append(buffer, fixed[ColumnLinks]...)
	if fields.hasStatus {
		buffer = appendBytesField(buffer, statusField, fixed[ColumnStatus])
	}
	return append(buffer, fixed[ColumnOtherFields]...)
}

// appendEventFields restores the events fields from the values of ColumnEvents and ColumnEventTimes.
func appendEventFields(buffer, events, times []byte, startUnixNanos uint64) []byte {
	eventTimes := codec.NewDecoder(times)
	for event := range otlp.IterateField(events, eventsField) {
		buffer = protowire.AppendTag(buffer, eventsField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(eventTimeBytes+len(event)))
		buffer = appendTimeField(buffer, eventTimeField, startUnixNanos+uint64(eventTimes.ReadVarint()))
		buffer = append(buffer, event...)
	}
	return buffer
}

// GetScope returns the code of a row's ColumnScope.
func (batch *Batch) GetScope(row *Row) Code { return batch.codes[row.firstCode] }

// GetEnvelope returns the resource and scope of a row. It aliases the batch, and has no Sequence.
func (batch *Batch) GetEnvelope(row *Row) (envelope otlp.Envelope) {
	envelope.Resource, envelope.ResourceSchemaURL = SplitHeader(batch.GetValue(row.Resource))
	envelope.Scope, envelope.ScopeSchemaURL = SplitHeader(batch.GetValue(batch.GetScope(row)))
	return envelope
}

// SpanReader restores rows as spans, which costs several times as much as reading their codes. The zero value is usable.
type SpanReader struct {
	span     otlp.Span
	envelope otlp.Envelope
}

// ReadSpan returns a row's span, which is valid until the next call. It fails only for a row from corrupt data.
func (reader *SpanReader) ReadSpan(batch *Batch, row *Row) (*otlp.Span, error) {
	reader.envelope, reader.span.Envelope = batch.GetEnvelope(row), &reader.envelope
	return &reader.span, reader.span.Decode(batch.AppendSpanMessage(reader.span.Encoded[:0], row))
}
