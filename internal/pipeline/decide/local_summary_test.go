package decide

import (
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

func TestSummariesOfBlockShareSearches(t *testing.T) {
	const traceCount, firstArchivedPrefix = summaryBatchCount + 100, 10
	loaded := newMemory(&state.DecideCursor{})
	var ids []otlp.TraceID
	for prefix := range uint64(traceCount) {
		if ids = append(ids, buildTraceID(prefix)); prefix < firstArchivedPrefix || prefix%3 == 0 {
			loaded.setTrace(loaded.allocateTrace(ids[prefix]), traceState{id: ids[prefix], spanCount: 5, lastCut: 1})
		}
	}
	loaded.addArchiveObject(t, encodeTraceSequence(firstArchivedPrefix, 3, traceCount/3, 7))
	search, searchCount := loaded.archive, 0
	loaded.archive = func(traceIDs [][]byte) ([]object.Row, error) {
		searchCount++
		return search(traceIDs)
	}
	environment := &state.Environment{Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: 1}}
	environment.View.Update(&state.View{Assignments: []string{environment.Self.ID}})
	partition := newPartition(environment, nil, nil, 0)
	partition.publishMemory(loaded)
	summaries := blockSummaries{
		service:      &Service{environment: environment, partitions: []*Partition{partition}},
		listTraceIDs: func() ([]otlp.TraceID, error) { return ids, nil },
	}
	for prefix, id := range ids {
		expected := []uint64{5, 7, 0}[prefix%3]
		if prefix < firstArchivedPrefix {
			expected = 5
		}
		actual, err := summaries.readSummary(id, 0)
		if err != nil || actual.SpanCount != expected || prefix < firstArchivedPrefix && searchCount > 0 {
			t.Fatalf("trace %d has %d spans after %d searches (%v), expected %d", prefix, actual.SpanCount, searchCount, err, expected)
		}
	}
	if searchCount != 2 {
		t.Errorf("the summaries needed %d searches, expected 2", searchCount)
	}
}
