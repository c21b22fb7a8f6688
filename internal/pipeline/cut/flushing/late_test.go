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

// newLateSnapshot has two open streams that have evaluated cut 10 of the recorded cuts 10 and 20.
func newLateSnapshot() (*state.Snapshot, *polling.Result) {
	snapshot := &state.Snapshot{Settings: testSettings, Coordinator: clustertime.CreateRecord(testSettings, 6000)}
	snapshot.Coordinator.FlushCut, snapshot.Coordinator.Latest.Uptime = 20, 29*time.Second
	snapshot.Cursors = state.Cursors{Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: 20}}}}}
	poll := &polling.Result{StartUptime: 30 * time.Second, EndUptime: 30 * time.Second}
	answer := polling.StreamAnswer{StartUptime: poll.StartUptime}
	poll.Streams = map[state.StreamID]polling.StreamAnswer{1: answer, 2: answer}
	snapshot.Streams = []*state.Stream{{ID: 1, EvaluatedPosition: 10}, {ID: 2, EvaluatedPosition: 10}}
	for _, number := range []int64{10, 20} {
		snapshot.Cuts = append(snapshot.Cuts, &state.Cut{
			Watermark: state.Watermark{Cut: number}, Uptime: time.Duration(number) * time.Second,
			Positions: map[state.StreamID]int64{1: number, 2: number},
		})
	}
	return snapshot, poll
}

func TestLateStreams(t *testing.T) {
	type lateness = map[state.StreamID]time.Duration
	for name, test := range map[string]struct {
		silent, unreadable, evaluated []state.StreamID
		previous, expected            lateness
	}{
		"no stream has evaluated the cut": {},
		"one stream has":                  {evaluated: []state.StreamID{1}, expected: lateness{2: time.Second}},
		"a missing stream has caught up":  {evaluated: []state.StreamID{1, 2}, previous: lateness{2: time.Minute}},
		"unreadable":                      {unreadable: []state.StreamID{1}, expected: lateness{1: time.Second}},
		"silent again": {
			silent: []state.StreamID{2}, previous: lateness{2: 5 * time.Second}, expected: lateness{2: 6 * time.Second},
		},
		"all silent": {silent: []state.StreamID{1, 2}, expected: lateness{1: 0, 2: 0}},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Coordinator.LateStreams = test.previous
		snapshot.Cursors.Decide[0].UnreadableStreams = test.unreadable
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
		lateness      time.Duration
		isSilent      bool
		openSpanCount uint64
		expected      release
	}{
		"briefly silent":  {unconfirmedReleaseTimeout - 1, true, 0, release{1, false}},
		"long silent":     {unconfirmedReleaseTimeout, true, 0, release{2, true}},
		"slow":            {time.Hour, false, 0, release{1, false}},
		"many open spans": {time.Hour, true, 1_000_000_000, release{2, true}},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: test.openSpanCount}}
		if test.isSilent {
			delete(poll.Streams, 2)
		}
		next := &state.Coordinator{LateStreams: map[state.StreamID]time.Duration{2: test.lateness}}
		if actual := findRelease(next, snapshot, poll, CoveredUptimes{all: 1, responsive: 2}); actual != test.expected {
			t.Errorf("%s: the release is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestFlushAndReleaseAdvanceTogether(t *testing.T) {
	var cuts []*state.Cut // Each has its uptime in seconds as its number.
	record := &state.Coordinator{}
	for _, tick := range []struct {
		name               string
		now, covered       int64
		isUnconfirmed      bool
		flushed, released  int64
		expectedConfirming int64
	}{
		{"no hold is near its end", 10, 10, false, 10, 0, 0},
		{"a new cut waits for a hold", 40, 40, false, 10, 0, 0},
		{"that hold ends", 41, 41, false, 40, 10, 0},
		{"a stream is silent", 70, 60, false, 40, 10, 0},
		{"the cut waits no longer", 72, 60, false, 70, 10, 0},
		{"a release waits for the next cut", 75, 75, false, 70, 10, 0},
		{"but only for a flush interval", 81, 81, false, 70, 40, 0},
		{"unconfirmed", 110, 110, true, 110, 70, state.NoConfirmingCut},
		{"no confirmed release yet", 120, 120, false, 120, 70, state.NoConfirmingCut},
		{"confirmed", 160, 160, false, 160, 120, 160},
		{"confirmed again", 200, 200, false, 200, 160, 160},
	} {
		record.Latest.Cut, record.Latest.Uptime = tick.now, time.Duration(tick.now)*time.Second
		if tick.now%10 == 0 {
			cuts = append(cuts, new(record.Latest))
		}
		planFlush(record, &state.Snapshot{Settings: testSettings}, cuts,
			release{time.Duration(tick.covered) * time.Second, tick.isUnconfirmed})
		actual := [3]int64{record.FlushCut, record.ReleasedCut, record.ConfirmingCut}
		if expected := [3]int64{tick.flushed, tick.released, tick.expectedConfirming}; actual != expected {
			t.Fatalf("%s: the flush, released and confirming cuts are %v, expected %v", tick.name, actual, expected)
		}
	}
}

func TestSlowStreamIsNotChargedWhilePartitionLoads(t *testing.T) {
	for isLoading, expected := range map[bool]time.Duration{false: time.Second, true: 0} {
		snapshot, poll := newLateSnapshot()
		snapshot.FindStream(1).EvaluatedPosition, snapshot.Coordinator.Assignments = 20, []string{"a"}
		poll.Reports = map[string]*state.Report{"a": {IsLoadingPartition: isLoading}}
		if actual := findLateStreams(snapshot, poll)[2]; actual != expected {
			t.Errorf("isLoading=%t: the lateness is %s, expected %s", isLoading, actual, expected)
		}
	}
}

func TestSlowStreamThatMissesOnePollKeepsReleasesConfirmed(t *testing.T) {
	snapshot, poll := newLateSnapshot()
	poll.Streams[2] = polling.StreamAnswer{StartUptime: poll.StartUptime - state.Tick}
	next := &state.Coordinator{LateStreams: map[state.StreamID]time.Duration{2: time.Hour}}
	if actual := findRelease(next, snapshot, poll, CoveredUptimes{}); actual.isUnconfirmed {
		t.Errorf("the release is %+v, expected a confirmed one", actual)
	}
}
