package query

import (
	"testing"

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
