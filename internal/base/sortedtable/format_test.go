package sortedtable

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// exampleTable is the example of docs/formats/sorted-table.md.
const exampleTable = "\x00\x02\x01ab1" + "\x01\x01\x01c2" + "\x0b\x0b\x02\x00ac" + "\x06\x00\x00\x00\x00\x00\x00\x00\x01SFT"

func TestEncodingMatchesSpecification(t *testing.T) {
	if actual := writeRows(NewWriter(Options{}), []testRow{{"ab", "1"}, {"ac", "2"}}); string(actual) != exampleTable {
		t.Errorf("table is %q, expected %q", actual, exampleTable)
	}
}

// rewriteTable copies every row to a Writer, which panics if the reader yields keys out of order.
func rewriteTable(table, start []byte) error {
	reader, err := Open(bytes.NewReader(table), int64(len(table)))
	if err != nil {
		return err
	}
	reader.MayContain(start)
	rows, err := collectRows(reader.Scan(start, nil))
	writeRows(NewWriter(Options{}), rows)
	return err
}

func TestCorruptionErrorsNameTheCause(t *testing.T) {
	for _, testCase := range []struct {
		offset   int
		value    byte
		expected string
	}{
		{0, 1, "does not begin with a whole key"},
		{2, 100, "row is truncated"},
		{6, 3, "shared prefix is longer"},
		{9, 'a', "key is less than the previous key"},
		{11, 12, "stored_bytes=12"},
		{12, 12, "uncompressed_bytes=12"},
		{13, 3, "index entry 0 is truncated"},
		{14, 1, "decompresses to 0 bytes"},
		{14, 2, "decompress page"},
		{14, 3, "unknown compression 3"},
		{17, 0, "index covers 0 bytes"},
		{17, 200, "do not fit"},
		{21, 1, "not a multiple of 64"},
		{25, 2, "format version is 2"},
		{26, 'X', "footer magic"},
	} {
		table := []byte(exampleTable)
		table[testCase.offset] = testCase.value
		if actual := rewriteTable(table, nil); !errors.Is(actual, ErrCorrupt) || !strings.Contains(actual.Error(), testCase.expected) {
			t.Errorf("offset=%d value=%d: error is %v, expected %q", testCase.offset, testCase.value, actual, testCase.expected)
		}
	}
}

func buildSeedTables() [][]byte {
	var tables [][]byte
	for compression := range compressionNames {
		writer := NewWriter(Options{Compression: codec.Compression(compression), PageBytes: 200, BloomFilter: true})
		tables = append(tables, writeRows(writer, generateResidualRows(20)))
	}
	return tables
}

func TestBitFlipsAndTruncationsDoNotPanic(t *testing.T) {
	for _, table := range buildSeedTables() {
		for bitIndex := range 8 * len(table) {
			corrupt := bytes.Clone(table)
			corrupt[bitIndex/8] ^= 1 << (bitIndex % 8)
			if actual := rewriteTable(corrupt, nil); actual != nil && !errors.Is(actual, ErrCorrupt) {
				t.Fatalf("bit_index=%d: error is %v, expected nil or ErrCorrupt", bitIndex, actual)
			}
		}
		for length := 1; length < len(table); length++ {
			if actual := rewriteTable(table[:length], nil); !errors.Is(actual, ErrCorrupt) {
				t.Fatalf("length=%d: error is %v, expected ErrCorrupt", length, actual)
			}
		}
	}
}

func FuzzReader(f *testing.F) {
	for _, table := range buildSeedTables() {
		f.Add(table, []byte("version"))
	}
	f.Fuzz(func(t *testing.T, table, start []byte) {
		if actual := rewriteTable(table, start); actual != nil && !errors.Is(actual, ErrCorrupt) {
			t.Fatalf("error is %v, expected nil or ErrCorrupt", actual)
		}
	})
}
