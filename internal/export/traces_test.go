package export

import (
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestForwardingReadsOnlyRecentCatalogEntries(t *testing.T) {
	const sentCount, blockCount, startTime, intervalSeconds, maxEntryCount = 1000, 1010, 1_800_000_000, 600, 20
	environment := newEnvironment()
	putRecord := func(key string, record any) {
		_, err := environment.Meta.Commit(nil, []meta.Write{{Key: key, Value: state.Encode(record)}})
		otlptest.CheckNoError(t, err)
	}
	collection := state.CollectionBlocks.SelectPartition(0)
	for index := range int64(blockCount) {
		contents := state.Contents{MinTime: startTime + index*intervalSeconds, HasOnlyKeptTraces: index%2 == 0}
		if index == sentCount+5 { // The cluster time has stepped back.
			contents.MinTime, contents.PeakTime = startTime, contents.MinTime
		}
		contents.FirstWindow, contents.MaxTime = contents.MinTime, contents.MinTime
		name := state.FormatObjectName(collection, state.Guard{Record: state.KindStore.FormatName(0), Revision: meta.Revision(index)}, 0)
		putRecord(collection.FormatObjectKey(name, &contents), state.Object{Contents: contents})
	}
	partition := NewTracePartition(environment, nil, 0, nil, nil, nil)
	for sequence := int64(sentCount + 1); sequence <= blockCount; sequence++ {
		putRecord(state.KindForward.FormatName(0).Key(), state.ExportCursor{Export: state.ExportPosition{Sequence: sequence}})
		snapshot, err := partition.reader.Read(append(partition.source.listRanges(), state.KindForward.Range())...)
		otlptest.CheckNoError(t, err)
		if next, err := partition.source.findUnit(snapshot); next == nil || next.sequence != sequence {
			t.Fatalf("next unit is %+v with error %v, expected sequence %d", next, err, sequence)
		}
		if actual := len(snapshot.Objects); sequence > sentCount+1 && actual > maxEntryCount {
			t.Fatalf("sequence %d read %d catalog entries, expected at most %d", sequence, actual, maxEntryCount)
		}
	}
}
