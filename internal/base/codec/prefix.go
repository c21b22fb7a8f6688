package codec

import (
	"encoding/binary"
	"math/bits"
)

// MeasureSharedPrefix returns the length of the longest common prefix of left and right.
func MeasureSharedPrefix(left, right []byte) int {
	limit := min(len(left), len(right))
	length := 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(left[length:]) ^ binary.LittleEndian.Uint64(right[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}
