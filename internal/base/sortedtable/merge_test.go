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
