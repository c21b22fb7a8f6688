// Package otlp reads and writes OTLP trace requests without decoding them into
// objects. Every slice that a function or a view returns aliases its input,
// unless the documentation says otherwise.
//
// Fields may arrive in any order. A singular scalar that occurs twice takes the
// last value, and a singular message that occurs twice is merged.
package otlp

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf wire types. A tag is fieldNumber<<3 | wireType.
const (
	wireVarint  = 0
	wireFixed64 = 1
	wireBytes   = 2
	wireFixed32 = 5
)

// Negative end offsets by which readField reports a failure.
const (
	endTruncated = -1 - iota
	endInvalidVarint
	endInvalidFieldNumber
	endInvalidWireType
)

// readField locates the field at message[offset:], where offset < len(message).
// Its payload, without tag and length prefix, is message[start:end], and the
// next field begins at end. A negative end means that the field is malformed.
// Groups are malformed, because proto3 schemas such as OTLP cannot declare them.
func readField(message []byte, offset int) (tag uint64, start, end int) {
	tag, start = uint64(message[offset]), offset+1
	if tag >= 0x80 {
		var size int
		if tag, size = binary.Uvarint(message[offset:]); size <= 0 {
			return 0, 0, endInvalidVarint
		}
		start = offset + size
	}
	if tag>>3 == 0 || tag>>3 > uint64(protowire.MaxValidNumber) {
		return tag, 0, endInvalidFieldNumber
	}
	var length uint64
	switch tag & 7 {
	case wireBytes:
		var size int
		if length, size = binary.Uvarint(message[start:]); size <= 0 {
			return tag, 0, endInvalidVarint
		}
		start += size
	case wireVarint:
		_, size := binary.Uvarint(message[start:])
		if size <= 0 {
			return tag, 0, endInvalidVarint
		}
		return tag, start, start + size
	case wireFixed64:
		length = 8
	case wireFixed32:
		length = 4
	default:
		return tag, 0, endInvalidWireType
	}
	if length > uint64(len(message)-start) {
		return tag, 0, endTruncated
	}
	return tag, start, start + int(length)
}

// decodeVarint decodes a varint payload that readField has located.
func decodeVarint(payload []byte) uint64 {
	value, _ := binary.Uvarint(payload)
	return value
}

// iterateFields yields the tag and payload of each field of message, up to the
// first malformed one.
func iterateFields(message []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for offset := 0; offset < len(message); {
			tag, start, end := readField(message, offset)
			if end < 0 || !yield(tag, message[start:end:end]) {
				return
			}
			offset = end
		}
	}
}

// IterateField yields the payload of each length-delimited occurrence of
// fieldNumber in message. It stops at the first malformed field.
func IterateField(message []byte, fieldNumber int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for tag, payload := range iterateFields(message) {
			if tag == uint64(fieldNumber)<<3|wireBytes && !yield(payload) {
				return
			}
		}
	}
}

func appendBytesField(dst []byte, fieldNumber uint64, payload []byte) []byte {
	return protowire.AppendBytes(binary.AppendUvarint(dst, fieldNumber<<3|wireBytes), payload)
}

// beginBytesField appends tag and one byte for a length that is not known yet. Most lengths fit that byte.
func beginBytesField(dst []byte, tag uint64) []byte {
	return append(binary.AppendUvarint(dst, tag), 0)
}

// finishBytesField sets the length of the field whose payload is dst[start:].
func finishBytesField(dst []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(length[:0], uint64(len(dst)-start))...)
}

// appendNonemptyField is appendBytesField, except that it omits an empty payload.
func appendNonemptyField(dst []byte, fieldNumber uint64, payload []byte) []byte {
	if len(payload) == 0 {
		return dst
	}
	return appendBytesField(dst, fieldNumber, payload)
}
