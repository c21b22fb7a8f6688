package stream

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// DecodeValidRecords returns the checksum-valid records at the start of data, which is at the position start.
func DecodeValidRecords(id state.StreamID, start int64, data []byte) Records {
	for validBytes := 0; ; {
		positions := Range{ID: id, Start: start + int64(validBytes), End: start + int64(len(data))}
		valid, _ := readValidRecords(positions, func(size int64) ([]byte, error) {
			return data[validBytes:][:size], nil
		})
		validBytes += len(valid)
		if len(valid) == 0 {
			return Records{start: start, data: data[:validBytes]}
		}
	}
}

// FindValidRecord returns the offset of the first checksum-valid record anywhere in data, or -1.
// It computes checksums only of payloads that satisfy isPlausible, which bounds its cost.
func FindValidRecord(id state.StreamID, start int64, data []byte, isPlausible func(payload []byte) bool) int {
	for offset := range data {
		candidate := data[offset:]
		size := measureRecord(candidate)
		if size > 0 && size <= len(candidate) && isPlausible(candidate[recordHeaderBytes:size]) &&
			len(DecodeValidRecords(id, start+int64(offset), candidate[:size]).data) > 0 {
			return offset
		}
	}
	return -1
}

// DecodePart returns the records of a closed stream's part, which begins at the position start.
// That may be unknown, so it relies on the checksums of the object, and not on those of the records.
func DecodePart(start int64, data []byte) (Records, error) {
	for offset := 0; offset < len(data); {
		size := measureRecord(data[offset:])
		if size == 0 || size > len(data)-offset {
			return Records{}, codec.WrapCorruption(int64(offset), codec.ErrTruncated)
		}
		offset += size
	}
	return Records{start: start, data: data}, nil
}
