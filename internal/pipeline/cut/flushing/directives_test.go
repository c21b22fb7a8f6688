package flushing

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// With a short flush interval, decide's committed cut is always behind the newest releasing cut.
func TestFailingReduceClosesStreamOnceDecideAdvances(t *testing.T) {
	owner, peer := &state.Node{Process: state.Process{ID: "owner"}}, &state.Node{Process: state.Process{ID: "peer"}}
	current := &Director{previous: polling.Result{LastReports: map[string]*state.Report{owner.ID: {ReduceIsFailing: true}}}}
	for _, tick := range []struct {
		releasingCut, decidedCut int64
		expectedClose            bool
	}{{50, 45, false}, {53, 45, false}, {56, 54, true}} {
		snapshot := &state.Snapshot{
			Coordinator: state.Coordinator{ReleasedCut: 20, ReleasingCut: tick.releasingCut},
			Nodes:       []*state.Node{owner, peer},
			Streams:     []*state.Stream{{ID: 1, Owner: owner.Process, Peer: peer.Process}},
			Cuts:        []*state.Cut{{Watermark: state.Watermark{Cut: 20}, Positions: map[state.StreamID]int64{1: 100}}},
			Cursors:     state.Cursors{Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: tick.decidedCut}}}}},
		}
		if actual := current.buildDirectives(snapshot)[peer.ID][0].Close; actual != tick.expectedClose {
			t.Errorf("releasingCut=%d decidedCut=%d: Close is %t, expected %t", tick.releasingCut, tick.decidedCut, actual, tick.expectedClose)
		}
	}
}

func TestSlowStreamIsTakenOverUnlessManyAreLate(t *testing.T) {
	owner, peer := &state.Node{Process: state.Process{ID: "owner"}}, &state.Node{Process: state.Process{ID: "peer"}}
	stream := &state.Stream{ID: 1, Owner: owner.Process, Peer: peer.Process}
	for lateCount, expected := range map[state.StreamID]bool{maxTakeoverCount: true, maxTakeoverCount + 1: false} {
		snapshot := &state.Snapshot{Nodes: []*state.Node{owner, peer}, Streams: []*state.Stream{stream}}
		snapshot.Cursors = state.Cursors{Decide: []state.DecideCursor{{}}}
		snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{}
		for index := range lateCount {
			snapshot.Coordinator.LateStreams[index+1] = takeoverDelay
		}
		if actual := new(Director).buildDirectives(snapshot)[peer.ID][0].Close; actual != expected {
			t.Errorf("%d late streams: Close is %t, expected %t", lateCount, actual, expected)
		}
	}
}
