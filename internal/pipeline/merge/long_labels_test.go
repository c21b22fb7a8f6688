package merge

import (
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
)

func TestWindowThatAnyPartitionSealedKeepsLongLabels(t *testing.T) {
	snapshot := newSnapshot()
	snapshot.Cursors.Merge = []state.MergeCursor{{SealedBefore: 60}, {SealedBefore: 120}}
	writer := NewResultsWriter()
	writer.Add(ResultKey{GroupKey: codec.AppendBytes(nil, make([]byte, match.MaxLabelBytes+1))}.AppendEncoded(nil), nil)
	table, err := sortedtable.OpenBytes(writer.Finish())
	if err != nil {
		t.Fatal(err)
	}
	for windowEnd, expected := range map[int64]bool{120: true, 180: false} {
		if actual := OmitLongLabels(table.Scan(nil, nil), snapshot, 0, windowEnd).Next(); actual != expected {
			t.Errorf("window_end=%d: has_row=%t, expected %t", windowEnd, actual, expected)
		}
	}
}
