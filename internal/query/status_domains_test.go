package query

import (
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestOnlySeveralHostsWithoutZonesCauseWarning(t *testing.T) {
	for _, test := range []struct {
		secondHost, zone string
		expectedCount    int
	}{{"first", "", 0}, {"second", "", 1}, {"second", "east", 0}} {
		roles := []string{state.RoleWorker}
		snapshot := &state.Snapshot{Nodes: []*state.Node{
			{Roles: roles, Host: "first", Zone: test.zone}, {Roles: roles, Host: test.secondHost, Zone: test.zone},
		}}
		if actual := listZoneWarnings(snapshot); len(actual) != test.expectedCount {
			t.Errorf("%+v: the warnings are %q", test, actual)
		}
	}
}

func TestMajorityOfMetaNodesOnOneHostIsNotRedundant(t *testing.T) {
	for hosts, expected := range map[string]bool{"abc": true, "aab": false, "aaa": true} {
		snapshot, status := &state.Snapshot{}, api.Status{Redundant: true}
		for _, host := range hosts {
			node := &state.Node{Roles: []string{state.RoleWorker, state.RoleMeta}, Host: string(host)}
			snapshot.Nodes = append(snapshot.Nodes, node)
		}
		if addHostStatus(&status, snapshot, nil); status.Redundant != expected {
			t.Errorf("hosts=%s: redundant is %t, expected %t", hosts, status.Redundant, expected)
		}
	}
}
