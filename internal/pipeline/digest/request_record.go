package digest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// Releases up to 0.2.0 wrote request records: digests, then chunks of S2-compressed OTLP requests.
const (
	requestRecordVersion = 2
	chunkHeaderBytes     = 4
)

func isRequestRecord(payload []byte) bool {
	return len(payload) > 0 && payload[0] == requestRecordVersion
}

func splitRequestRecord(payload []byte) (digests Decoder, chunks []byte, err error) {
	decoder := codec.NewDecoder(payload[1:])
	return Decoder{input: codec.NewDecoder(decoder.ReadBytes()), isRequestRecord: true}, decoder.ReadRemaining(), decoder.Err()
}

func visitStoredDigests(payload []byte, visit func(*Digest)) error {
	digests, _, err := splitRequestRecord(payload)
	var copied Digest // The decoder needs its own unchanged.
	for digests.Next() {
		if digests.Flags&FlagInvalid == 0 {
			copied = digests.Digest
			visit(&copied)
		}
	}
	return cmp.Or(err, digests.Err())
}

// readRequestRecord reads a record with one digest per span, the invalid spans included.
func (reader *RecordReader) readRequestRecord(payload []byte, spans *Spans) error {
	digests, chunks, err := splitRequestRecord(payload)
	if err != nil {
		return err
	}
	err = reader.scanChunks(chunks, func(span *otlp.Span) error {
		if !digests.Next() {
			return errors.New("the record has more spans than digests")
		}
		if digests.Flags&FlagInvalid == 0 {
			spans.AppendSpan(span, Admission{Window: digests.Window, Flags: digests.Flags})
		}
		return nil
	})
	if err == nil && digests.Next() {
		return errors.New("the record has more digests than spans")
	}
	return err
}

func (reader *RecordReader) readSelectedRequestSpans(payload []byte, spans *Spans, selectSpans SpanSelector) error {
	all := NewSpans()
	if err := reader.readRequestRecord(payload, all); err != nil {
		return err
	}
	indexes, err := selectSpans(all.Batch.Rows, all.Admissions)
	var copier spanbatch.Copier
	copier.Reset(all.Batch, spans.Batch)
	for _, index := range indexes {
		copier.CopyRow(&all.Batch.Rows[index])
		spans.Admissions = append(spans.Admissions, all.Admissions[index])
	}
	return err
}

// readDeferredRequestRecord reads a record whose digests list the kept traces.
func (reader *RecordReader) readDeferredRequestRecord(payload []byte, window int64, spans *Spans) error {
	digests, chunks, err := splitRequestRecord(payload)
	flags := map[otlp.TraceID]Flags{}
	for digests.Next() {
		flags[digests.TraceID] = FlagTraceKept
	}
	return cmp.Or(err, digests.Err(), reader.scanChunks(chunks, func(span *otlp.Span) error {
		spans.AppendSpan(span, Admission{Window: window, Flags: flags[span.TraceID]})
		return nil
	}))
}

func (reader *RecordReader) scanChunks(chunks []byte, visit func(*otlp.Span) error) (err error) {
	var scanner otlp.Scanner
	for len(chunks) > 0 && err == nil {
		if len(chunks) < chunkHeaderBytes || int(binary.LittleEndian.Uint32(chunks)) > len(chunks)-chunkHeaderBytes {
			return fmt.Errorf("decode record: the chunk %d bytes before its end is truncated", len(chunks))
		}
		end := chunkHeaderBytes + binary.LittleEndian.Uint32(chunks)
		if reader.buffer, err = s2.Decode(reader.buffer, chunks[chunkHeaderBytes:end]); err == nil {
			chunks, err = chunks[end:], scanner.Scan(reader.buffer, visit)
		}
	}
	return err
}
