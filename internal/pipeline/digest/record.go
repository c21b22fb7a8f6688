package digest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/base/codec"
)

const (
	recordVersion = 2
	// A chunk ends at chunkBytes of requests, so it stays in the CPU cache between decompression and
	// scanning. With one chunk per record, that scan cost 50% more (journal/batched-reads.md).
	chunkBytes       = 96 << 10
	chunkHeaderBytes = 4
)

// Record is the payload of a stream record: a sequence of OTLP requests.
type Record struct {
	// Digests holds one digest per span, in scan order.
	Digests []byte
	chunks  []byte
}

// RecordBuilder compresses requests once, for both disk and network. The zero value is empty.
type RecordBuilder struct {
	Digests Encoder
	// pending holds the requests of the unfinished chunk. Concatenated requests are one valid request.
	pending []byte
	chunks  []byte
}

// AddRequest copies request.
func (builder *RecordBuilder) AddRequest(request []byte) {
	if len(request) >= chunkBytes {
		builder.finishChunk()
		builder.addChunk(request)
	} else if builder.pending = append(builder.pending, request...); len(builder.pending) >= chunkBytes {
		builder.finishChunk()
	}
}

func (builder *RecordBuilder) finishChunk() {
	if len(builder.pending) > 0 {
		builder.addChunk(builder.pending)
		builder.pending = builder.pending[:0]
	}
}

func (builder *RecordBuilder) addChunk(requests []byte) {
	start := len(builder.chunks) + chunkHeaderBytes
	chunks := slices.Grow(builder.chunks, chunkHeaderBytes+s2.MaxEncodedLen(len(requests)))
	size := len(s2.Encode(chunks[start:cap(chunks)], requests))
	builder.chunks = binary.LittleEndian.AppendUint32(chunks, uint32(size))[:start+size]
}

// Finish appends the record to buffer, and resets the builder.
func (builder *RecordBuilder) Finish(buffer []byte) []byte {
	builder.finishChunk()
	buffer = append(codec.AppendBytes(append(buffer, recordVersion), builder.Digests.Encoded), builder.chunks...)
	builder.chunks = builder.chunks[:0]
	builder.Digests.Reset()
	return buffer
}

// DecodeRecord parses payload. The result aliases it.
func DecodeRecord(payload []byte) (Record, error) {
	decoder := codec.NewDecoder(payload)
	decoder.ExpectVersion(recordVersion)
	record := Record{Digests: decoder.ReadBytes(), chunks: decoder.ReadRemaining()}
	if err := decoder.Err(); err != nil {
		return Record{}, fmt.Errorf("decode record: %w", err)
	}
	return record, nil
}

// VisitRequests decompresses each chunk into *buffer, and passes it to visit as one OTLP request.
func (record Record) VisitRequests(buffer *[]byte, visit func(request []byte) error) (err error) {
	for chunks := record.chunks; len(chunks) > 0 && err == nil; {
		if len(chunks) < chunkHeaderBytes || int(binary.LittleEndian.Uint32(chunks)) > len(chunks)-chunkHeaderBytes {
			return fmt.Errorf("decode record: the chunk at offset %d is truncated", len(record.chunks)-len(chunks))
		}
		end := chunkHeaderBytes + binary.LittleEndian.Uint32(chunks)
		if *buffer, err = s2.Decode(*buffer, chunks[chunkHeaderBytes:end]); err == nil {
			chunks, err = chunks[end:], visit(*buffer)
		}
	}
	return err
}
