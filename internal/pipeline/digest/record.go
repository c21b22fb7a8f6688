package digest

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/codec"
)

const recordVersion = 1

// Record is the payload of a stream record: one OTLP request.
type Record struct {
	// Digests holds one digest per span, in scan order.
	Digests           []byte
	compressedRequest []byte
}

// AppendRecord appends the encoding of a record. The request is compressed once, for both disk and network.
func AppendRecord(buffer, digests, request []byte) []byte {
	buffer = slices.Grow(codec.AppendBytes(append(buffer, recordVersion), digests), s2.MaxEncodedLen(len(request)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], request))]
}

// DecodeRecord parses payload. The result aliases it.
func DecodeRecord(payload []byte) (Record, error) {
	decoder := codec.NewDecoder(payload)
	decoder.ExpectVersion(recordVersion)
	record := Record{Digests: decoder.ReadBytes(), compressedRequest: decoder.ReadRemaining()}
	if err := decoder.Err(); err != nil {
		return Record{}, fmt.Errorf("decode record: %w", err)
	}
	return record, nil
}

// DecompressRequest returns the OTLP request, in buffer if it fits.
func (record Record) DecompressRequest(buffer []byte) ([]byte, error) {
	return s2.Decode(buffer, record.compressedRequest)
}
