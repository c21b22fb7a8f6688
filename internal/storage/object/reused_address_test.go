package object

import (
	"net"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

func TestInventoryIgnoresAnotherNodeAtHolderAddress(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network := transport.NewTCP(nil)
	network.GetClusterID = func() clusterid.ID { return 1 }
	network.SetNodeID("spare")
	transport.HandleJSON(network, transport.MethodListCopies, func(listRequest) ([]string, error) { return nil, nil })
	go func() { _ = network.Serve(listener) }()
	t.Cleanup(network.Close)
	snapshot := &state.Snapshot{}
	for _, id := range []string{"spare", "stopped"} {
		process := state.Process{ID: id, Address: listener.Addr().String()}
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: process, Roles: []string{state.RoleWorker}})
	}
	inventory := FetchInventory(&state.Environment{Scheduler: platform.NewSystemScheduler(), Network: network}, snapshot, "")
	for holderID, expected := range map[string]bool{"spare": true, "stopped": false} {
		if actual := inventory.IsLost(&state.Object{Name: "object", Holders: []string{holderID}}); actual != expected {
			t.Errorf("holder %q: IsLost is %t, expected %t; the failure is %v", holderID, actual, expected, inventory.Failure)
		}
	}
}
