package traceblock

import (
	"bytes"
	"cmp"
	"sync"
	"unsafe"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// groupReader holds the reusable memory for reading row groups.
type groupReader struct {
	groupDecoder
	// fields caches the result of readField by entry. fieldBuffer backs those of attributes.
	fields      [][]byte
	fieldBuffer []byte
	value       []byte // A copy of the row group, if it outlives its iterator.
}

var groupReaderPool = sync.Pool{New: func() any { return new(groupReader) }}

// blockReader restores the spans of one columnar block, from one row group at a time.
type blockReader struct {
	*groupReader
	dictionaries  dictionaryReader
	envelopes     map[headerIndexes]*otlp.Envelope
	envelopeBytes int
}

func acquireBlockReader(block *sortedtable.Reader) *blockReader {
	return &blockReader{groupReader: groupReaderPool.Get().(*groupReader), dictionaries: dictionaryReader{block: block}}
}

func (reader *blockReader) release() {
	groupReaderPool.Put(reader.groupReader)
	reader.groupReader = nil
}

func (reader *blockReader) openGroup(key, value []byte, projection *Projection) error {
	err := reader.open(key, value, projection)
	reader.resetFields()
	return err
}

func (reader *blockReader) resetFields() {
	reader.fields, reader.fieldBuffer = resetTable(reader.fields, len(reader.entries)), truncateBuffer(reader.fieldBuffer)
}

// visitGroups calls visit with each row group open and all its rows decoded.
func (reader *blockReader) visitGroups(projection *Projection, visit func() error) error {
	return visitRows(scanGroups(reader.dictionaries.block), func(key, value []byte) error {
		if err := reader.openGroup(key, value, projection); err != nil {
			return err
		}
		if err := reader.decodeTokens(len(reader.rows)); err != nil {
			return err
		}
		return visit()
	})
}

// readField returns the value of an entry, or for an attribute column, its field of the Span message.
func (reader *blockReader) readField(columnIndex, entryIndex uint32) []byte {
	if field := reader.fields[entryIndex]; field != nil {
		return field
	}
	field := reader.readValue(&reader.dictionaries, columnIndex, entryIndex)
	if columnIndex >= uint32(spanbatch.FixedColumnCount) {
		attribute, start := reader.columns[columnIndex].attribute, len(reader.fieldBuffer)
		if start > maxGroupBytes { // Each field repeats its key, so the fields can be far larger than the row group.
			return spanbatch.AppendAttributeField(nil, attribute, field)
		}
		reader.fieldBuffer = spanbatch.AppendAttributeField(reader.fieldBuffer, attribute, field)
		field = reader.fieldBuffer[start:]
	}
	reader.fields[entryIndex] = field
	return field
}

// appendSpanMessage appends the Span message body of a row's selected columns.
func (reader *blockReader) appendSpanMessage(buffer []byte, row *decodedRow) ([]byte, error) {
	var fields spanbatch.SpanFields
	columnIndexes, entryIndexes := reader.getEntries(row)
	for len(columnIndexes) > 0 && columnIndexes[0] < uint32(spanbatch.FixedColumnCount) {
		fields.SetValue(spanbatch.ColumnID(columnIndexes[0]), reader.readField(columnIndexes[0], entryIndexes[0]))
		columnIndexes, entryIndexes = columnIndexes[1:], entryIndexes[1:]
	}
	fields.AttributeCount = len(columnIndexes)
	identity := reader.getIdentity(row)
	buffer = fields.AppendSpanMessage(buffer, &identity, func(buffer []byte, position int) []byte {
		return append(buffer, reader.readField(columnIndexes[position], entryIndexes[position])...)
	})
	return buffer, reader.findValueError(&reader.dictionaries)
}

// findEnvelope returns a copy, so that a retained span does not retain dictionary pages.
func (reader *blockReader) findEnvelope(headers headerIndexes) *otlp.Envelope {
	if envelope := reader.envelopes[headers]; envelope != nil {
		return envelope
	}
	if reader.envelopes == nil || reader.envelopeBytes > maxDecodedBytes/4 {
		reader.envelopes, reader.envelopeBytes = map[headerIndexes]*otlp.Envelope{}, 0
	}
	readHeader := func(kind int) (body, schemaURL []byte) {
		return spanbatch.SplitHeader(bytes.Clone(reader.dictionaries.readValue(kind, headers[kind])))
	}
	envelope := new(otlp.Envelope)
	envelope.Resource, envelope.ResourceSchemaURL = readHeader(resourceDictionary)
	envelope.Scope, envelope.ScopeSchemaURL = readHeader(scopeDictionary)
	reader.envelopes[headers] = envelope
	reader.envelopeBytes += MeasureEnvelope(envelope) + int(unsafe.Sizeof(*envelope))
	return envelope
}

func (reader *blockReader) restoreSpan(list *spanList, row *decodedRow) (err error) {
	span := StoredSpan{Envelope: reader.findEnvelope(row.headers), Reason: row.reason, WindowStart: row.windowStart, SampleRatio: row.sampleRatio}
	start := list.reserveSpace()
	list.encoded, err = reader.appendSpanMessage(list.encoded, row)
	return cmp.Or(err, list.addSpan(span, start))
}
