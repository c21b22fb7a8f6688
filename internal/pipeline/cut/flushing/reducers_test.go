package flushing

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// runTicks assigns the reducers once per second for duration.
func runTicks(snapshot *state.Snapshot, poll *polling.Result, duration time.Duration) {
	for range duration / state.Tick {
		snapshot.Coordinator.Reducers = assignReducers(snapshot, poll)
		snapshot.Coordinator.Latest.Uptime, poll.EndUptime = poll.EndUptime, poll.EndUptime+state.Tick
	}
}

// Stream 2, of c and d, has not evaluated the flush cut. The node w is a worker.
func TestReducerAssignment(t *testing.T) {
	catchUpOther := func(snapshot *state.Snapshot, _ *polling.Result) { snapshot.FindStream(1).EvaluatedPosition = 20 }
	closeStream := func(snapshot *state.Snapshot, _ *polling.Result) { snapshot.FindStream(2).State = state.StreamClosed }
	removeOther := func(snapshot *state.Snapshot, _ *polling.Result) { snapshot.Streams = snapshot.Streams[1:] }
	delayDecide := func(snapshot *state.Snapshot, _ *polling.Result) { snapshot.Cursors.Decide[0].Cut = 10 }
	delayStore := func(snapshot *state.Snapshot, _ *polling.Result) {
		snapshot.Coordinator.Flow.Pending = []state.FlowMark{{}}
	}
	loadPartition := func(snapshot *state.Snapshot, poll *polling.Result) {
		snapshot.Coordinator.Assignments = []string{"w"}
		poll.LastReports["w"].IsLoadingPartition = true
	}
	type changes = []func(*state.Snapshot, *polling.Result)
	for name, test := range map[string]struct {
		unreachable []string
		changes     changes
		duration    time.Duration
		expected    string
	}{
		"a dead owner":                  {[]string{"c"}, nil, state.Tick, "d"},
		"a dead peer":                   {[]string{"d"}, nil, state.Tick, "c"},
		"a copied stream":               {nil, changes{closeStream}, state.Tick, "c"},
		"a copied stream, no replica":   {[]string{"c", "d"}, changes{closeStream}, state.Tick, "b"},
		"a copied stream, no collector": {[]string{"a", "b", "c", "d"}, changes{closeStream}, state.Tick, "w"},
		"briefly behind the median":     {nil, changes{catchUpOther}, maxLag - state.Tick, "c"},
		"behind the median":             {nil, changes{catchUpOther}, maxLag, "d"},
		"the next reducer gets longer":  {nil, changes{catchUpOther}, 3*maxLag - state.Tick, "d"},
		"the next reducer is slow too":  {nil, changes{catchUpOther}, 3 * maxLag, "b"},
		"the median is behind":          {nil, nil, maxStall - state.Tick, "c"},
		"all stall, no idle collector":  {[]string{"b", "d"}, nil, time.Hour, "c"},
		"the only collector stalls":     {[]string{"a", "b", "d"}, changes{removeOther}, maxStall, "w"},
		"decide is behind":              {nil, changes{catchUpOther, delayDecide}, time.Hour, "c"},
		"store is behind":               {nil, changes{catchUpOther, delayStore}, time.Hour, "c"},
		"a partition loads":             {nil, changes{catchUpOther, loadPartition}, time.Hour, "c"},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: "w"}, Roles: []string{state.RoleWorker}})
		poll.LastReports["w"], poll.EndUptime = &state.Report{CanReduce: true}, time.Minute
		snapshot.Coordinator.Latest.Uptime = poll.EndUptime - state.Tick
		setUnreachable(snapshot, poll, test.unreachable...)
		for _, change := range test.changes {
			change(snapshot, poll)
		}
		runTicks(snapshot, poll, test.duration)
		if actual := snapshot.FindReducer(snapshot.FindStream(2)); actual != test.expected {
			t.Errorf("%s: the reducer is %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestOnlyAnOpenStreamReturnsToItsOwner(t *testing.T) {
	for streamState, expected := range map[state.StreamState]string{state.StreamOpen: "c", state.StreamFinalized: "d"} {
		snapshot, poll := newLateSnapshot()
		stream := snapshot.FindStream(2)
		stream.EvaluatedPosition, stream.State, stream.FinalPosition = 20, streamState, 29
		snapshot.Coordinator.Reducers = map[state.StreamID]state.ReducerAssignment{2: {NodeID: "d", AssignedAt: poll.EndUptime}}
		if runTicks(snapshot, poll, returnDelay); snapshot.FindReducer(stream) != "d" {
			t.Errorf("state=%q: the stream has left d within %s", streamState, returnDelay)
		}
		if runTicks(snapshot, poll, state.Tick); snapshot.FindReducer(stream) != expected {
			t.Errorf("state=%q: the reducer is %s, expected %s", streamState, snapshot.FindReducer(stream), expected)
		}
	}
}

func TestEndedStreamMovesInsteadOfOpenStream(t *testing.T) {
	snapshot, poll := newLateSnapshot()
	poll.EndUptime, snapshot.Coordinator.Latest.Uptime = time.Minute, time.Minute-state.Tick
	snapshot.FindStream(1).EvaluatedPosition = 20
	open := snapshot.FindStream(2)
	ended := *open
	ended.ID, ended.State, ended.FinalPosition = 3, state.StreamFinalized, 29
	snapshot.Streams = append(snapshot.Streams, &ended)
	snapshot.Coordinator.Latest.Positions[ended.ID] = ended.FinalPosition
	for _, cut := range snapshot.Cuts {
		cut.Positions[ended.ID] = cut.Positions[open.ID]
	}
	runTicks(snapshot, poll, maxLag)
	if openID, endedID := snapshot.FindReducer(open), snapshot.FindReducer(&ended); openID != "c" || endedID != "d" {
		t.Errorf("%s reduces the open stream and %s the ended one, expected c and d", openID, endedID)
	}
}
