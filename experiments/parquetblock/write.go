// Package parquetblock stores kept spans in Parquet: one row per span in trace ID order, with a typed
// column for each frequent attribute. It preserves the content of a span, but not the order of its
// fields or of attributes with different keys. See journal/parquet-blocks.md.
package parquetblock

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	versionKey, formatVersion = "spanfold.version", "1"
	attributePrefix           = "with." // Sorts after every fixed column.
	maxAttributeColumnCount   = 48
	batchRowCount             = 256
)

// Indexes of the fixed columns. parquet.Group orders columns by name.
const (
	columnDuration = iota
	columnEnvelope
	columnKind
	columnName
	columnParentSpanID
	columnReason
	columnRemainder // The protobuf fields that have no column.
	columnService
	columnSpanID
	columnStart
	columnStatusCode
	columnTraceID
	columnWindow
	fixedColumnCount
)

// Field numbers of the Span message.
const (
	traceIDField, spanIDField, parentSpanIDField, nameField = 1, 2, 4, 5
	kindField, startField, endField, attributesField        = 6, 7, 8, 9
)

// InferSchema gives a column to the most frequent string and integer attributes of block.
func InferSchema(block *sortedtable.Reader) (*parquet.Schema, error) {
	counts, types, texts := map[string]int{}, map[string]otlp.ValueType{}, map[string]map[string]bool{}
	err := scanSpans(block, func(span *otlp.Span, _ *traceblock.StoredSpan) error {
		for _, attribute := range span.Attributes {
			keyBytes, anyValue := otlp.SplitAttribute(attribute)
			if key, value := string(keyBytes), otlp.DecodeValue(anyValue); value.Type == otlp.ValueString || value.Type == otlp.ValueInt {
				if counts[key]++; counts[key] == 1 {
					types[key], texts[key] = value.Type, map[string]bool{}
				}
				texts[key][string(value.Bytes)] = true
			}
		}
		return nil
	})
	plain := parquet.Encoded(parquet.Leaf(parquet.ByteArrayType), &parquet.DeltaLengthByteArray)
	dictionary := parquet.Encoded(parquet.Leaf(parquet.ByteArrayType), &parquet.RLEDictionary)
	integer := parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked)
	group := parquet.Group{
		"duration": integer, "envelope": dictionary, "kind": integer, "name": dictionary, "reason": integer, "remainder": plain,
		"service": dictionary, "start": integer, "status_code": integer, "window": integer,
		"parent_span_id": parquet.Leaf(parquet.FixedLenByteArrayType(8)), "span_id": parquet.Leaf(parquet.FixedLenByteArrayType(8)),
		"trace_id": parquet.Leaf(parquet.FixedLenByteArrayType(16)),
	}
	keys := slices.SortedFunc(maps.Keys(counts), func(left, right string) int { return cmp.Or(counts[right]-counts[left], cmp.Compare(left, right)) })
	for _, key := range keys[:min(len(keys), maxAttributeColumnCount)] {
		node := dictionary
		if types[key] == otlp.ValueInt {
			node = parquet.Int(64)
		} else if len(texts[key]) > counts[key]/4 {
			node = plain
		}
		group[attributePrefix+key] = parquet.Optional(node)
	}
	return parquet.NewSchema("span", group), err
}

func scanSpans(block *sortedtable.Reader, visit func(*otlp.Span, *traceblock.StoredSpan) error) error {
	var span otlp.Span
	return traceblock.ScanTraces(block, func(_ otlp.TraceID, spans []traceblock.StoredSpan) error {
		for index := range spans {
			if err := span.Decode(spans[index].Encoded); err != nil {
				return err
			}
			span.Envelope = spans[index].Envelope
			if err := visit(&span, &spans[index]); err != nil {
				return err
			}
		}
		return nil
	})
}

// Writer converts blocks from their wire bytes straight to columns, without reflection. It is reusable.
type Writer struct {
	file              *parquet.GenericWriter[any]
	rowGroupSpanCount int
	attributeColumns  map[string]attributeColumn
	envelopes         map[*otlp.Envelope]envelopeValues
	batch             [][batchRowCount]parquet.Value // By column.
	arena             []byte                         // The bytes that batch references.
	spanCount         int
	isKeySeen         []bool // By column, for the current span.
}

type attributeColumn struct {
	index     int
	isInteger bool
}

type envelopeValues struct{ encoded, service []byte }

// NewWriter returns a writer for a schema of InferSchema. rowGroupSpanCount must be a multiple of 256.
func NewWriter(schema *parquet.Schema, rowGroupSpanCount int) *Writer {
	fields := schema.Fields()
	writer := &Writer{
		file: parquet.NewGenericWriter[any](nil, schema, parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest}), parquet.PageBufferSize(64<<10),
			parquet.BloomFilters(parquet.SplitBlockFilter(2, "trace_id")), // Bits per span, so over 10 per trace.
			parquet.DataPageStatistics(false), parquet.SkipPageBounds("remainder"), parquet.SkipPageBounds("envelope")),
		rowGroupSpanCount: rowGroupSpanCount, attributeColumns: map[string]attributeColumn{},
		batch: make([][batchRowCount]parquet.Value, len(fields)), isKeySeen: make([]bool, len(fields)),
	}
	for index := fixedColumnCount; index < len(fields); index++ {
		writer.attributeColumns[fields[index].Name()[len(attributePrefix):]] = attributeColumn{index, fields[index].Type().Kind() == parquet.Int64}
	}
	return writer
}

