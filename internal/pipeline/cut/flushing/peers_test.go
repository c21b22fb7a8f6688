package flushing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// buildCollectors returns a snapshot whose collectors take turns among hostCount hosts and three zones.
func buildCollectors(count, hostCount int) *state.Snapshot {
	snapshot := &state.Snapshot{}
	snapshot.Coordinator.Revision = 1
	for index := range count {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{
			Process: state.Process{ID: fmt.Sprintf("c%04d", index)}, Roles: []string{state.RoleCollector},
			Host: fmt.Sprint(index % hostCount), Zone: fmt.Sprint(index % hostCount % 3),
		})
	}
	return snapshot
}

func buildOffers(snapshot *state.Snapshot) []*state.PeerOffer {
	return NewDirector(&polling.Result{}).buildPeerOffers(snapshot)
}

func TestOwnHostIsPeerOnlyWithoutAnother(t *testing.T) {
	snapshot := buildCollectors(4, 2)
	for _, test := range []struct{ unreachable, expected []string }{
		{nil, []string{"c0001", "c0003"}}, {[]string{"c0001"}, []string{"c0003"}}, {[]string{"c0001", "c0003"}, []string{"c0002"}},
	} {
		snapshot.Coordinator.Unreachable = test.unreachable
		var actual []string
		for _, peer := range buildOffers(snapshot)[0].Peers {
			actual = append(actual, peer.ID)
		}
		if slices.Sort(actual); !slices.Equal(actual, test.expected) {
			t.Errorf("unreachable=%v: the peers are %v, expected %v", test.unreachable, actual, test.expected)
		}
	}
}

func TestPeersAreSpreadOverBothOtherZones(t *testing.T) {
	const maxActiveCount = 4
	snapshot, activeCounts := buildCollectors(3000, 60), map[string]int{}
	for index, offer := range buildOffers(snapshot) {
		owner, zones := snapshot.Nodes[index], map[string]bool{}
		for _, peer := range offer.Peers {
			zones[peer.Zone] = true
		}
		if len(zones) != 2 || zones[owner.Zone] {
			t.Errorf("the peers of %s in zone %s are in %v, expected both other zones", owner.ID, owner.Zone, zones)
		}
		first := offer.Peers[0].ID
		if activeCounts[first]++; activeCounts[first] > maxActiveCount {
			t.Errorf("%s is the first peer of %d collectors, expected at most %d", first, activeCounts[first], maxActiveCount)
		}
	}
}

func TestOneFailureChangesFewOffers(t *testing.T) {
	const maxChangedCount = 30
	snapshot := buildCollectors(3000, 60)
	before, changedCount := buildOffers(snapshot), 0
	snapshot.Coordinator.Unreachable = []string{snapshot.Nodes[7].ID}
	for index, offer := range buildOffers(snapshot) {
		if offer != nil && !slices.Equal(offer.Peers, before[index].Peers) {
			changedCount++
		}
	}
	if changedCount == 0 || changedCount > maxChangedCount {
		t.Errorf("%d offers have changed, expected 1 to %d", changedCount, maxChangedCount)
	}
}

func BenchmarkPeerOffers(b *testing.B) {
	snapshot := buildCollectors(3000, 60)
	for b.Loop() {
		buildOffers(snapshot)
	}
}
