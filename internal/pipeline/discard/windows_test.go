package discard

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func newSnapshot() *state.Snapshot {
	return &state.Snapshot{
		Settings: state.Settings{Window: time.Minute},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{{SealedBefore: 1200}}},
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

func TestManyLossesAffectNoIntactWindow(t *testing.T) {
	store, isLostByWindow := &simulation.MetaStore{}, map[int64]bool{}
	environment := &state.Environment{Meta: store, Settings: state.Settings{PartitionCount: 1, Window: time.Minute}}
	var objects []*state.Object
	readSnapshot := func() *state.Snapshot {
		snapshot, err := environment.NewReader().ReadAll()
		otlptest.CheckNoError(t, err)
		return snapshot
	}
	// The second pass finds more lost objects, and the third one only some of the same.
	for _, step := range []int64{6, 3, 9} {
		current := &pass{store: store, snapshot: readSnapshot(), isLost: map[string]bool{}}
		previousCount := len(current.snapshot.Losses)
		for index := int64(0); index <= 600; index += step {
			objects = append(objects, newObject(fmt.Sprint("results.0.", index), 60*index+60, 60*index+60))
			current.isLost[objects[len(objects)-1].Name], isLostByWindow[60*index] = true, true
		}
		current.snapshot.Objects = objects
		otlptest.CheckNoError(t, current.markWindows())
		actual := readSnapshot()
		if addedCount := len(actual.Losses) - previousCount; addedCount > maxSealedLossCount || (addedCount == 0) != (step == 9) {
			t.Errorf("step=%d: %d records were added, expected at most %d for new losses", step, addedCount, maxSealedLossCount)
		}
		for window := int64(-60); window < 610*60; window += 60 {
			if expected := isLostByWindow[window]; actual.HasLoss(window, window+60) != expected {
				t.Fatalf("step=%d: HasLoss is %t for window %d, expected %t", step, !expected, window, expected)
			}
		}
	}
}
