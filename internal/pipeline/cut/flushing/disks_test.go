package flushing

import (
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func TestRefusalCountsOnlyWorkersThatTakeObjects(t *testing.T) {
	for _, test := range []struct{ isDraining, isFailing, expected bool }{
		{false, false, false}, {true, false, true}, {false, true, true},
	} {
		snapshot := &state.Snapshot{}
		reports := map[string]*state.Report{"a": {DiskIsFull: true}, "b": {}, "c": {DiskIsFailing: test.isFailing}}
		for _, id := range []string{"a", "b", "c"} {
			node := &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleWorker}}
			snapshot.Nodes = append(snapshot.Nodes, node)
		}
		if test.isDraining {
			snapshot.Draining = []string{"c"}
		}
		if actual := FindRefusal(snapshot, &polling.Result{LastReports: reports}); (actual != "") != test.expected {
			t.Errorf("%+v: the refusal is %q", test, actual)
		}
	}
}
