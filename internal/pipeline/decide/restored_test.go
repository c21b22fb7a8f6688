package decide

import (
	"errors"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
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
		loaded := newMemory(&state.DecideCursor{})
		for _, row := range testCase.rows {
			loaded.addRow(t, row)
		}
		if testCase.inMemory != nil {
			index := loaded.allocateTrace(id)
			loaded.traces[index] = *testCase.inMemory
		}
		partition := newPartition(&state.Environment{Scheduler: platform.NewSystemScheduler()}, nil, nil, 0)
		partition.publishMemory(loaded)
		loaded.hasRestore = true
		if actual, err := (&Service{environment: partition.environment, partitions: []*Partition{partition}}).handleSummary(summaryRequest{TraceID: id}); err != nil || actual.SpanCount != testCase.expected || actual.FirstSeen != 10 {
			t.Errorf("%s: the summary is %+v (%v), expected SpanCount=%d and FirstSeen=10", name, actual, err, testCase.expected)
		}
	}
}

// The trace enters memory when only the first of its two rows is restored, and only the second keeps it.
func TestTraceInMemoryGetsAllRestoredRows(t *testing.T) {
	id, loaded := otlp.TraceID{1}, newMemory(&state.DecideCursor{})
	snapshot := &state.Snapshot{Gaps: []*state.Gap{{}}}
	loaded.currentCut = 5
	loaded.recordRestore(snapshot)
	loaded.addRow(t, traceState{id: id, spanCount: 1, lastCut: RestoredCut, flags: flagSingleSpans | flagRestored})
	index := loaded.touchTrace(id)
	loaded.traces[index].spanCount++
	checkErr := loaded.checkNewTraces()
	loaded.addRow(t, traceState{id: id, spanCount: 2, lastCut: RestoredCut, flags: digest.FlagError | flagRestored})
	err := errors.Join(checkErr, loaded.mergeRestoredRows(snapshot))
	if actual := loaded.traces[index]; err != nil || findKeepReason(actual.flags, actual.sample) != traceblock.ReasonError || actual.spanCount != 3 {
		t.Errorf("the trace is %+v (%v), expected a kept one with spanCount=3", actual, err)
	}
}

// addRow adds an object with one row to the archive.
func (memory *memory) addRow(t *testing.T, row traceState) {
	writer := NewArchiveWriter()
	writer.Add(row.id[:], row.appendEncoded([]byte{archiveVersion}))
	memory.addArchiveObject(t, writer.Finish())
}
