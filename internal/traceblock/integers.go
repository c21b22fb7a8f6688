package traceblock

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The lengths of most integers in a row group are unpredictable, so this file decodes them with few branches.

// decodeUvarints replaces values by the uvarints in data, each of which is below 2^32. It reports false if the last
// one is truncated.
func decodeUvarints(values *[]uint32, data []byte) bool {
	decoded := slices.Grow((*values)[:0], len(data))[:len(data)]
	if hasOnlySingleBytes(data) { // This loop has no dependency between its iterations.
		for index, next := range data {
			decoded[index] = uint32(next)
		}
		*values = decoded
		return true
	}
	var count, value, shift uint32
	for _, next := range data {
		value |= uint32(next&0x7f) << (shift & 31)
		continues := uint32(int32(int8(next)) >> 31) // All ones unless this is the value's last byte.
		decoded[count] = value
		count, value, shift = count+1+continues, value&continues, (shift+7)&continues
	}
	*values = decoded[:count]
	return len(data) == 0 || data[len(data)-1] < 0x80
}

func hasOnlySingleBytes(uvarints []byte) bool {
	for offset := 0; offset < len(uvarints); offset += 8 {
		if loadWord(uvarints, offset)&0x8080808080808080 != 0 {
			return false
		}
	}
	return true
}

// loadWord reads 8 little-endian bytes, which are zeros beyond the end of data.
func loadWord(data []byte, offset int) (word uint64) {
	if offset+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[offset:])
	}
	for index := len(data) - 1; index >= offset; index-- {
		word = word<<8 | uint64(data[index])
	}
	return word
}

// appendTrimmed appends value in little-endian order without its high zero bytes, and returns its width.
func appendTrimmed(buffer []byte, value uint64) (extended []byte, width byte) {
	byteCount := (bits.Len64(value) + 7) / 8
	return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+byteCount], byte(byteCount)
}

// masksByWidth selects the low bytes of a word.
var masksByWidth = func() (masks [16]uint64) {
	for width := range masks {
		masks[width] = 1<<(8*width) - 1
	}
	return masks
}()
