package traceblock

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// This file reads version 1, which releases 0.1.0 and 0.2.0 wrote: rows of protobuf spans by trace ID, followed by rows
// of envelopes by hash.

const (
	legacyVersion           = 1
	legacyEnvelopeKeyPrefix = 'v'
	legacyBoundsKeyPrefix   = 'w'
	// newEnvelopeFlag is set in the tag of a span record if an envelope hash follows the tag.
	newEnvelopeFlag = 0x80
)

type envelopeHash [16]byte

// isLegacyBlock is also true for an empty table.
func isLegacyBlock(block *sortedtable.Reader) bool {
	key := block.GetLastKey()
	return len(key) == 0 || key[0] < boundsKeyPrefix
}

// decodeLegacyRow validates the key and the version of a row. payload is the value after the version.
func decodeLegacyRow(prefix byte, key, value []byte) (id [16]byte, payload []byte, err error) {
	if len(key) != 1+len(id) || key[0] != prefix {
		return id, nil, fmt.Errorf("%w: invalid row key %.32x", ErrCorrupt, key)
	}
	input := codec.NewDecoder(value)
	input.ExpectVersion(legacyVersion)
	if err := input.Err(); err != nil {
		return id, nil, fmt.Errorf("row %x: %w", key, wrapCorruption(err))
	}
	return [16]byte(key[1:]), input.ReadRemaining(), nil
}

// legacyReader caches the envelopes of one block, up to about maxDecodedBytes.
type legacyReader struct {
	block         *sortedtable.Reader
	envelopes     map[envelopeHash]*otlp.Envelope
	envelopeBytes int
	span          otlp.Span
}

// spanVisitor receives a span that is valid until it returns. The span's envelope stays valid.
type spanVisitor func(span *otlp.Span, reason Reason, windowStart int64) error

func decodeLegacyEnvelope(key, value []byte) (envelopeHash, *otlp.Envelope, error) {
	hash, payload, err := decodeLegacyRow(legacyEnvelopeKeyPrefix, key, value)
	if err != nil {
		return hash, nil, err
	}
	envelope, err := otlp.DecodeEnvelope(bytes.Clone(payload))
	return hash, &envelope, wrapCorruption(err)
}

func scanLegacyEnvelopes(block *sortedtable.Reader) sortedtable.Iterator {
	return block.Scan([]byte{legacyEnvelopeKeyPrefix}, []byte{legacyBoundsKeyPrefix})
}

// addEnvelope fails with ErrBudgetExceeded, after adding the envelope, if the cache is full.
func (reader *legacyReader) addEnvelope(key, value []byte) error {
	hash, envelope, err := decodeLegacyEnvelope(key, value)
	if reader.envelopes == nil || reader.envelopeBytes > maxDecodedBytes {
		reader.envelopes, reader.envelopeBytes = map[envelopeHash]*otlp.Envelope{}, 0
	}
	reader.envelopes[hash] = envelope
	reader.envelopeBytes += len(value)
	if err == nil && reader.envelopeBytes > maxDecodedBytes {
		return ErrBudgetExceeded
	}
	return err
}

// legacyRecord is one span of a trace row.
type legacyRecord struct {
	envelope    envelopeHash
	reason      Reason
	windowStart int64
	encoded     []byte
}

func decodeLegacyRecords(payload []byte) (records []legacyRecord, err error) {
	if len(payload) == 0 || payload[0]&newEnvelopeFlag == 0 {
		return nil, errors.New("row does not begin with an envelope hash")
	}
	var record legacyRecord
	input := codec.NewDecoder(payload)
	for input.HasMore() {
		tag := input.ReadUint8()
		if tag&newEnvelopeFlag != 0 {
			copy(record.envelope[:], input.ReadFixed(uint64(len(record.envelope))))
		}
		record.reason, record.windowStart = Reason(tag&^newEnvelopeFlag), input.ReadVarint()
		record.encoded = input.ReadBytes()
		if record.reason >= ReasonCount {
			return nil, fmt.Errorf("unknown reason %d", record.reason)
		}
		records = append(records, record)
	}
	return records, input.Err()
}

// findEnvelope returns the envelope of the first of records. If that needs a read, it also caches those of the others.
func (reader *legacyReader) findEnvelope(records []legacyRecord) (*otlp.Envelope, error) {
	hash := records[0].envelope
	for _, selected := range [...][]legacyRecord{records, records[:1]} { // The first read stops when the cache is full.
		if reader.envelopes[hash] != nil {
			break
		}
		var keys [][]byte
		for _, record := range selected {
			if reader.envelopes[record.envelope] == nil {
				keys = append(keys, append([]byte{legacyEnvelopeKeyPrefix}, record.envelope[:]...))
			}
		}
		slices.SortFunc(keys, bytes.Compare)
		if err := reader.block.FindRows(keys, reader.addEnvelope); err != nil && !errors.Is(err, ErrBudgetExceeded) {
			return nil, err
		}
	}
	if envelope := reader.envelopes[hash]; envelope != nil {
		return envelope, nil
	}
	return nil, fmt.Errorf("%w: envelope %x has no row", ErrCorrupt, hash)
}

func (reader *legacyReader) visitSpans(rows sortedtable.Iterator, visit spanVisitor) error {
	return visitRows(rows, func(key, value []byte) error {
		id, payload, err := decodeLegacyRow(traceKeyPrefix, key, value)
		if err != nil {
			return err
		}
		records, err := decodeLegacyRecords(payload)
		if err != nil {
			return fmt.Errorf("trace_id=%x: %w", id, wrapCorruption(err))
		}
		span := &reader.span
		for index, record := range records {
			span.Envelope, err = reader.findEnvelope(records[index:])
			if err := cmp.Or(err, wrapCorruption(span.Decode(record.encoded))); err != nil {
				return fmt.Errorf("trace_id=%x: %w", id, err)
			}
			span.TraceID = id
			if err := visit(span, record.reason, record.windowStart); err != nil {
				return err
			}
		}
		return nil
	})
}

// scanLegacySpans visits all spans in trace ID order.
func scanLegacySpans(block *sortedtable.Reader, visit spanVisitor) error {
	reader := legacyReader{block: block}
	if err := visitRows(scanLegacyEnvelopes(block), reader.addEnvelope); err != nil && !errors.Is(err, ErrBudgetExceeded) {
		return err
	}
	return reader.visitSpans(block.Scan(nil, []byte{legacyEnvelopeKeyPrefix}), visit)
}
