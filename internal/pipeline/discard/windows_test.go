package discard

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func newSnapshot() *state.Snapshot {
	return &state.Snapshot{
		Settings: state.Settings{Window: time.Minute},
		Cursors:  map[state.Kind][]state.Cursor{state.KindMerge: {{SealedBefore: 1200}}},
	}
}

func newObject(name string, minTime, maxTime int64) *state.Object {
	return &state.Object{Name: name, Contents: state.Contents{MinTime: minTime, MaxTime: maxTime}}
}

func TestLossesCoverOnlyWindowsWithLostResults(t *testing.T) {
	var actual string
	for _, loss := range ListSealedLosses(newSnapshot(), []*state.Object{
		newObject("results.0.a", 900, 900), newObject("results.1.a", 120, 300), newObject("results.0.b", 180, 180),
		newObject("results.0.c", 360, 360), newObject("blocks.0.a", 600, 600),
		newObject("shards.0.a", 960, 960), newObject("shards.0.b", 3600, 3600),
	}) {
		actual += fmt.Sprintf("[%d, %d)", loss.Start, loss.End)
	}
	if expected := "[60, 360)[840, 960)"; actual != expected {
		t.Errorf("the losses are %s, expected %s", actual, expected)
	}
}

func TestClosestLossesAreJoined(t *testing.T) {
	var lost []*state.Object
	for index := range int64(100) {
		lost = append(lost, newObject("results.0.a", 600+index*index*120, 600+index*index*120))
	}
	lost = append(lost, newObject("results.0.b", 6e6, 6e6))
	snapshot := newSnapshot()
	for _, loss := range ListSealedLosses(newSnapshot(), lost) {
		snapshot.Losses = append(snapshot.Losses, &loss)
	}
	if len(snapshot.Losses) > maxSealedLossCount || snapshot.HasStreamLoss(3e6, 4e6) {
		t.Errorf("%d losses, expected at most %d that omit the longest gap", len(snapshot.Losses), maxSealedLossCount)
	}
	for _, object := range lost {
		if !snapshot.HasStreamLoss(object.MinTime-60, object.MaxTime) {
			t.Errorf("no loss covers the window that ends at %d", object.MaxTime)
		}
	}
}
