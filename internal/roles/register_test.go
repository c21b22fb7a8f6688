package roles

import (
	"errors"
	"net"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

func TestNodeAtAnotherAddressCannotReplaceRunningProcess(t *testing.T) {
	store := &simulation.MetaStore{}
	startProcess := func() (*state.Environment, *transport.TCP) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		network := transport.NewTCP(nil)
		network.SetNodeID("worker-0")
		go func() { _ = network.Serve(listener) }()
		t.Cleanup(network.Close)
		return &state.Environment{Self: state.Node{Process: state.Process{ID: "worker-0", Address: listener.Addr().String()}}, Meta: store, Network: network}, network
	}
	original, originalNetwork := startProcess()
	copied, _ := startProcess()
	if err := registerProcess(original); err != nil {
		t.Fatal(err)
	}
	if err := registerProcess(copied); !errors.Is(err, errNodeIsRunning) {
		t.Errorf("registering beside the running process returned %v, expected %v", err, errNodeIsRunning)
	}
	originalNetwork.Close()
	if err := registerProcess(copied); err != nil {
		t.Errorf("registering after the process stopped returned %v, expected nil", err)
	}
}
