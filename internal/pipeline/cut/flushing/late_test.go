package flushing

import (
	"maps"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

var testSettings = state.Settings{
	Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold,
	FlushInterval: 10 * time.Second, PartitionCount: 1,
}

// newLateSnapshot has two open streams, on the collectors a and b and on c and d, that have evaluated cut 10 of the recorded cuts 10 and 20.
func newLateSnapshot() (*state.Snapshot, *polling.Result) {
	snapshot := &state.Snapshot{Settings: testSettings, Coordinator: clustertime.CreateRecord(testSettings, 6000)}
	snapshot.Coordinator.FlushCut, snapshot.Coordinator.Latest.Uptime = 20, 29*time.Second
	snapshot.Cursors = state.Cursors{Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: 20}}}}}
	poll := &polling.Result{StartUptime: 30 * time.Second, EndUptime: 30 * time.Second}
	answer := polling.StreamAnswer{StartUptime: poll.StartUptime}
	poll.Streams = map[state.StreamID]polling.StreamAnswer{1: answer, 2: answer}
	snapshot.Cursors.Store = []state.StoreCursor{{FirstDeferredWindow: state.NoWindow}}
	snapshot.Cursors.Merge = []state.MergeCursor{{}}
	snapshot.Coordinator.Latest.Positions = map[state.StreamID]int64{1: 29, 2: 29}
	poll.LastReports = map[string]*state.Report{}
	for _, id := range []string{"a", "b", "c", "d"} {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleCollector}})
		poll.LastReports[id] = &state.Report{CanReduce: true}
	}
	snapshot.Streams = []*state.Stream{
		{ID: 1, Owner: state.Process{ID: "a"}, Peer: state.Process{ID: "b"}, EvaluatedPosition: 10},
		{ID: 2, Owner: state.Process{ID: "c"}, Peer: state.Process{ID: "d"}, EvaluatedPosition: 10},
	}
	for _, number := range []int64{10, 20} {
		snapshot.Cuts = append(snapshot.Cuts, &state.Cut{
			Watermark: state.Watermark{Cut: number}, Uptime: time.Duration(number) * time.Second,
			Positions: map[state.StreamID]int64{1: number, 2: number},
		})
	}
	return snapshot, poll
}

func setUnreachable(snapshot *state.Snapshot, poll *polling.Result, ids ...string) {
	snapshot.Coordinator.Unreachable, poll.Unreachable = ids, ids
	for _, id := range ids {
		delete(poll.LastReports, id)
	}
}

func TestLateStreams(t *testing.T) {
	type lateness = map[state.StreamID]time.Duration
	const almostMissing = state.MissingTimeout - state.Tick
	second := []state.StreamID{2}
	for name, test := range map[string]struct {
		silent, unreadable, evaluated []state.StreamID
		unreachable                   []string
		previous, expected            lateness
	}{
		"no stream has evaluated the cut": {},
		"a slow reduce":                   {evaluated: []state.StreamID{1}},
		"a missing stream has caught up":  {evaluated: []state.StreamID{1, 2}, previous: lateness{2: time.Minute}},
		"a missing stream has returned": {
			evaluated: []state.StreamID{1}, previous: lateness{2: time.Hour}, expected: lateness{2: state.MissingTimeout},
		},
		"a failed fetch":              {unreadable: second, expected: lateness{2: time.Second}},
		"timeouts with live replicas": {unreadable: second, previous: lateness{2: almostMissing}, expected: lateness{2: almostMissing}},
		"the only copy is damaged": {
			unreadable: second, unreachable: []string{"c"},
			previous: lateness{2: almostMissing}, expected: lateness{2: state.MissingTimeout},
		},
		"silent with a live peer": {
			silent: second, unreachable: []string{"c"}, previous: lateness{2: almostMissing}, expected: lateness{2: almostMissing},
		},
		"no live replica": {
			silent: second, unreachable: []string{"c", "d"},
			previous: lateness{2: almostMissing}, expected: lateness{2: state.MissingTimeout},
		},
		"all silent": {silent: []state.StreamID{1, 2}, expected: lateness{1: 0, 2: 0}},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Coordinator.LateStreams = test.previous
		snapshot.Cursors.Decide[0].UnreadableStreams = test.unreadable
		setUnreachable(snapshot, poll, test.unreachable...)
		for _, id := range test.silent {
			delete(poll.Streams, id)
		}
		for _, id := range test.evaluated {
			snapshot.FindStream(id).EvaluatedPosition = 20
		}
		if actual := findLateStreams(snapshot, poll); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the late streams are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOnlyHiddenErrorsMakeAReleaseUnconfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		lateness time.Duration
		isSilent bool
		expected releaseMode
	}{
		"late":          {state.MissingTimeout - 1, true, releaseConfirmed},
		"missing":       {state.UnconfirmedReleaseTimeout - 1, true, releaseSuspended},
		"long missing":  {state.UnconfirmedReleaseTimeout, true, releaseUnconfirmed},
		"fully decided": {time.Hour, false, releaseConfirmed},
	} {
		snapshot, poll := newLateSnapshot()
		if test.isSilent {
			delete(poll.Streams, 2)
		}
		next := &state.Coordinator{LateStreams: map[state.StreamID]time.Duration{2: test.lateness}}
		if actual := selectReleaseMode(next, snapshot, poll); actual != test.expected {
			t.Errorf("%s: the release mode is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestFlushAndReleaseAdvanceTogether(t *testing.T) {
	var cuts []*state.Cut // Each has its uptime in seconds as its number.
	record := &state.Coordinator{}
	for _, tick := range []struct {
		name               string
		now, covered       int64
		mode               releaseMode
		flushed, released  int64
		expectedConfirming int64
	}{
		{"no hold is near its end", 10, 10, releaseConfirmed, 10, 0, 0},
		{"a new cut waits for no hold", 40, 40, releaseConfirmed, 40, 0, 0},
		{"a release waits for the next cut", 41, 41, releaseConfirmed, 40, 0, 0},
		{"a stream is silent", 70, 60, releaseConfirmed, 70, 10, 0},
		{"a release waits for a late cut too", 82, 82, releaseConfirmed, 70, 10, 0},
		{"but no longer", 83, 83, releaseConfirmed, 70, 40, 0},
		{"unconfirmed", 110, 110, releaseUnconfirmed, 110, 70, state.NoConfirmingCut},
		{"no confirmed release yet", 120, 120, releaseConfirmed, 120, 70, state.NoConfirmingCut},
		{"confirmed", 160, 160, releaseConfirmed, 160, 120, 160},
		{"confirmed again", 200, 200, releaseConfirmed, 200, 160, 160},
	} {
		record.Latest.Cut, record.Latest.Uptime = tick.now, time.Duration(tick.now)*time.Second
		record.Latest.CoveredUptime = time.Duration(tick.covered) * time.Second
		record.Latest.ResponsiveUptime = record.Latest.CoveredUptime
		record.Flow.Consumed = state.FlowMark{Evaluated: record.Latest.GetTime(), Released: record.Latest.GetTime()}
		if tick.now%10 == 0 {
			cuts = append(cuts, new(record.Latest))
		}
		planFlush(record, testSettings, cuts, tick.mode)
		actual := [3]int64{record.FlushCut, record.ReleasedCut, record.ConfirmingCut}
		if expected := [3]int64{tick.flushed, tick.released, tick.expectedConfirming}; actual != expected {
			t.Fatalf("%s: the flush, released and confirming cuts are %v, expected %v", tick.name, actual, expected)
		}
	}
}
