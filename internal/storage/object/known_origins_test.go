package object

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestOriginsOutliveTheirEntriesUntilTheyExpire(t *testing.T) {
	holder, _ := openFaultyHolder(t, fixedNetwork{})
	known := &KnownOrigins{disk: holder.disk}
	checkSave := func(isSalvaging bool, writerID uint32, hour int64, expected ...originFile) {
		t.Helper()
		name := state.FormatObjectName(state.CollectionBlocks.SelectPartition(0), state.Guard{Record: "compact-0"}, 1)
		block := &state.Object{Name: state.AppendWriterID(name, writerID), Contents: state.Contents{MaxTime: hour * secondsPerHour}}
		snapshot := &state.Snapshot{Objects: []*state.Object{block}}
		snapshot.Cursors = state.Cursors{Compact: []state.CompactCursor{{IsSalvaging: isSalvaging}}}
		saveErr := known.saveOrigins(snapshot, mergeOrigins([]*auditResult{{Summary: scopeSummary{Origins: summarizeOrigins(snapshot)}}}))
		if actual, err := known.listFiles(); saveErr != nil || err != nil || !slices.Equal(actual, expected) {
			t.Errorf("hour=%d: the files are %v with errors %v and %v, expected %v", hour, actual, saveErr, err, expected)
		}
	}
	const first, second = "writer-00000001", "writer-00000002"
	checkSave(true, 1, 5) // An empty disk does not know the lost writes.
	checkSave(false, 1, 5, originFile{first, 5})
	checkSave(false, 2, 5, originFile{first, 5}, originFile{second, 5})
	checkSave(true, 2, 6, originFile{first, 5}, originFile{second, 6})
	checkSave(false, 2, 6, originFile{second, 6})
}
