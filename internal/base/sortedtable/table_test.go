package sortedtable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

type testRow struct{ key, value string }

var compressionNames = []string{codec.CompressionNone: "none", codec.CompressionS2: "s2", codec.CompressionZstd: "zstd"}

// generateKey uses three symbols, so equal keys, empty keys and keys that prefix others are frequent.
func generateKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(12))
	for index := range key {
		key[index] = "\x00a\xff"[random.IntN(3)]
	}
	if random.IntN(10) == 0 {
		key = append(bytes.Repeat([]byte("a"), 200), key...)
	}
	return key
}

func generateRows(random *rand.Rand, rowCount int) []testRow {
	rows := make([]testRow, rowCount)
	for index := range rows {
		rows[index] = testRow{string(generateKey(random)), strings.Repeat(fmt.Sprint(random.Int()), random.IntN(10))}
	}
	sortRows(rows)
	return rows
}

func sortRows(rows []testRow) {
	slices.SortStableFunc(rows, func(left, right testRow) int { return strings.Compare(left.key, right.key) })
}

func writeRows(writer *Writer, rows []testRow) []byte {
	for _, row := range rows {
		writer.Add([]byte(row.key), []byte(row.value))
	}
	return writer.Finish()
}

func openTable(t testing.TB, table []byte) *Reader {
	t.Helper()
	reader, err := OpenBytes(table)
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

// countingSource counts its reads, and fails them with err if that is set.
type countingSource struct {
	data                 []byte
	readCount, readBytes int
	err                  error
}

func (source *countingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if source.err != nil {
		return 0, source.err
	}
	source.readCount++
	source.readBytes += len(buffer)
	return bytes.NewReader(source.data).ReadAt(buffer, offset)
}

func openSource(t testing.TB, table []byte) (*Reader, *countingSource) {
	t.Helper()
	source := &countingSource{data: table}
	reader, err := Open(source, int64(len(table)))
	if err != nil {
		t.Fatal(err)
	}
	return reader, source
}

func collectRows(iterator Iterator) ([]testRow, error) {
	var rows []testRow
	for iterator.Next() {
		rows = append(rows, testRow{string(iterator.Key()), string(iterator.Value())})
	}
	if iterator.Next() {
		return rows, errors.New("iterator continued after its end")
	}
	return rows, iterator.Err()
}

func checkRows(t *testing.T, description string, iterator Iterator, expected []testRow) {
	t.Helper()
	if actual, err := collectRows(iterator); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("%s: %d rows with error %v differ from the %d expected rows", description, len(actual), err, len(expected))
	}
}

func checkRandomReads(t *testing.T, random *rand.Rand, reader *Reader, rows []testRow) {
	t.Helper()
	start, end := generateKey(random), generateKey(random)
	for _, bounds := range [][2][]byte{{start, end}, {nil, end}, {start, nil}, {nil, nil}} {
		expected := slices.DeleteFunc(slices.Clone(rows), func(row testRow) bool {
			return row.key < string(bounds[0]) || bounds[1] != nil && row.key >= string(bounds[1])
		})
		checkRows(t, fmt.Sprintf("Scan(%q)", bounds), reader.Scan(bounds[0], bounds[1]), expected)
	}

	keys := [][]byte{start, end, generateKey(random), generateKey(random)}
	slices.SortFunc(keys, bytes.Compare)
	expected := slices.DeleteFunc(slices.Clone(rows), func(row testRow) bool {
		return !slices.ContainsFunc(keys, func(key []byte) bool { return string(key) == row.key })
	})
	var actual []testRow
	err := reader.FindRows(keys, func(key, value []byte) error {
		actual = append(actual, testRow{string(key), string(value)})
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("FindRows(%q): %d rows with error %v differ from the %d expected rows", keys, len(actual), err, len(expected))
	}
}

func TestReadsMatchSortedSlice(t *testing.T) {
	for compression, name := range compressionNames {
		for _, pageBytes := range []int{1, 700, 0} {
			t.Run(fmt.Sprintf("%s/page_bytes=%d", name, pageBytes), func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(compression), uint64(pageBytes)))
				writer := NewWriter(Options{Compression: codec.Compression(compression), PageBytes: pageBytes, BloomFilter: pageBytes > 0})
				for _, rowCount := range []int{2000, 0, 1, 20} {
					rows := generateRows(random, rowCount)
					table := writeRows(writer, rows)
					sourceReader, _ := openSource(t, table)
					for range 10 {
						checkRandomReads(t, random, openTable(t, table), rows)
						checkRandomReads(t, random, sourceReader, rows)
					}
				}
			})
		}
	}
}

