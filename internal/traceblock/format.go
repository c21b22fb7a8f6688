// Package traceblock stores kept spans in a sorted table, ordered by trace ID.
//
// Reduce output, stored blocks and compacted blocks share the format, which
// docs/formats/trace-block.md specifies. A span keeps the bytes in which it was received, and each
// distinct envelope (resource and scope) is stored once per block.
package traceblock

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// ErrCorrupt is wrapped by every error that an invalid row causes. An invalid table produces
// sortedtable.ErrCorrupt instead.
var ErrCorrupt = errors.New("corrupt trace block")

const (
	formatVersion = 1 // The first byte of every row value.

	// Envelope rows sort after trace rows, so Merge knows in one pass which of them are referenced.
	traceKeyPrefix    = 't'
	envelopeKeyPrefix = 'v'
	// The bounds row is the last row, so the page index holds its key.
	boundsKeyPrefix = 'w'

	// newEnvelopeFlag is set in the tag of a span record if an envelope hash follows the tag.
	newEnvelopeFlag = 0x80
	// A trace row ends at this size, so a large trace does not need a large page.
	traceRowBytes = 32 << 10
)

// envelopeHash is the big-endian 128-bit XXH3 hash of an encoded envelope.
type envelopeHash [16]byte

// rowKey is a prefix byte followed by a trace ID or an envelope hash.
type rowKey [17]byte

func newRowKey(prefix byte, id [16]byte) rowKey {
	key := rowKey{prefix}
	copy(key[1:], id[:])
	return key
}

// decodeRow validates the key and the version of a row. payload is the value after the version.
func decodeRow(key, value []byte) (id [16]byte, payload []byte, err error) {
	if len(key) != len(rowKey{}) || key[0] != traceKeyPrefix && key[0] != envelopeKeyPrefix {
		return id, nil, fmt.Errorf("%w: invalid row key %.32x", ErrCorrupt, key)
	}
	if len(value) == 0 {
		return id, nil, fmt.Errorf("%w: row %x is empty", ErrCorrupt, key)
	}
	if value[0] != formatVersion {
		return id, nil, fmt.Errorf("%w: row %x has format version %d, expected %d", ErrCorrupt, key, value[0], formatVersion)
	}
	return [16]byte(key[1:]), value[1:], nil
}

// spanRecord is one span of a trace row.
type spanRecord struct {
	envelope    envelopeHash
	reason      Reason
	windowStart int64
	encoded     []byte
}

// decodeRecords calls visit for each record in the payload of a trace row. The records alias payload.
func decodeRecords(traceID otlp.TraceID, payload []byte, visit func(spanRecord)) error {
	if len(payload) == 0 || payload[0]&newEnvelopeFlag == 0 {
		return fmt.Errorf("%w: trace_id=%s: row does not begin with an envelope hash", ErrCorrupt, traceID)
	}
	var record spanRecord
	decoder := codec.NewDecoder(payload)
	for decoder.HasMore() {
		tag := decoder.ReadUint8()
		if tag&newEnvelopeFlag != 0 {
			copy(record.envelope[:], decoder.ReadFixed(uint64(len(record.envelope))))
		}
		record.reason = Reason(tag &^ newEnvelopeFlag)
		record.windowStart = decoder.ReadVarint()
		record.encoded = decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("%w: trace_id=%s: %w", ErrCorrupt, traceID, err)
		}
		if record.reason >= ReasonCount {
			return fmt.Errorf("%w: trace_id=%s: unknown reason %d", ErrCorrupt, traceID, record.reason)
		}
		visit(record)
	}
	return nil
}

// blockWriter encodes a block from spans in trace ID order, then envelopes in hash order.
type blockWriter struct {
	table    *sortedtable.Writer
	value    []byte       // The unfinished trace row; empty if there is none.
	traceID  otlp.TraceID // Of the unfinished row.
	envelope envelopeHash // Of the last record of the unfinished row.
	key      rowKey       // A field, so that passing it to table does not allocate.
}

func (writer *blockWriter) addSpan(traceID otlp.TraceID, record spanRecord) {
	if traceID != writer.traceID || len(writer.value) >= traceRowBytes {
		writer.finishTraceRow()
	}
	value := writer.value
	isFirstRecord := len(value) == 0
	if isFirstRecord {
		value = append(value, formatVersion)
	}
	if isFirstRecord || record.envelope != writer.envelope {
		value = append(value, byte(record.reason)|newEnvelopeFlag)
		value = append(value, record.envelope[:]...)
	} else {
		value = append(value, byte(record.reason))
	}
	value = binary.AppendVarint(value, record.windowStart)
	value = codec.AppendBytes(value, record.encoded)
	writer.value, writer.traceID, writer.envelope = value, traceID, record.envelope
}

// addEnvelope adds an envelope row. value is the whole row value, including the version.
func (writer *blockWriter) addEnvelope(hash envelopeHash, value []byte) {
	writer.finishTraceRow()
	writer.key = newRowKey(envelopeKeyPrefix, hash)
	writer.table.Add(writer.key[:], value)
}

// finishBlock returns the block, or nil if it is empty, and resets the writer.
func (writer *blockWriter) finishBlock() []byte {
	writer.finishTraceRow()
	return writer.table.Finish()
}

func (writer *blockWriter) finishTraceRow() {
	if len(writer.value) > 0 {
		writer.key = newRowKey(traceKeyPrefix, writer.traceID)
		writer.table.Add(writer.key[:], writer.value)
		writer.value = writer.value[:0]
	}
}
