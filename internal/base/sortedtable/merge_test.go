package sortedtable

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

func TestMergeMatchesStableSort(t *testing.T) {
	for _, inputCount := range []int{0, 1, 2, 3, 7, 64, 600} {
		random := rand.New(rand.NewPCG(uint64(inputCount), 0))
		var expected []testRow
		var iterators []Iterator
		for range inputCount {
			rows := generateRows(random, random.IntN(4)*10)
			expected = append(expected, rows...)
			table := writeRows(NewWriter(Options{Compression: codec.CompressionS2, PageBytes: 500}), rows)
			iterators = append(iterators, openTable(t, table).Scan(nil, nil))
		}
		sortRows(expected)
		checkRows(t, fmt.Sprintf("input_count=%d", inputCount), Merge(iterators), expected)
	}
}

func TestMergeStopsAtInputError(t *testing.T) {
	table := writeRows(NewWriter(Options{}), generateResidualRows(100_000))
	for _, rowCountBeforeFailure := range []int{0, 1} {
		reader, source := openSource(t, table)
		merged := Merge([]Iterator{reader.Scan(nil, nil), Merge(nil), openTable(t, table).Scan(nil, nil)})
		for range rowCountBeforeFailure {
			merged.Next()
		}
		source.err = io.ErrClosedPipe
		if rows, actual := collectRows(merged); !errors.Is(actual, source.err) || len(rows) >= 100_000 {
			t.Errorf("merge ended after %d rows with error %v, expected an early %v", len(rows), actual, source.err)
		}
	}
}

// The keys have long shared prefixes, are prefixes of each other, and end in zero bytes, with which a code pads a column.
func TestMergeOrdersSimilarKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 300 {
		var expected []testRow
		iterators := make([]Iterator, 2+random.IntN(20))
		for inputIndex := range iterators {
			rows := make([]testRow, random.IntN(40))
			for index := range rows {
				key := make([]byte, random.IntN(15))
				for position := range key {
					key[position] = []byte{0, 0, 0, 0, 0, 0, 1, 255}[random.IntN(8)]
				}
				rows[index] = testRow{key: string(key), value: fmt.Sprint(inputIndex, "-", index)}
			}
			sortRows(rows)
			expected = append(expected, rows...)
			iterators[inputIndex] = openTable(t, writeRows(NewWriter(Options{}), rows)).Scan(nil, nil)
		}
		sortRows(expected)
		checkRows(t, fmt.Sprintf("round=%d", round), Merge(iterators), expected)
	}
}
