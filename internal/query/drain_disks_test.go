package query

import (
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestDrainRequiresTwoWritableWorkers(t *testing.T) {
	snapshot := &state.Snapshot{}
	for _, id := range []string{"a", "b", "c"} {
		node := &state.Node{}
		node.ID, node.Roles = id, []string{state.RoleWorker}
		snapshot.Nodes = append(snapshot.Nodes, node)
	}
	for disk, isAllowed := range map[state.DiskState]bool{{IsNearlyFull: true}: true, {IsFull: true}: false, {IsFailing: true}: false} {
		snapshot.Coordinator.Disks = map[string]state.DiskState{"c": disk}
		if err := checkDrainIsPossible(snapshot, snapshot.Nodes[0]); (err == nil) != isAllowed {
			t.Errorf("disk=%+v: draining another worker returned %v, expected isAllowed=%t", disk, err, isAllowed)
		}
		if err := checkDrainIsPossible(snapshot, snapshot.Nodes[2]); err != nil {
			t.Errorf("disk=%+v: draining its own worker failed: %v", disk, err)
		}
	}
}
