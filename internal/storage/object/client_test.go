package object

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// addressEchoNetwork answers every call with the called address.
type addressEchoNetwork struct{ fixedNetwork }

func (addressEchoNetwork) CallCancelable(
	_ *transport.Cancellation, target string, _ transport.Method, _ time.Duration, _ ...[]byte,
) ([]byte, error) {
	_, address := transport.ParseTarget(target)
	return []byte(address), nil
}

func TestOnlyTheSecondCopyLeavesTheZone(t *testing.T) {
	environment := &state.Environment{
		Self: state.Node{Zone: "b"}, Scheduler: platform.NewSystemScheduler(), Network: addressEchoNetwork{},
	}
	view := &state.View{}
	for _, id := range []string{"a1", "b1", "b2", "c1"} {
		node := state.Node{Process: state.Process{ID: id, Address: id}, Host: id, Zone: id[:1]}
		view.Workers = append(view.Workers, &state.Worker{Node: node})
	}
	environment.View.Update(view)
	client := NewClient(environment, nil)
	for index := range 20 {
		name := fmt.Sprint("object", index)
		placement, err := client.Put(name, []byte{1}, PriorityNewData)
		holders := placement.Holders
		if err != nil || holders[0].ID[0] != 'b' || holders[1].ID[0] == 'b' {
			t.Fatalf("the holders are %v with error %v, expected only the first in zone b", holders, err)
		}
		stored := &state.Object{Name: name, Holders: []string{holders[1].ID, holders[0].ID}}
		if actual, err := client.Read(stored, 0, 2); string(actual) != holders[0].ID {
			t.Errorf("%s served the read with error %v, expected %s", actual, err, holders[0].ID)
		}
	}
}
