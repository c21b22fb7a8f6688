package decide

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

func TestRequiredMemoryIncludesTracesAndTheirGrowth(t *testing.T) {
	// A trace has 36 bytes in the array, 45 in its successor, 4 in its verdict word, and at least 10 in the index.
	const traceCount, expected = 100_000, 100_000 * (36 + 45 + 4 + 10)
	partition, loaded := &Partition{}, newMemory(&state.DecideCursor{})
	for index := range uint64(traceCount) {
		var id otlp.TraceID
		binary.BigEndian.PutUint64(id[:], index)
		loaded.touchTrace(id)
	}
	loaded.markCommitted()
	partition.memory.Store(loaded)
	runtime.GC()
	if actual := MeasureRequiredMemory([]*Partition{partition, {}}); actual < expected {
		t.Errorf("%d traces require %d bytes, expected at least %d", traceCount, actual, expected)
	}
}
