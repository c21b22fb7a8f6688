// Package codec reads and writes the primitives of the binary formats: varints, little-endian
// integers, length-prefixed byte strings and compressed sections.
package codec

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
)

// CRCTable selects CRC-32C, the checksum of every format.
var CRCTable = crc32.MakeTable(crc32.Castagnoli)

// ErrTruncated reports input that ends inside a value.
var ErrTruncated = errors.New("encoded data is truncated")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendVarints appends each value as a signed varint.
func AppendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

// Decoder reads values in sequence. After the first failure every read returns the zero value and
// Err returns the failure. Returned slices alias the input.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder positioned at the start of data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Err returns the first failure.
func (decoder *Decoder) Err() error { return decoder.err }

// HasMore reports whether unread bytes remain. It is false after a failure.
func (decoder *Decoder) HasMore() bool { return len(decoder.data) > 0 }

// CountRemaining returns the number of unread bytes.
func (decoder *Decoder) CountRemaining() int { return len(decoder.data) }

func (decoder *Decoder) fail() {
	decoder.data, decoder.err = nil, cmp.Or(decoder.err, ErrTruncated)
}

// ExpectVersion reads a format version byte, and fails the decoder unless it equals expected.
func (decoder *Decoder) ExpectVersion(expected uint8) { decoder.ReadVersion(expected, expected) }

// ReadVersion reads a format version byte, and fails the decoder unless it is in [oldest, newest].
func (decoder *Decoder) ReadVersion(oldest, newest uint8) uint8 {
	actual := decoder.ReadUint8()
	if nearest := min(max(actual, oldest), newest); actual != nearest && decoder.err == nil {
		decoder.data, decoder.err = nil, fmt.Errorf("format version is %d, expected %d", actual, nearest)
	}
	return actual
}

// DecodeUvarint is binary.Uvarint without a branch on the size of a varint of up to 8 bytes, which is unpredictable.
func DecodeUvarint(data []byte) (value uint64, size int) {
	const continuationBits = 0x8080808080808080
	if len(data) < 8 || binary.LittleEndian.Uint64(data)&continuationBits == continuationBits {
		return binary.Uvarint(data)
	}
	value = binary.LittleEndian.Uint64(data)
	lastBytes := ^value & continuationBits
	value &= (lastBytes ^ (lastBytes - 1)) &^ continuationBits
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	return value&0x0fffffff | value>>32<<28, bits.TrailingZeros64(lastBytes)/8 + 1
}

// ReadUvarint reads an unsigned varint.
func (decoder *Decoder) ReadUvarint() uint64 {
	if data := decoder.data; len(data) > 0 && data[0] < 0x80 {
		decoder.data = data[1:]
		return uint64(data[0])
	}
	value, size := DecodeUvarint(decoder.data)
	if size <= 0 {
		decoder.fail()
		return 0
	}
	decoder.data = decoder.data[size:]
	return value
}

// ReadVarint reads a signed varint.
func (decoder *Decoder) ReadVarint() int64 {
	value := decoder.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadFixed reads size bytes.
func (decoder *Decoder) ReadFixed(size uint64) []byte {
	if size > uint64(len(decoder.data)) {
		decoder.fail()
		return nil
	}
	value := decoder.data[:size:size]
	decoder.data = decoder.data[size:]
	return value
}

// ReadBytes reads a byte string written by AppendBytes.
func (decoder *Decoder) ReadBytes() []byte { return decoder.ReadFixed(decoder.ReadUvarint()) }

// ReadRemaining reads all unread bytes.
func (decoder *Decoder) ReadRemaining() []byte { return decoder.ReadFixed(uint64(len(decoder.data))) }

// ReadUint8 reads one byte.
func (decoder *Decoder) ReadUint8() uint8 {
	if value := decoder.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadUint64 reads eight little-endian bytes.
func (decoder *Decoder) ReadUint64() uint64 {
	if value := decoder.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}
