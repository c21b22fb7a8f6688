package spanbatch

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// generateIdentities repeats IDs, and has more of them than the caches have slots.
func generateIdentities(rowCount int) []Row {
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]Row, rowCount)
	for index := range rows {
		row := &rows[index]
		for _, id := range [][]byte{row.TraceID[8:], row.SpanID[:], row.ParentSpanID[:]} {
			binary.LittleEndian.PutUint64(id, random.Uint64N(1<<random.IntN(12)))
		}
		row.Kind = int32(random.Uint32()) >> random.IntN(32)
		row.StartUnixNanos, row.EndUnixNanos = random.Uint64()>>random.IntN(64), random.Uint64()>>random.IntN(64)
	}
	return rows
}

func TestIdentitiesAreRestoredUnlessTruncated(t *testing.T) {
	var state identityState
	var section []byte
	var rowEnds []int
	expected := generateIdentities(20_000)
	for index := range expected {
		section = state.appendRow(section, &expected[index])
		rowEnds = append(rowEnds, len(section))
	}
	checkPrefix := func(length int) {
		var actual []Row
		err := VisitIdentities(codec.AppendBytes([]byte{formatVersion}, section[:length]), func(row *Row) { actual = append(actual, *row) })
		rowCount, isRowEnd := slices.BinarySearch(rowEnds, length)
		if isRowEnd {
			rowCount++
		}
		if (err == nil) != isRowEnd || !slices.Equal(actual, expected[:rowCount]) {
			t.Fatalf("length=%d: %d rows with error %v, expected the first %d with is_complete=%t", length, len(actual), err, rowCount, isRowEnd)
		}
	}
	for length := 1; length < 1000; length++ {
		checkPrefix(length)
	}
	checkPrefix(len(section))
}
