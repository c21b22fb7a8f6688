package merge

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// newSnapshot has one partition. Cut 9, which lets the windows before 180 settle, is evaluated, and store is at cut 8.
func newSnapshot() *state.Snapshot {
	return &state.Snapshot{
		Settings:    state.Settings{Window: time.Minute, Lateness: time.Hour, PartitionCount: 1},
		Coordinator: state.Coordinator{FlushCut: 9, FixedBefore: 240, ClusterTime: 3700},
		Cuts:        []*state.Cut{{Watermark: state.Watermark{Cut: 9, CoveredTime: 190}}},
		Cursors: state.Cursors{
			Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: 9, ClosedBefore: 180}}}},
			Store:  []state.StoreCursor{{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: 8, CoveredTime: 180}}}}},
		},
	}
}

func TestProgressWaitsOnlyForDeferredSpansOfSettlingWindows(t *testing.T) {
	for name, test := range map[string]struct{ inOutput, inStore, expectedCut int64 }{
		"no deferred span":               {state.NoWindow, state.NoWindow, 9},
		"spans of later windows":         {180, 240, 9},
		"a span that store has not read": {120, state.NoWindow, 8},
		"an output of release 0.2.0":     {0, state.NoWindow, 8},
		"a span without rules":           {state.NoWindow, 60, 0},
	} {
		snapshot := newSnapshot()
		snapshot.Outputs = []*state.Output{{Versioned: state.Versioned{Revision: 1}, FirstDeferredWindow: test.inOutput}}
		snapshot.Cursors.Store[0].FirstDeferredWindow = test.inStore
		if actual := findOfferedProgress(snapshot, 0).Cut; actual != test.expectedCut {
			t.Errorf("%s: the offered cut is %d, expected %d", name, actual, test.expectedCut)
		}
	}
}

func TestWindowSealsOnlyWhenClosedFixedAndBalanced(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*state.Snapshot, *state.MergeCursor)
		expected int64
	}{
		"balanced":      {func(*state.Snapshot, *state.MergeCursor) {}, 180},
		"not evaluated": {func(_ *state.Snapshot, cursor *state.MergeCursor) { cursor.Counts[120].Evaluated-- }, 120},
		"not released":  {func(_ *state.Snapshot, cursor *state.MergeCursor) { cursor.Counts[120].Folded-- }, 120},
		"not merged":    {func(_ *state.Snapshot, cursor *state.MergeCursor) { cursor.ClosedBefore = 120 }, 120},
		"not fixed": {func(snapshot *state.Snapshot, _ *state.MergeCursor) {
			snapshot.Coordinator.FixedBefore = 120
		}, 120},
		"overdue": {func(snapshot *state.Snapshot, cursor *state.MergeCursor) {
			cursor.ClosedBefore, snapshot.Coordinator.ClusterTime = 120, 9000
		}, 180},
		"decide lacks a stream": {func(snapshot *state.Snapshot, _ *state.MergeCursor) {
			snapshot.Cursors.Decide[0].ClosedBefore, snapshot.Coordinator.ClusterTime = 120, 9000
		}, 120},
	} {
		snapshot := newSnapshot()
		snapshot.Cursors.Decide[0].Counts = state.WindowCounts{120: {Unique: 3}}
		cursor := &state.MergeCursor{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Counts: state.WindowCounts{120: {Folded: 3, Evaluated: 3}}}}}
		cursor.ClosedBefore = 180
		test.change(snapshot, cursor)
		if actual := findSealableBoundary(snapshot, cursor, 60); actual != test.expected {
			t.Errorf("%s: the sealable boundary is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestWindowWithLossWaitsForDeferredSpans(t *testing.T) {
	for name, test := range map[string]struct{ inStore, inOutput, expected int64 }{
		"none": {state.NoWindow, 180, 180}, "not evaluated": {120, 180, 120}, "not merged": {state.NoWindow, 120, 120},
	} {
		snapshot := newSnapshot()
		snapshot.Losses = []*state.Loss{{Cause: state.LossOfStream, Start: 120, End: 180}}
		snapshot.Cursors.Decide[0].Counts = state.WindowCounts{120: {Unique: 3}}
		snapshot.Cursors.Store[0].FirstDeferredWindow = test.inStore
		snapshot.Outputs = []*state.Output{{
			Versioned: state.Versioned{Revision: 1}, FromStore: true, Counts: state.WindowCounts{test.inOutput: {Evaluated: 1}},
		}}
		cursor := &state.MergeCursor{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{ClosedBefore: 180}}}}
		if actual := findSealableBoundary(snapshot, cursor, 60); actual != test.expected {
			t.Errorf("%s: the sealable boundary is %d, expected %d", name, actual, test.expected)
		}
	}
}
