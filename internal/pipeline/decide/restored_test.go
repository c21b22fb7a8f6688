package decide

import (
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

func TestSummaryCountsRestoredSpansOnce(t *testing.T) {
	id := otlp.TraceID{1}
	restored := traceState{id: id, spanCount: 100, firstSeen: 10, lastCut: RestoredCut, flags: digest.FlagError | flagRestored}
	local := traceState{id: id, spanCount: 1, firstSeen: 50, lastCut: 5, flags: digest.FlagError}
	combined := traceState{id: id, spanCount: 102, firstSeen: 10, lastCut: 9, flags: digest.FlagError | flagRestored}
	for name, testCase := range map[string]struct {
		inMemory *traceState
		rows     []traceState
		expected uint64
	}{
		"in memory since before the restore": {&local, []traceState{local, restored}, 101},
		"archived before the restore":        {nil, []traceState{local, restored}, 101},
		"in memory since after the restore":  {&combined, []traceState{local, restored}, 102},
		"archived again after the restore":   {nil, []traceState{local, restored, combined}, 102},
	} {
		loaded := newMemory(&state.Cursor{})
		for _, row := range testCase.rows {
			writer := NewArchiveWriter()
			writer.Add(id[:], row.appendEncoded([]byte{archiveVersion}))
			table, err := sortedtable.OpenBytes(writer.Finish())
			if err != nil {
				t.Fatal(err)
			}
			loaded.archive = append(loaded.archive, shardSet{table})
		}
		if testCase.inMemory != nil {
			index := loaded.allocateTrace(id)
			loaded.traces[index] = *testCase.inMemory
		}
		partition := &Partition{environment: &state.Environment{}}
		partition.memory.Store(loaded)
		partition.hasRestore.Store(true)
		if actual, err := NewSummaryReader([]*Partition{partition}, 0)(id, 0); err != nil || actual.SpanCount != testCase.expected || actual.FirstSeen != 10 {
			t.Errorf("%s: the summary is %+v (%v), expected SpanCount=%d and FirstSeen=10", name, actual, err, testCase.expected)
		}
	}
}
