package object

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// listMostlyLostObjects returns 9 objects with secondHolder. Only the last one has a readable copy, on "other".
func listMostlyLostObjects(secondHolder string) (objects []*state.Object) {
	for index := range 9 {
		name := fmt.Sprint("object", index)
		objects = append(objects, &state.Object{Key: name, Name: name, Size: 4, Holders: []string{"lost", secondHolder}})
	}
	objects[len(objects)-1].Holders[0] = "other"
	return objects
}

// addUnreachableWorker adds "other", which is then asked only for the copies that the catalog lists for it.
func addUnreachableWorker(environment *state.Environment) {
	environment.View.Update(&state.View{Workers: []*state.Worker{
		{Node: state.Node{Process: state.Process{ID: "other"}}, Unreachable: true}, {Node: environment.Self},
	}})
}

func TestUnreadableObjectsDoNotStarveRepairs(t *testing.T) {
	holder, _ := openFaultyHolder(t, fixedNetwork{response: []byte("data")})
	holder.environment.Meta = newMetaStore()
	addUnreachableWorker(holder.environment)
	objects, maintainer := listMostlyLostObjects("self"), NewMaintainer(NewClient(holder.environment, holder))
	for range 3 {
		maintainer.remainingBytes = maxBytesPerPass
		_ = maintainer.verifyCopies(objects, nil, &PassSummary{})
	}
	if _, err := holder.readCopy(objects[len(objects)-1], 0, 4); err != nil {
		t.Errorf("the error is %v, expected a copy of the only readable object", err)
	}
}

// takeoverNetwork fails each takeover of an object of the holder "lost", and counts the others.
type takeoverNetwork struct {
	fixedNetwork
	committedCount *atomic.Int64
}

func (network takeoverNetwork) Call(_ string, _ transport.Method, _ time.Duration, parts ...[]byte) ([]byte, error) {
	var request takeover
	if err := json.Unmarshal(parts[0], &request); err != nil || strings.Contains(string(request.Entry), "lost") {
		return nil, errors.New("no copy is readable")
	}
	network.committedCount.Add(1)
	return json.Marshal(outcomeCommitted)
}

func TestUnreadableObjectsDoNotStarveTakeovers(t *testing.T) {
	network := takeoverNetwork{committedCount: new(atomic.Int64)}
	holder, _ := openFaultyHolder(t, network)
	addUnreachableWorker(holder.environment)
	maintainer := NewMaintainer(NewClient(holder.environment, holder))
	var queue takeoverQueue
	for range 3 {
		queue.planTakeovers(maintainer.newTakeoverPlanner(holder.environment.View.Get()), listMostlyLostObjects("removed"), nil)
		if _, err := queue.runTakeovers(maintainer.client, takeoverConcurrency); err == nil {
			t.Error("the takeovers have succeeded, expected the failure of an unreadable object")
		}
	}
	if network.committedCount.Load() == 0 {
		t.Error("no takeover was committed, expected that of the only readable object")
	}
}
