package parquetblock

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// Block is an open file whose footer, page index and Bloom filters are in memory.
type Block struct {
	file   *parquet.File
	values [1024]parquet.Value
}

// Open reads the metadata of a file of Writer.ConvertBlock. The result is not safe for concurrent use.
func Open(source io.ReaderAt, size int64) (*Block, error) {
	file, err := parquet.OpenFile(source, size, parquet.PrefetchBloomFilters(true), parquet.ReadBufferSize(32<<10))
	if err != nil {
		return nil, err
	}
	if version, _ := file.Lookup(versionKey); version != formatVersion {
		return nil, fmt.Errorf("format version is %q, expected %q", version, formatVersion)
	}
	return &Block{file: file}, nil
}

// visitValues passes the rows [start, end) of chunk to visit in batches. offset is relative to start.
func (block *Block) visitValues(chunk parquet.ColumnChunk, start, end int, visit func(offset int, values []parquet.Value)) error {
	pages := chunk.Pages()
	defer pages.Close()
	if err := pages.SeekToRow(int64(start)); err != nil {
		return err
	}
	for row := start; row < end; {
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		for reader := page.Values(); err == nil && row < end; {
			var count int
			count, err = reader.ReadValues(block.values[:min(len(block.values), end-row)])
			visit(row-start, block.values[:count])
			row += count
		}
		if parquet.Release(page); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

// FindTrace is the equivalent of traceblock.FindTrace.
func (block *Block) FindTrace(id otlp.TraceID) (spans []traceblock.StoredSpan, err error) {
	for _, rowGroup := range block.file.RowGroups() {
		start, end, err := block.findRows(rowGroup, id)
		if err == nil && start < end {
			spans, err = block.appendSpans(spans, rowGroup.ColumnChunks(), start, end)
		}
		if err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// findRows reads only the trace ID pages whose bounds include id.
func (block *Block) findRows(rowGroup parquet.RowGroup, id otlp.TraceID) (start, end int, err error) {
	chunk := rowGroup.ColumnChunks()[columnTraceID]
	mayContain, filterErr := chunk.BloomFilter().Check(parquet.FixedLenByteArrayValue(id[:]))
	bounds, boundsErr := chunk.ColumnIndex()
	offsets, offsetsErr := chunk.OffsetIndex()
	err = cmp.Or(filterErr, boundsErr, offsetsErr)
	for page := 0; err == nil && mayContain && page < bounds.NumPages(); page++ {
		if bytes.Compare(id[:], bounds.MinValue(page).ByteArray()) < 0 || bytes.Compare(id[:], bounds.MaxValue(page).ByteArray()) > 0 {
			continue
		}
		pageStart, pageEnd := int(offsets.FirstRowIndex(page)), int(rowGroup.NumRows())
		if page+1 < bounds.NumPages() {
			pageEnd = int(offsets.FirstRowIndex(page + 1))
		}
		err = block.visitValues(chunk, pageStart, pageEnd, func(offset int, values []parquet.Value) {
			for index, value := range values {
				if otlp.TraceID(value.ByteArray()) == id {
					if end == 0 {
						start = pageStart + offset + index
					}
					end = pageStart + offset + index + 1
				}
			}
		})
	}
	return start, end, err
}

// appendSpans encodes the rows [start, end) as OTLP again, one column at a time.
func (block *Block) appendSpans(result []traceblock.StoredSpan, chunks []parquet.ColumnChunk, start, end int) ([]traceblock.StoredSpan, error) {
	spans, envelopes, fields := make([]traceblock.StoredSpan, end-start), map[string]*otlp.Envelope{}, block.file.Schema().Fields()
	for index := range spans {
		spans[index].Encoded = make([]byte, 0, 768)
	}
	var envelopeErr error
	for position := range chunks {
		column := (columnRemainder + 1 + position) % len(chunks) // The remainder is last, because it has the repeated keys.
		if column == columnService || column == columnStatusCode {
			continue // Copies for searches.
		}
		name := fields[column].Name()
		err := block.visitValues(chunks[column], start, end, func(offset int, values []parquet.Value) {
			for index, value := range values {
				span := &spans[offset+index]
				if column != columnEnvelope {
					restoreField(span, column, name, value)
				} else if span.Envelope = envelopes[string(value.ByteArray())]; span.Envelope == nil {
					envelope, err := otlp.DecodeEnvelope(bytes.Clone(value.ByteArray()))
					span.Envelope, envelopes[string(value.ByteArray())], envelopeErr = &envelope, &envelope, cmp.Or(envelopeErr, err)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return append(result, spans...), envelopeErr
}

// restoreField requires the column order of appendSpans, which starts with the span ID and the start time.
func restoreField(span *traceblock.StoredSpan, column int, name string, value parquet.Value) {
	const startTimeOffset = 2 + 8 + 1
	switch encoded := span.Encoded; column {
	case columnReason:
		span.Reason = traceblock.Reason(value.Int64())
	case columnWindow:
		span.WindowStart = value.Int64()
	case columnStart:
		span.Encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, startField, protowire.Fixed64Type), value.Uint64())
	case columnDuration:
		startTime, _ := protowire.ConsumeFixed64(encoded[startTimeOffset:])
		span.Encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, endField, protowire.Fixed64Type), startTime+value.Uint64())
	case columnKind:
		span.Encoded = protowire.AppendVarint(protowire.AppendTag(encoded, kindField, protowire.VarintType), value.Uint64())
	case columnName:
		span.Encoded = appendBytesField(encoded, nameField, value.ByteArray())
	case columnTraceID:
		span.Encoded = appendBytesField(encoded, traceIDField, value.ByteArray())
	case columnSpanID:
		span.Encoded = appendBytesField(encoded, spanIDField, value.ByteArray())
	case columnParentSpanID:
		if otlp.SpanID(value.ByteArray()) != (otlp.SpanID{}) {
			span.Encoded = appendBytesField(encoded, parentSpanIDField, value.ByteArray())
		}
	case columnRemainder:
		span.Encoded = append(span.Encoded, value.ByteArray()...)
	default:
		if !value.IsNull() {
			span.Encoded = appendAttribute(encoded, name[len(attributePrefix):], value)
		}
	}
}

func appendBytesField(dst []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), data)
}

func appendAttribute(dst []byte, key string, value parquet.Value) []byte {
	anyValue, keyValue := make([]byte, 0, 128), make([]byte, 0, 192)
	if value.Kind() == parquet.Int64 {
		anyValue = protowire.AppendVarint(protowire.AppendTag(anyValue, protowire.Number(otlp.ValueInt), protowire.VarintType), value.Uint64())
	} else {
		anyValue = appendBytesField(anyValue, protowire.Number(otlp.ValueString), value.ByteArray())
	}
	return appendBytesField(dst, attributesField, appendBytesField(appendBytesField(keyValue, 1, []byte(key)), 2, anyValue))
}

// Filter selects the spans of at least MinDurationNanos in which a string equals Text.
type Filter struct {
	Attribute        string // The key of a span attribute that has a column, or empty for the service name.
	Text             string
	MinDurationNanos int64
}

// SearchTraces returns the traces with a span that matches filter, in ID order. It reads three columns.
func (block *Block) SearchTraces(filter Filter) (traceIDs []otlp.TraceID, err error) {
	textColumn := columnService
	if filter.Attribute != "" {
		leaf, hasColumn := block.file.Schema().Lookup(attributePrefix + filter.Attribute)
		if !hasColumn || leaf.Node.Type().Kind() != parquet.ByteArray {
			return nil, fmt.Errorf("attribute %q has no string column", filter.Attribute)
		}
		textColumn = leaf.ColumnIndex
	}
	for _, rowGroup := range block.file.RowGroups() {
		chunks, isMatch := rowGroup.ColumnChunks(), make([]bool, rowGroup.NumRows())
		err = block.visitValues(chunks[textColumn], 0, len(isMatch), func(offset int, values []parquet.Value) {
			for index, value := range values {
				isMatch[offset+index] = !value.IsNull() && string(value.ByteArray()) == filter.Text
			}
		})
		if err == nil && slices.Contains(isMatch, true) {
			err = cmp.Or(block.visitValues(chunks[columnDuration], 0, len(isMatch), func(offset int, values []parquet.Value) {
				for index, value := range values {
					isMatch[offset+index] = isMatch[offset+index] && value.Int64() >= filter.MinDurationNanos
				}
			}), block.visitValues(chunks[columnTraceID], 0, len(isMatch), func(offset int, values []parquet.Value) {
				for index, value := range values {
					if isMatch[offset+index] {
						traceIDs = append(traceIDs, otlp.TraceID(value.ByteArray()))
					}
				}
			}))
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.Compact(traceIDs), nil
}
