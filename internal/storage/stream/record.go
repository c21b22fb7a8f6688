package stream

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A record is its payload's length, a checksum and the payload, which is never empty.
	recordHeaderBytes = 4 + 4
	maxRecordBytes    = 256 << 20
	// readBytes is the size of one read, unless a single record is larger.
	readBytes = 1 << 20
)

// bindChecksum ties a payload's checksum to the record's location, so a stale or misplaced record is invalid.
func bindChecksum(payloadChecksum uint32, id state.StreamID, position int64) uint32 {
	location := (uint64(id)*0x9e3779b97f4a7c15 + uint64(position)) * 0xd6e8feb86659fd93
	return payloadChecksum ^ uint32(location>>32)
}

func appendRecord(buffer, payload []byte, checksum uint32) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint32(buffer, checksum), payload...)
}

// measureRecord returns the size that the header at the start of data declares, or 0 if there is no plausible header.
func measureRecord(data []byte) int {
	if len(data) < recordHeaderBytes {
		return 0
	}
	if payloadBytes := int(binary.LittleEndian.Uint32(data)); payloadBytes > 0 && payloadBytes <= maxRecordBytes {
		return recordHeaderBytes + payloadBytes
	}
	return 0
}

// Range is the positions [Start, End) of a stream.
type Range struct {
	ID         state.StreamID
	Start, End int64
}

// AppendEncoded appends the wire form of the range.
func (positions Range) AppendEncoded(buffer []byte) []byte {
	return codec.AppendVarints(buffer, int64(positions.ID), positions.Start, positions.End)
}

// DecodeRange reads a range written by AppendEncoded.
func DecodeRange(decoder *codec.Decoder) Range {
	return Range{ID: state.StreamID(decoder.ReadVarint()), Start: decoder.ReadVarint(), End: decoder.ReadVarint()}
}

// readValidRecords returns about readBytes of whole, checksum-valid records from the start of
// positions, or nothing if the first record is invalid. read returns up to size bytes from there.
func readValidRecords(positions Range, read func(size int64) ([]byte, error)) ([]byte, error) {
	data, err := read(min(positions.End-positions.Start, readBytes))
	if size := int64(measureRecord(data)); size > readBytes {
		data, err = read(min(positions.End-positions.Start, size))
	}
	return data[:measureValidRecords(data, positions.ID, positions.Start)], err
}

// measureValidRecords returns the length of the prefix of data that is valid records of the stream id at position.
func measureValidRecords(data []byte, id state.StreamID, position int64) (validBytes int) {
	for {
		record := data[validBytes:]
		size := measureRecord(record)
		if size == 0 || size > len(record) {
			break
		}
		payloadChecksum := crc32.Checksum(record[recordHeaderBytes:size], codec.CRCTable)
		expected := bindChecksum(payloadChecksum, id, position+int64(validBytes))
		if binary.LittleEndian.Uint32(record[4:]) != expected {
			break
		}
		validBytes += size
	}
	return validBytes
}

// Records is a sequence of valid records.
type Records struct {
	start int64
	data  []byte
}

// End returns the position after the last record.
func (records Records) End() int64 { return records.start + int64(len(records.data)) }

// All yields the position and payload of each record.
func (records Records) All() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for offset := 0; offset < len(records.data); {
			size := measureRecord(records.data[offset:])
			if !yield(records.start+int64(offset), records.data[offset+recordHeaderBytes:offset+size]) {
				return
			}
			offset += size
		}
	}
}
