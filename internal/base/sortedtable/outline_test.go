package sortedtable

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func encodeNumberedKey(number int) []byte { return fmt.Appendf(nil, "%08d", number) }

// encodeEvenKeys returns a table of the even keys in [100, 100+2*keyCount), with rowCount rows each.
func encodeEvenKeys(options Options, keyCount, rowCount int) []byte {
	writer := NewWriter(options)
	for index := range keyCount * rowCount {
		writer.Add(encodeNumberedKey(100+index/rowCount*2), fmt.Append(nil, index%rowCount))
	}
	return writer.Finish()
}

// newOverwritingReader returns a RangeReader that reuses its buffer, and counts the bytes that it reads.
func newOverwritingReader(encoded []byte, readBytes *int64) RangeReader {
	buffer := make([]byte, len(encoded))
	return func(offset, size int64) ([]byte, error) {
		*readBytes += size
		return append(buffer[:0], encoded[offset:offset+size]...), nil
	}
}

func TestOutlineFindsEveryRowOfItsKeys(t *testing.T) {
	for _, test := range []struct {
		options                  Options
		keyCount, rowCount, step int
	}{
		{Options{BloomFilter: true}, 0, 1, 1},
		{Options{BloomFilter: true}, 1, 1, 1},
		{Options{PageBytes: 1}, 500, 3, 1},
		{Options{PageBytes: 1, BloomFilter: true}, 3, 3 * pagesPerGroup, 1}, // The rows of one key fill several groups.
		{Options{PageBytes: 100, BloomFilter: true}, 200_000, 2, 1},
		{Options{PageBytes: 100, BloomFilter: true}, 200_000, 2, 9001},
	} {
		encoded := encodeEvenKeys(test.options, test.keyCount, test.rowCount)
		read := newOverwritingReader(encoded, new(int64))
		outline, err := ReadOutline(read, int64(len(encoded)))
		if err != nil {
			t.Fatal(err)
		}
		var keys [][]byte
		var actual, expected []string
		for number := 0; number < 200+2*test.keyCount; number += test.step {
			keys = append(keys, encodeNumberedKey(number))
			for row := 0; row < test.rowCount && number%2 == 0 && number >= 100 && number < 100+2*test.keyCount; row++ {
				expected = append(expected, fmt.Sprintf("%08d=%d", number, row))
			}
		}
		err = outline.FindRows(read, NewKeySet(keys), func(keyIndex int, value []byte) {
			actual = append(actual, fmt.Sprintf("%s=%s", keys[keyIndex], value))
		})
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%+v: found %d rows (%v), expected %d with other contents", test, len(actual), err, len(expected))
		}
	}
}

func TestOutlineNeitherRetainsNorReadsTheWholeFilter(t *testing.T) {
	const keyCount = 1 << 20
	var readBytes int64
	encoded := encodeEvenKeys(Options{PageBytes: 2 << 10, BloomFilter: true}, keyCount, 1)
	read := newOverwritingReader(encoded, &readBytes)
	outline, err := ReadOutline(read, int64(len(encoded)))
	if err != nil {
		t.Fatal(err)
	}
	if maxBytes := keyCount * filterBitsPerKey / 8 / 500; outline.MemoryBytes() > maxBytes {
		t.Errorf("the outline has %d bytes, expected at most %d", outline.MemoryBytes(), maxBytes)
	}
	for number, expectedBytes := range map[int]int64{99: 0, 101: filterBlockBytes, 200 + 2*keyCount: 0} {
		readBytes = 0
		err := outline.FindRows(read, NewKeySet([][]byte{encodeNumberedKey(number)}), func(int, []byte) { t.Errorf("key %d has a row", number) })
		if err != nil || readBytes != expectedBytes {
			t.Errorf("the search for key %d read %d bytes (%v), expected %d", number, readBytes, err, expectedBytes)
		}
	}
}

func TestOutlineReportsEachFailedRead(t *testing.T) {
	encoded, failure := encodeEvenKeys(Options{PageBytes: 20, BloomFilter: true}, 1000, 1), errors.New("injected failure")
	for failingIndex := 0; ; failingIndex++ {
		readCount := 0
		read := func(offset, size int64) ([]byte, error) {
			if readCount++; readCount == failingIndex+1 {
				return nil, failure
			}
			return encoded[offset : offset+size], nil
		}
		outline, err := ReadOutline(read, int64(len(encoded)))
		if err == nil {
			err = outline.FindRows(read, NewKeySet([][]byte{encodeNumberedKey(100), encodeNumberedKey(2000)}), func(int, []byte) {})
		}
		if readCount <= failingIndex {
			return
		}
		if !errors.Is(err, failure) {
			t.Errorf("the failure of read %d gave %v", failingIndex, err)
		}
	}
}
