package stream

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// FuzzRecords reads one valid record that arbitrary bytes follow, as after a torn write.
func FuzzRecords(f *testing.F) {
	const id = 7
	appendValidRecord := func(data, payload []byte) []byte {
		checksum := bindChecksum(crc32.Checksum(payload, codec.CRCTable), id, int64(len(data)))
		return appendRecord(data, payload, checksum)
	}
	first := appendValidRecord(nil, []byte("first"))
	f.Add(first)
	f.Add(appendValidRecord(bytes.Clone(first), []byte("second"))[len(first):])
	f.Fuzz(func(t *testing.T, tail []byte) {
		data := append(bytes.Clone(first), tail...)
		actual, err := readValidRecords(Range{ID: id, End: int64(len(data))}, func(size int64) ([]byte, error) {
			return data[:size], nil
		})
		var expected []byte
		for _, payload := range (Records{data: actual}).All() {
			expected = appendValidRecord(expected, payload)
		}
		if err != nil || !bytes.HasPrefix(actual, first) || !bytes.Equal(actual, expected) {
			t.Fatalf("records are %x with error %v, expected %x, starting with the first record", actual, err, expected)
		}
	})
}

// FuzzSegment scans two extents with arbitrary bytes between them, as after corruption.
func FuzzSegment(f *testing.F) {
	const marker = 0x0123456789abcdef
	appendExtent := func(data []byte, start int64) ([]byte, Extent) {
		extent := Extent{Range: Range{ID: 7, Start: start, End: start + 1}}
		extent.Offset = int64(len(data)) + extentHeaderBytes
		return append(extent.appendHeader(data, marker), 0), extent
	}
	prefix, first := appendExtent(nil, 0)
	f.Add(prefix)
	f.Add(prefix[:10])
	f.Fuzz(func(t *testing.T, damaged []byte) {
		data, last := appendExtent(slices.Concat(prefix, damaged), 100)
		actual, err := ScanSegment(fmt.Sprintf(segmentNameFormat, 1, 1, marker), bytes.NewReader(data))
		if expected := []Extent{first, last}; err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("extents are %v with error %v, expected %v", actual, err, expected)
		}
	})
}
