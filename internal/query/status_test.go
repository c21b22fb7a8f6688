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
	for _, test := range []struct{ finalized, closed, expected bool }{{false, false, true}, {true, false, false}, {true, true, true}} {
		if stream.Finalized, stream.Closed = test.finalized, test.closed; hasAllReplicas(snapshot) != test.expected {
			t.Errorf("finalized=%t closed=%t: hasAllReplicas is %t, expected %t", test.finalized, test.closed, !test.expected, test.expected)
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
		Cursors:  map[state.Kind][]state.Cursor{state.KindMerge: {{}}},
	}
	expected := []string{"lateness: the window accepts spans until 2027-01-15T08:11:00Z at the earliest"}
	if actual := explainWait(snapshot, 1_800_000_000); !slices.Equal(actual, expected) {
		t.Errorf("explainWait returned %q, expected %q", actual, expected)
	}
}
