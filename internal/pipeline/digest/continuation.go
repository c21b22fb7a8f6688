package digest

import "encoding/binary"

// A continuation is a deferred record of one span, for which the rule versions below some number are already evaluated.
const (
	continuationTag         = 0x80 // No record has this version.
	continuationHeaderBytes = 1 + 8
)

// AppendContinuationHeader appends what precedes the record of a span that awaits the rule versions from firstVersion.
func AppendContinuationHeader(buffer []byte, firstVersion uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, continuationTag), firstVersion)
}

// SplitContinuation returns payload unchanged unless it is a continuation.
func SplitContinuation(payload []byte) (record []byte, firstVersion uint64, isContinuation bool) {
	if len(payload) < continuationHeaderBytes || payload[0] != continuationTag {
		return payload, 0, false
	}
	return payload[continuationHeaderBytes:], binary.LittleEndian.Uint64(payload[1:]), true
}
