package cut

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestSlowWorkerIsLastSuccessor(t *testing.T) {
	snapshot := &state.Snapshot{}
	for _, id := range []string{"a-leader", "a-owner", "b-owner", "b-slow", "b-spare"} {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleWorker}, Zone: id[:1]})
	}
	snapshot.Coordinator.Assignments, snapshot.Coordinator.SlowWorkers = []string{"a-owner", "b-owner"}, []string{"b-slow"}
	var actual []string
	for _, node := range listSuccessors(snapshot, snapshot.Nodes[0]) {
		actual = append(actual, node.ID)
	}
	if expected := []string{"b-spare", "b-owner", "a-owner", "b-slow"}; !slices.Equal(actual, expected) {
		t.Errorf("the successors are %v, expected %v", actual, expected)
	}
}
