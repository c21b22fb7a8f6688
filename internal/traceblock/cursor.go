package traceblock

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// Cursor is the current span of ScanSpans. It restores the span only on demand. Its methods return no errors:
// after a failure they return arbitrary results, and ScanSpans fails.
type Cursor struct {
	Reason       Reason
	SampleRatio  float32 // See StoredSpan.
	EndUnixNanos uint64

	// reader is nil for a version 1 block, whose spans are always loaded.
	reader      *blockReader
	groupNumber int // Counts the row groups from 1.
	row         *decodedRow
	isLoaded    bool
	span        otlp.Span
	// headerNumbers holds the dictionary indexes of the parts of span.Envelope plus 1.
	headerNumbers headerIndexes
	encoded       []byte
	masker        *spanMasker // Nil unless the projection has a reader.
	err           error
}

func (cursor *Cursor) moveToRow(row *decodedRow) {
	cursor.Reason, cursor.EndUnixNanos, cursor.row, cursor.isLoaded = row.reason, row.endUnixNanos, row, false
	cursor.SampleRatio = row.sampleRatio
}

// GetStartUnixNanos returns the span's start time, without loading it.
func (cursor *Cursor) GetStartUnixNanos() uint64 {
	if cursor.reader == nil {
		return cursor.span.StartUnixNanos
	}
	return cursor.row.startUnixNanos
}

// GetKindAndStatusCode does not load the span.
func (cursor *Cursor) GetKindAndStatusCode() (kind, statusCode int32) {
	if cursor.reader == nil {
		return cursor.span.Kind, cursor.span.StatusCode
	}
	return cursor.reader.classes[cursor.row.classIndex].kind, cursor.reader.shapes[cursor.row.shapeIndex].statusCode
}

// GetSpanIDs does not load the span. It requires PartSpanIDs.
func (cursor *Cursor) GetSpanIDs() (id, parentID otlp.SpanID) {
	if cursor.reader == nil {
		return cursor.span.SpanID, cursor.span.ParentSpanID
	}
	return cursor.reader.getSpanIDs(cursor.row)
}

// GetIdentity returns the span's trace ID and start time, without loading it.
func (cursor *Cursor) GetIdentity() (id otlp.TraceID, startUnixNanos uint64) {
	if cursor.reader == nil {
		return cursor.span.TraceID, cursor.span.StartUnixNanos
	}
	return cursor.reader.getTraceID(cursor.row), cursor.row.startUnixNanos
}

// LoadSpan returns the span, which is valid until the cursor moves. Its fields outside the projection are arbitrary.
func (cursor *Cursor) LoadSpan() *otlp.Span {
	if span := cursor.loadUnmaskedSpan(); !cursor.IsMasked() {
		return span
	}
	return cursor.masker.maskSpan(&cursor.span, cursor.findMaskedEnvelope())
}

func (cursor *Cursor) loadUnmaskedSpan() *otlp.Span {
	if !cursor.isLoaded {
		cursor.isLoaded = true
		cursor.loadEnvelope()
		if !cursor.loadNameAndAttributes() {
			var err error
			cursor.encoded, err = cursor.reader.appendSpanMessage(cursor.encoded[:0], cursor.row)
			cursor.err = cmp.Or(cursor.err, err, wrapCorruption(cursor.span.Decode(cursor.encoded)))
			cursor.span.StatusCode = cursor.reader.shapes[cursor.row.shapeIndex].statusCode // Also without PartStatus.
		}
	}
	return &cursor.span
}

func (cursor *Cursor) loadEnvelope() {
	reader, envelope := cursor.reader, cursor.span.Envelope
	for kind, index := range cursor.row.headers {
		if !reader.projection.parts[kind] || cursor.headerNumbers[kind] == index+1 {
			continue
		}
		cursor.headerNumbers[kind] = index + 1
		body, _ := spanbatch.SplitHeader(reader.dictionaries.readValue(kind, index))
		if kind == resourceDictionary {
			envelope.Resource = body
		} else {
			envelope.Scope = body
		}
	}
}

// loadNameAndAttributes fills the span without encoding all of it. It reports false if the row has other columns.
func (cursor *Cursor) loadNameAndAttributes() bool {
	reader, row, span := cursor.reader, cursor.row, &cursor.span
	identity := reader.getIdentity(row)
	span.TraceID, span.SpanID, span.ParentSpanID = identity.TraceID, identity.SpanID, identity.ParentSpanID
	span.StartUnixNanos, span.EndUnixNanos, span.Kind = row.startUnixNanos, row.endUnixNanos, identity.Kind
	span.StatusCode, span.Name, span.StatusMessage = reader.shapes[row.shapeIndex].statusCode, nil, nil
	span.Attributes, span.Events, span.Links = span.Attributes[:0], span.Events[:0], span.Links[:0]
	columnIndexes, entryIndexes := reader.getEntries(row)
	for position, columnIndex := range columnIndexes {
		field := reader.readField(columnIndex, entryIndexes[position])
		switch id := spanbatch.ColumnID(columnIndex); {
		case id == spanbatch.ColumnName:
			span.Name = field
		case id >= spanbatch.FixedColumnCount:
			const tagBytes = 1
			attribute, _ := protowire.ConsumeBytes(field[tagBytes:])
			span.Attributes = append(span.Attributes, attribute)
		default:
			return false
		}
	}
	return true
}

// ScanHeaders calls visit at least once for each resource, or each scope, with a span that has nothing else. It reads no
// spans. part is PartResource or PartScope.
func ScanHeaders(block *sortedtable.Reader, part Part, visit func(*otlp.Span) error) error {
	span := &otlp.Span{Envelope: new(otlp.Envelope)}
	if isLegacyBlock(block) {
		return visitRows(scanLegacyEnvelopes(block), func(key, value []byte) (err error) {
			if _, span.Envelope, err = decodeLegacyEnvelope(key, value); err != nil {
				return err
			}
			return visit(span)
		})
	}
	kind, body := resourceDictionary, &span.Envelope.Resource
	if part == PartScope {
		kind, body = scopeDictionary, &span.Envelope.Scope
	}
	return visitDictionary(block, kind, func(value []byte) error {
		*body, _ = spanbatch.SplitHeader(value)
		return visit(span)
	})
}
