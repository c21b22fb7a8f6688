package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// interleavingStore calls beforeCommit, unless that is nil, before its next commit.
type interleavingStore struct {
	meta.Store
	beforeCommit func()
}

func (store *interleavingStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if callback := store.beforeCommit; callback != nil {
		store.beforeCommit = nil
		callback()
	}
	return store.Store.Commit(conditions, writes)
}

// newThreeWorkerService returns the service of the workers w0, w1 and w2, of which w0 is the only meta node.
func newThreeWorkerService(t *testing.T, unreachable ...string) (*Service, *interleavingStore) {
	coordinator := state.Coordinator{Unreachable: unreachable}
	writes := []meta.Write{{Key: state.CoordinatorRecord.Key(), Value: state.Encode(coordinator)}}
	for index := range 3 {
		node := state.Node{Process: state.Process{ID: fmt.Sprint("w", index)}, Roles: []string{state.RoleWorker}}
		if index == 0 {
			node.Roles = append(node.Roles, state.RoleMeta)
		}
		writes = append(writes, meta.Write{Key: node.Guard().Record.Key(), Value: state.Encode(node)})
	}
	store := &interleavingStore{Store: &simulation.MetaStore{}}
	if _, err := store.Commit(nil, writes); err != nil {
		t.Fatal(err)
	}
	settings := state.Settings{PartitionCount: 1, Window: time.Minute}
	service := NewService(&state.Environment{Meta: store, Scheduler: platform.NewSystemScheduler(), Settings: settings}, 0)
	service.isStarted.Store(true)
	return service, store
}

func expectDrainError(t *testing.T, service *Service, id, expected string) {
	t.Helper()
	if _, err := service.DrainNode(t.Context(), id); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("draining %s returned %v, expected %q", id, err, expected)
	}
}

func TestDrainRefusesOnlyMetaNode(t *testing.T) {
	service, _ := newThreeWorkerService(t)
	expectDrainError(t, service, "w0", "would leave no meta node")
}

func TestDrainCountsOnlyRunningWorkers(t *testing.T) {
	service, _ := newThreeWorkerService(t, "w2")
	expectDrainError(t, service, "w1", "would leave 1 workers")
	expectDrainError(t, service, "w2", "<nil>")
}

func TestOneOfTwoConcurrentDrainsIsRefused(t *testing.T) {
	service, store := newThreeWorkerService(t)
	store.beforeCommit = func() { expectDrainError(t, service, "w2", "<nil>") }
	expectDrainError(t, service, "w1", "would leave 1 workers")
}

func TestDrainRequiresMetaQuorum(t *testing.T) {
	service, store := newThreeWorkerService(t, "stopped")
	for _, step := range []struct{ addedID, expected string }{
		{"m1", "1 of 2"}, {"stopped", "1 of 3"}, {"m2", "2 of 4"}, {"m3", "<nil>"},
	} {
		node := state.Node{Process: state.Process{ID: step.addedID}, Roles: []string{state.RoleMeta}}
		write := meta.Write{Key: node.Guard().Record.Key(), Value: state.Encode(node)}
		if _, err := store.Commit(nil, []meta.Write{write}); err != nil {
			t.Fatal(err)
		}
		expectDrainError(t, service, "m1", step.expected)
	}
}
