package query

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestFinalizedStreamOfRunningNodesIsNotRedundant(t *testing.T) {
	stream := &state.Stream{Owner: state.Process{ID: "owner", Incarnation: 1}, Peer: state.Process{ID: "peer", Incarnation: 2}}
	snapshot := &state.Snapshot{Nodes: []*state.Node{{Process: stream.Owner}, {Process: stream.Peer}}, Streams: []*state.Stream{stream}}
	for streamState, expected := range map[state.StreamState]bool{state.StreamOpen: true, state.StreamFinalized: false, state.StreamClosed: true} {
		if stream.State = streamState; hasAllReplicas(snapshot) != expected {
			t.Errorf("state=%q: hasAllReplicas is %t, expected %t", streamState, !expected, expected)
		}
	}
}

func TestResignedCoordinatorIsNotProposedForRemoval(t *testing.T) {
	var status api.Status
	addCoordinatorProblem(&status, "worker-1", errors.New("this worker is not the coordinator"))
	if len(status.Problems) != 1 || strings.Contains(status.Problems[0], "node remove") {
		t.Errorf("problems are %q, expected one without `node remove`", status.Problems)
	}
}

func TestOpenWindowNamesItsCloseTimeInRFC3339(t *testing.T) {
	snapshot := &state.Snapshot{
		Settings: state.Settings{Window: time.Minute, Lateness: 10 * time.Minute},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{{}}},
	}
	expected := []string{"lateness: the window accepts spans until 2027-01-15T08:11:00Z at the earliest"}
	if actual := explainWait(snapshot, 1_800_000_000); !slices.Equal(actual, expected) {
		t.Errorf("explainWait returned %q, expected %q", actual, expected)
	}
}

func TestMissingStreamNamesTheCommandThatClosesIt(t *testing.T) {
	owner, peer := state.Process{ID: "c0", Incarnation: 1, DiskID: 1}, state.Process{ID: "c1", Incarnation: 2, DiskID: 2}
	restarted := &state.Node{Process: state.Process{ID: "c1", Incarnation: 3, DiskID: 2}}
	replaced := &state.Node{Process: state.Process{ID: "c0", Incarnation: 4, DiskID: 3}}
	for name, test := range map[string]struct {
		nodes       []*state.Node
		unreachable []string
		expected    string
	}{
		"both run":      {[]*state.Node{{Process: owner}, {Process: peer}}, nil, "wait until its reducer"},
		"replaced disk": {[]*state.Node{replaced, restarted}, nil, "remove c0 --disk-lost` with --replicas-intact if the disk of c1"},
		"removed node":  {[]*state.Node{restarted}, nil, "remove c0 --disk-lost` with --replicas-intact if the disk of c1"},
		"peer is down":  {[]*state.Node{replaced, restarted}, []string{"c1"}, "the data directory of c1"},
		"no disk":       {[]*state.Node{replaced}, nil, "remove c0 --disk-lost --accept-data-loss"},
	} {
		snapshot := &state.Snapshot{Nodes: test.nodes, Streams: []*state.Stream{{ID: 7, Owner: owner, Peer: peer}}}
		snapshot.Coordinator.Unreachable = test.unreachable
		snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{7: state.MissingTimeout}
		var status api.Status
		addMissingStreams(&status, snapshot)
		if actual := strings.Join(status.Problems, "\n"); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: problems are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestAdviceNamesEveryPartner(t *testing.T) {
	lost := state.Process{ID: "c0", Incarnation: 1, DiskID: 1}
	restarted, stopped := state.Process{ID: "c1", Incarnation: 2, DiskID: 2}, state.Process{ID: "c2", Incarnation: 3, DiskID: 3}
	snapshot := &state.Snapshot{
		Nodes:   []*state.Node{{Process: state.Process{ID: "c1", Incarnation: 4, DiskID: 2}}, {Process: stopped}},
		Streams: []*state.Stream{{ID: 7, Owner: lost, Peer: restarted}, {ID: 8, Owner: stopped, Peer: lost}},
	}
	for expected, actual := range map[string]string{
		"(c1, c2)": describeStreamLoss(snapshot, "c0", false), "c1 or c2": findReplicaRemedy(snapshot, snapshot.Streams[0]),
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the advice is %q, expected %q in it", actual, expected)
		}
	}
}
