package digest

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestSourcesPreferOwnZoneAndOmitUnreachableNodes(t *testing.T) {
	owner, peer := state.Process{ID: "owner"}, state.Process{ID: "peer"}
	for _, test := range []struct {
		zone        string
		unreachable []string
		expected    []string
	}{
		{"a", nil, []string{owner.FormatTarget(), peer.FormatTarget()}},
		{"b", nil, []string{peer.FormatTarget(), owner.FormatTarget()}},
		{"c", nil, []string{owner.FormatTarget(), peer.FormatTarget()}},
		{"c", []string{owner.ID}, []string{peer.FormatTarget()}},
	} {
		snapshot := &state.Snapshot{Nodes: []*state.Node{{Process: owner, Zone: "a"}, {Process: peer, Zone: "b"}}}
		snapshot.Coordinator.Unreachable = test.unreachable
		server := &Server{environment: &state.Environment{Self: state.Node{Zone: test.zone}}}
		if actual := server.ListSources(snapshot, &state.Stream{Owner: owner, Peer: peer}); !slices.Equal(actual, test.expected) {
			t.Errorf("zone=%s unreachable=%v: the sources are %v, expected %v", test.zone, test.unreachable, actual, test.expected)
		}
	}
}
