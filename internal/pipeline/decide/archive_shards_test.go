package decide

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func buildTraceID(prefix uint64) (id otlp.TraceID) {
	binary.BigEndian.PutUint64(id[:], prefix)
	return id
}

// encodeTraceSequence returns an archive object of traceCount traces with equidistant IDs.
func encodeTraceSequence(firstPrefix, step, traceCount uint64, spanCount uint32) []byte {
	writer := NewArchiveWriter()
	trace := traceState{spanCount: spanCount, firstSeen: 1_800_000_000, lastCut: 1_000_000}
	value := trace.appendEncoded([]byte{archiveVersion})
	for index := range traceCount {
		trace.id = buildTraceID(firstPrefix + index*step)
		writer.Add(trace.id[:], value)
	}
	return writer.Finish()
}

// addArchiveObject adds an object to the archive of memory.
func (memory *memory) addArchiveObject(t *testing.T, encoded []byte) {
	table, err := sortedtable.OpenBytes(encoded)
	otlptest.CheckNoError(t, err)
	searchEarlier := memory.archive
	memory.archive = func(traceIDs [][]byte) (rows []object.Row, err error) {
		if searchEarlier != nil {
			rows, err = searchEarlier(traceIDs)
			otlptest.CheckNoError(t, err)
		}
		err = table.FindRows(traceIDs, func(key, value []byte) error {
			keyIndex, _ := slices.BinarySearchFunc(traceIDs, key, bytes.Compare)
			rows = append(rows, object.Row{KeyIndex: keyIndex, Value: bytes.Clone(value)})
			return nil
		})
		slices.SortStableFunc(rows, func(left, right object.Row) int { return left.KeyIndex - right.KeyIndex })
		return rows, err
	}
}

func TestShardsHoldEveryStateOfEachTrace(t *testing.T) {
	const traceCount = maxSearchedTraceCount / 2 // The check needs two searches.
	loaded, shardCount := &memory{currentCut: 1}, 0
	for commit, spanCounts := range [][2]uint32{{5, 7}, {7, 5}} {
		var inputs []sortedtable.Iterator
		for _, spanCount := range spanCounts {
			table, err := sortedtable.OpenBytes(encodeTraceSequence(uint64(commit), 3, traceCount, spanCount))
			otlptest.CheckNoError(t, err)
			inputs = append(inputs, table.Scan(nil, nil))
		}
		otlptest.CheckNoError(t, WriteArchiveShards(sortedtable.Merge(inputs), 1<<20, func(encoded []byte) error {
			loaded.addArchiveObject(t, encoded)
			shardCount++
			return nil
		}))
	}
	for prefix := uint64(3 * traceCount); prefix > 0; prefix-- {
		loaded.touchTrace(buildTraceID(prefix - 1))
	}
	if err := loaded.checkNewTraces(); err != nil || shardCount < 6 {
		t.Fatalf("the archive has %d shards (%v), expected at least 6", shardCount, err)
	}
	for _, trace := range loaded.traces {
		if expected := []uint32{7, 7, 0}[binary.BigEndian.Uint64(trace.id[:])%3]; trace.spanCount != expected || trace.isUnchecked {
			t.Fatalf("the trace is %+v, expected a checked one with spanCount=%d", trace, expected)
		}
	}
}
