package stream

import (
	"bytes"
	"hash/crc32"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// FuzzRecords reads one valid record that arbitrary bytes follow, as after a torn write.
func FuzzRecords(f *testing.F) {
	const id = 7
	appendValidRecord := func(data, payload []byte) []byte {
		return appendRecord(data, payload, bindChecksum(crc32.Checksum(payload, codec.CRCTable), id, int64(len(data))))
	}
	first := appendValidRecord(nil, []byte("first"))
	f.Add(first)
	f.Add(appendValidRecord(bytes.Clone(first), []byte("second"))[len(first):])
	f.Fuzz(func(t *testing.T, tail []byte) {
		data := append(bytes.Clone(first), tail...)
		actual, err := readValidRecords(Range{ID: id, End: int64(len(data))}, func(size int64) ([]byte, error) { return data[:size], nil })
		var expected []byte
		for _, payload := range (Records{data: actual}).All() {
			expected = appendValidRecord(expected, payload)
		}
		if err != nil || !bytes.HasPrefix(actual, first) || !bytes.Equal(actual, expected) {
			t.Fatalf("records are %x with error %v, expected %x, starting with the first record", actual, err, expected)
		}
	})
}
