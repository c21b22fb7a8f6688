package query

import (
	"testing"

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
