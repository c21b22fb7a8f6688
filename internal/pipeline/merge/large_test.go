package merge

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// The rule "heavy" needs twice the worker's steps, and the rule "light" a tenth of them.
func TestBacklogOfOneRuleDelaysNoOtherRule(t *testing.T) {
	const stepCount, heavyStepCount, lightStepCount = 2000, 20, 4
	snapshot := newSnapshot()
	snapshot.Cursors.Merge = []state.MergeCursor{{ShortenedAfter: 1}}
	merger := NewLargeMerger(nil, nil, LargeRuleOptions{}, func(int) *state.Snapshot { return snapshot })
	var step int64
	var revision meta.Revision
	remainingSteps, finishedCounts, maxDelays := map[*state.LargeWindow]int{}, map[string]int{}, map[string]int64{}
	addWindow := func(window *state.LargeWindow, requiredStepCount int) {
		revision++
		window.End, window.Revision, remainingSteps[window] = step, revision, requiredStepCount
		snapshot.LargeWindows = append(snapshot.LargeWindows, window)
	}
	runStep := func(_ *state.Snapshot, window *state.LargeWindow) (bool, error) {
		revision++
		window.Revision, maxDelays[window.Rule] = revision, max(maxDelays[window.Rule], step-window.End)
		if remainingSteps[window]--; remainingSteps[window] == 0 {
			finishedCounts[window.Rule]++
			snapshot.LargeWindows = slices.DeleteFunc(snapshot.LargeWindows, func(other *state.LargeWindow) bool { return other == window })
		}
		return true, nil
	}
	for step = range stepCount {
		if step%(heavyStepCount/2) == 0 {
			addWindow(&state.LargeWindow{Rule: "heavy", Version: 1}, heavyStepCount)
		}
		if step%(10*lightStepCount) == 0 {
			addWindow(&state.LargeWindow{Rule: "light", Version: 2}, lightStepCount)
		}
		otlptest.CheckNoError(t, merger.advanceWith(snapshot, runStep))
	}
	if actual := maxDelays["light"]; actual > 2*lightStepCount {
		t.Errorf("a window of the light rule took %d steps, expected at most %d", actual, 2*lightStepCount)
	}
	if actual, expected := finishedCounts["heavy"], stepCount*9/10/heavyStepCount; actual != expected {
		t.Errorf("the heavy rule finished %d windows, expected %d", actual, expected)
	}
}
