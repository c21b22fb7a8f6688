package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestIntactRangesOfLossAreNotReported(t *testing.T) {
	snapshot := &state.Snapshot{
		Settings: state.Settings{Window: time.Minute},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{{SealedBefore: 1200}}},
		Losses:   []*state.Loss{{Start: 60, End: 480, IntactRanges: [][2]int64{{120, 240}, {300, 420}}}},
	}
	var actual string
	for _, window := range applyLosses(snapshot, timeRange{start: 0, end: 1200}, nil) {
		actual += fmt.Sprint(window.WindowStart, " ")
	}
	for _, warning := range (&Coverage{snapshot: snapshot}).listMissingSpanWarnings(120, 421) {
		actual += fmt.Sprintf("[%d, %d)", warning.Start, warning.End)
	}
	if expected := "60 240 420 [240, 300)[420, 480)"; actual != expected {
		t.Errorf("the partial windows and warnings are %s, expected %s", actual, expected)
	}
}