func TestRowsLargerThanBuffers(t *testing.T) {
	incompressible := make([]byte, maxPooledBufferBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	rows := []testRow{{"a", ""}, {"b", string(incompressible)}, {"c", strings.Repeat("x", 5<<20)}, {strings.Repeat("d", 1<<20), "1"}}
	for compression, name := range compressionNames {
		reader, _ := openSource(t, writeRows(NewWriter(Options{Compression: codec.Compression(compression)}), rows))
		checkRows(t, name, reader.Scan(nil, nil), rows)
	}
}

func TestFinishResetsWriterAndTransfersOwnership(t *testing.T) {
	writer := NewWriter(Options{})
	writer.Add([]byte("b"), []byte("first"))
	if writer.RowCount() != 1 || writer.Size() < len("bfirst") {
		t.Fatalf("row count is %d and size is %d, expected 1 and at least 6", writer.RowCount(), writer.Size())
	}
	first := writer.Finish()
	if writer.RowCount() != 0 || writer.Size() != 0 || writer.Finish() != nil {
		t.Fatal("writer is not empty after Finish")
	}
	writeRows(writer, []testRow{{"a", "other"}})
	checkRows(t, "first table", openTable(t, first).Scan(nil, nil), []testRow{{"b", "first"}})
}

func TestAddPanicsOnDescendingKey(t *testing.T) {
	for _, key := range []string{"", "b", "ba"} {
		t.Run(key, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Errorf("Add(%q) after bb returned, expected a panic", key)
				}
			}()
			writeRows(NewWriter(Options{}), []testRow{{"bb", ""}, {key, ""}})
		})
	}
}

func TestBloomFilterErrorRates(t *testing.T) {
	const keyCount = 100_000
	writer := NewWriter(Options{BloomFilter: true})
	for index := range keyCount {
		writer.Add(fmt.Appendf(nil, "%09d", 2*index), nil)
	}
	reader, source := openSource(t, writer.Finish())
	falsePositiveCount := 0
	for index := range keyCount {
		if !reader.MayContain(fmt.Appendf(nil, "%09d", 2*index)) {
			t.Fatalf("false negative for key %d", 2*index)
		}
		if reader.MayContain(fmt.Appendf(nil, "%09d", 2*index+1)) {
			falsePositiveCount++
		}
	}
	t.Logf("%d false positives in %d lookups", falsePositiveCount, keyCount)
	if falsePositiveCount > keyCount/500 {
		t.Errorf("false positive count is %d, expected at most %d", falsePositiveCount, keyCount/500)
	}
	if actual := reader.MemoryBytes(); actual < 2*keyCount || actual > 21*keyCount/10 {
		t.Errorf("reader retains %d bytes, expected about 2 per key", actual)
	}
	if source.readCount != 2 {
		t.Errorf("read count is %d, expected 2", source.readCount)
	}
}

func TestScanReadsAheadWithinItsRange(t *testing.T) {
	rows := generateResidualRows(100_000)
	table := writeRows(NewWriter(Options{PageBytes: 4096}), rows)
	reader, source := openSource(t, table)

	source.readCount = 0
	checkRows(t, "full scan", reader.Scan(nil, nil), rows)
	if expected := len(table)/(readAheadBytes-8192) + 1; source.readCount > expected {
		t.Errorf("full scan made %d reads, expected at most %d", source.readCount, expected)
	}
	source.readCount, source.readBytes = 0, 0
	checkRows(t, "short scan", reader.Scan([]byte(rows[5000].key), []byte(rows[5003].key)), rows[5000:5003])
	if source.readCount != 1 || source.readBytes > 9000 {
		t.Errorf("short scan read %d bytes in %d reads, expected one read of at most two pages", source.readBytes, source.readCount)
	}
}

func TestSourceErrorIsNotCorruption(t *testing.T) {
	table := writeRows(NewWriter(Options{}), generateResidualRows(10_000))
	reader, source := openSource(t, table)
	source.err = io.ErrClosedPipe
	_, scanError := collectRows(reader.Scan(nil, nil))
	_, openError := Open(source, int64(len(table)))
	for _, actual := range []error{scanError, openError} {
		if !errors.Is(actual, source.err) || errors.Is(actual, ErrCorrupt) {
			t.Errorf("error is %v, expected %v", actual, source.err)
		}
	}
}
