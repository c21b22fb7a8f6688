package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzDecodeUvarint(f *testing.F) {
	for bitCount := range 65 {
		for _, value := range []uint64{1<<bitCount - 1, 0x9e3779b97f4a7c15 >> (64 - bitCount)} {
			encoded := binary.AppendUvarint(nil, value)
			f.Add(encoded[:len(encoded)-1])
			f.Add(append(encoded, bytes.Repeat([]byte{byte(value), 0xff}, 4)...))
		}
	}
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, data []byte) {
		expectedValue, expectedSize := binary.Uvarint(data)
		if value, size := DecodeUvarint(data); value != expectedValue || size != expectedSize {
			t.Errorf("data=%x: the value is %d with size %d, expected %d and %d", data, value, size, expectedValue, expectedSize)
		}
	})
}
