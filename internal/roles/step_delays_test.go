package roles

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/state"
)

type manualClock struct {
	platform.Scheduler
	uptime time.Duration
}

func (clock *manualClock) Uptime() time.Duration { return clock.uptime }

func TestEachStepsDelayRunsFromTheCut(t *testing.T) {
	clock := &manualClock{}
	tracker := delayTracker{environment: &state.Environment{Scheduler: clock}}
	snapshot := &state.Snapshot{
		Settings: state.Settings{PartitionCount: 1}, Cursors: state.NewCursors(1),
		Streams: []*state.Stream{{ID: 1}, {ID: 2}}, Cuts: []*state.Cut{{Watermark: state.Watermark{Cut: 10}}},
	}
	cut := &state.Cut{Watermark: state.Watermark{Cut: 20}, Positions: map[state.StreamID]int64{1: 100}}
	for _, change := range []func(){
		func() { snapshot.Coordinator.Latest.Cut = 19 },
		func() { snapshot.Coordinator.Latest, snapshot.Cuts = *cut, append(snapshot.Cuts, cut) },
		func() { snapshot.Coordinator.FlushCut, snapshot.Coordinator.ReleasedCut = 20, 10 },
		func() { snapshot.Cursors.Decide[0].Cut = 20 },
		func() { snapshot.Streams[0].EvaluatedPosition = 100 },
		func() { snapshot.Cursors.Merge[0].Responsive = &state.Progress{Cut: 20} },
		func() { snapshot.Cursors.Store[0].Cut = 10 },
		func() {},
	} {
		change()
		clock.uptime += time.Second
		tracker.observeSnapshot(snapshot, func(*state.Snapshot, int) bool { return true })
	}
	totals := tracker.environment.StepTimes.GetTotals()
	for index, step := range []steptime.Step{steptime.Flush, steptime.Decide, steptime.Reduce, steptime.Merge, steptime.Store} {
		if actual := totals[step].Delays; actual.Count != 1 || actual.SumSeconds != float64(index+1) {
			t.Errorf("%s has %d delays of %g s, expected one of %d s", step, actual.Count, actual.SumSeconds, index+1)
		}
		if actual := (*tracker.published.Load())[step]; actual != time.Duration(index+1)*time.Second {
			t.Errorf("the published delay of %s is %s, expected %d s", step, actual, index+1)
		}
	}

	// No task commits the next cut, and reduce has no input in it.
	stalledCut := &state.Cut{Watermark: state.Watermark{Cut: 30}}
	snapshot.Coordinator.Latest, snapshot.Cuts = *stalledCut, append(snapshot.Cuts, stalledCut)
	for range 2 {
		clock.uptime += time.Hour
		tracker.observeSnapshot(snapshot, func(*state.Snapshot, int) bool { return true })
	}
	actual := *tracker.published.Load()
	if _, hasReduce := actual[steptime.Reduce]; hasReduce || actual[steptime.Decide] != time.Hour {
		t.Errorf("the published delays are %v, expected 1h for decide and none for reduce", actual)
	}
}
