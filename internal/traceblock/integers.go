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
	decoded, count, offset := slices.Grow((*values)[:0], len(data))[:len(data)], 0, 0
	for offset < len(data) {
		word := loadWord(data, offset)
		if word&0x80808080 == 0 && offset+4 <= len(data) { // Four values of one byte.
			four := decoded[count:][:4]
			four[0], four[1] = uint32(word&0x7f), uint32(word>>8&0x7f)
			four[2], four[3] = uint32(word>>16&0x7f), uint32(word>>24&0x7f)
			offset, count = offset+4, count+4
			continue
		}
		lastBit := bits.TrailingZeros64(^word & 0x8080808080808080)
		word &= 1<<(lastBit&63) - 1
		decoded[count] = uint32(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0xf<<28))
		offset, count = offset+lastBit>>3+1, count+1
	}
	*values = decoded[:count]
	return offset == len(data)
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

// trimWord returns the low width bytes of word.
func trimWord(word uint64, width byte) uint64 { return word & (1<<(8*width) - 1) }
