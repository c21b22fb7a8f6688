package stream

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

// buildCollectors returns a snapshot whose collectors take turns among hostCount hosts and three zones.
func buildCollectors(count, hostCount int) *state.Snapshot {
	snapshot := &state.Snapshot{}
	for index := range count {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{
			Process: state.Process{ID: fmt.Sprintf("c%02d", index)}, Roles: []string{state.RoleCollector},
			Host: fmt.Sprint(index % hostCount), Zone: fmt.Sprint(index % hostCount % 3),
		})
	}
	return snapshot
}

func TestOwnHostIsPeerOnlyWithoutAnother(t *testing.T) {
	snapshot := buildCollectors(4, 2)
	for _, test := range []struct{ unreachable, expected []string }{
		{nil, []string{"c01", "c03"}}, {[]string{"c01"}, []string{"c03"}}, {[]string{"c01", "c03"}, []string{"c02"}},
	} {
		snapshot.Coordinator.Unreachable = test.unreachable
		var actual []string
		for _, peer := range selectPeers(snapshot, snapshot.Nodes[0]) {
			actual = append(actual, peer.ID)
		}
		if slices.Sort(actual); !slices.Equal(actual, test.expected) {
			t.Errorf("unreachable=%v: the peers are %v, expected %v", test.unreachable, actual, test.expected)
		}
	}
}

func TestPeersAreInBothOtherZones(t *testing.T) {
	snapshot := buildCollectors(60, 60)
	for _, self := range snapshot.Nodes {
		zones := map[string]bool{}
		for _, peer := range selectPeers(snapshot, self) {
			zones[peer.Zone] = true
		}
		if len(zones) != 2 || zones[self.Zone] {
			t.Errorf("the peers of %s in zone %s are in %v, expected both other zones", self.ID, self.Zone, zones)
		}
	}
}