// ConvertBlock returns the Parquet file with the spans of block.
func (writer *Writer) ConvertBlock(block *sortedtable.Reader) ([]byte, error) {
	var output bytes.Buffer
	writer.file.Reset(&output)
	writer.file.SetKeyValueMetadata(versionKey, formatVersion)
	writer.envelopes, writer.spanCount = map[*otlp.Envelope]envelopeValues{}, 0
	if err := scanSpans(block, writer.addSpan); err != nil {
		return nil, err
	}
	err := cmp.Or(writer.writeBatch(writer.spanCount%batchRowCount), writer.file.Close())
	return output.Bytes(), err
}

func (writer *Writer) writeBatch(rowCount int) error {
	for index, column := range writer.file.ColumnWriters() {
		if _, err := column.WriteRowValues(writer.batch[index][:rowCount]); err != nil {
			return err
		}
	}
	clear(writer.batch[fixedColumnCount:]) // The zero Value is null.
	writer.arena = writer.arena[:0]
	return nil
}

func (writer *Writer) copyBytes(data []byte) []byte {
	writer.arena = append(writer.arena, data...)
	return writer.arena[len(writer.arena)-len(data):]
}

func (writer *Writer) addSpan(span *otlp.Span, stored *traceblock.StoredSpan) error {
	envelope, isKnown := writer.envelopes[span.Envelope]
	if !isKnown {
		envelope = envelopeValues{span.Envelope.AppendEncoded(nil), span.Envelope.FindServiceName()}
		writer.envelopes[span.Envelope] = envelope
	}
	batch, row := writer.batch, writer.spanCount%batchRowCount
	batch[columnDuration][row] = parquet.Int64Value(int64(span.EndUnixNanos - span.StartUnixNanos))
	batch[columnEnvelope][row] = parquet.ByteArrayValue(envelope.encoded)
	batch[columnKind][row] = parquet.Int64Value(int64(span.Kind))
	batch[columnName][row] = parquet.ByteArrayValue(writer.copyBytes(span.Name))
	batch[columnParentSpanID][row] = parquet.FixedLenByteArrayValue(writer.copyBytes(span.ParentSpanID[:]))
	batch[columnReason][row] = parquet.Int64Value(int64(stored.Reason))
	batch[columnRemainder][row] = parquet.ByteArrayValue(writer.splitFields(row, writer.copyBytes(span.Encoded)))
	batch[columnService][row] = parquet.ByteArrayValue(envelope.service)
	batch[columnSpanID][row] = parquet.FixedLenByteArrayValue(writer.copyBytes(span.SpanID[:]))
	batch[columnStart][row] = parquet.Int64Value(int64(span.StartUnixNanos))
	batch[columnStatusCode][row] = parquet.Int64Value(int64(span.StatusCode))
	batch[columnTraceID][row] = parquet.FixedLenByteArrayValue(writer.copyBytes(span.TraceID[:]))
	batch[columnWindow][row] = parquet.Int64Value(stored.WindowStart)
	if writer.spanCount++; writer.spanCount%batchRowCount != 0 {
		return nil
	}
	if err := writer.writeBatch(batchRowCount); err != nil || writer.spanCount%writer.rowGroupSpanCount != 0 {
		return err
	}
	return writer.file.Flush()
}

// splitFields sets the attribute columns of row from a validated span, and returns its remainder.
func (writer *Writer) splitFields(row int, encoded []byte) []byte {
	clear(writer.isKeySeen)
	start := len(writer.arena)
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		field := encoded[:tagBytes+protowire.ConsumeFieldValue(number, wireType, encoded[tagBytes:])]
		encoded = encoded[len(field):]
		switch number {
		case traceIDField, spanIDField, parentSpanIDField, nameField, kindField, startField, endField:
			continue
		case attributesField:
			if attribute, _ := protowire.ConsumeBytes(field[tagBytes:]); writer.setAttribute(row, attribute) {
				continue
			}
		}
		writer.arena = append(writer.arena, field...)
	}
	return writer.arena[start:]
}

// setAttribute reports whether a column took attribute. Only the first occurrence of a key is eligible.
func (writer *Writer) setAttribute(row int, attribute []byte) bool {
	key, anyValue := otlp.SplitAttribute(attribute)
	column, hasColumn := writer.attributeColumns[string(key)]
	if !hasColumn || writer.isKeySeen[column.index] {
		return false
	}
	writer.isKeySeen[column.index] = true
	switch value := otlp.DecodeValue(anyValue); {
	case column.isInteger && value.Type == otlp.ValueInt:
		writer.batch[column.index][row] = parquet.Int64Value(value.Int).Level(0, 1, column.index)
	case !column.isInteger && value.Type == otlp.ValueString:
		writer.batch[column.index][row] = parquet.ByteArrayValue(value.Bytes).Level(0, 1, column.index)
	default:
		return false
	}
	return true
}
