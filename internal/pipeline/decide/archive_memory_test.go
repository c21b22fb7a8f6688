package decide

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// See journal/bug-archive-memory-grows.md. refreshArchive keeps every archive object open.
func TestArchiveMemoryIsIndependentOfTraceCount(t *testing.T) {
	measureMemory := func(traceCount uint64) int {
		encoded := encodeTraceSequence(1, 1, traceCount, 1)
		table, err := sortedtable.Open(bytes.NewReader(encoded), int64(len(encoded)))
		otlptest.CheckNoError(t, err)
		return table.MemoryBytes()
	}
	var violation error
	if oneDayBytes, retentionBytes := measureMemory(20_000), measureMemory(14*20_000); retentionBytes > 7*oneDayBytes {
		violation = fmt.Errorf("14 days of traces take %d bytes of memory, and one day %d", retentionBytes, oneDayBytes)
	}
	knownbug.ExpectFailure(t, violation)
}
