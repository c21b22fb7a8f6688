package task

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// runBatch creates each of keys at once through one combiner. It returns the errors, and the number of revisions.
func runBatch(keys []string, isCombinerRunning bool) (errs []error, revisionCount int) {
	world, store := simulation.NewWorld(1), &simulation.MetaStore{}
	network, process := simulation.NewNetwork(world), world.NewProcess()
	defer process.Kill()
	newEnvironment := func(id string) *state.Environment {
		endpoint := network.Attach(process, id)
		return &state.Environment{Scheduler: process, Network: endpoint, Meta: store.Connect(endpoint)}
	}
	collector, worker := newEnvironment("collector"), newEnvironment("worker")
	collector.View.Update(&state.View{Workers: []*state.Worker{{Node: state.Node{Process: state.Process{ID: "worker", Address: "worker"}}}}})
	collector.View.SetCombiner("worker")
	errs = make([]error, len(keys))
	world.Run(process, func() {
		if isCombinerRunning {
			StartBatcher(worker, platform.NewLoopGroup(process, slog.New(slog.DiscardHandler)))
		}
		_, _ = store.Commit(nil, []meta.Write{{Key: "existing", Value: []byte{1}}})
		_ = platform.RunParallel(process, len(keys), len(keys), func(index int) error {
			_, errs[index] = CommitBatched(collector, []meta.Condition{{Key: keys[index]}}, []meta.Write{{Key: keys[index], Value: []byte{1}}})
			return nil
		})
	})
	_, revision, _ := store.Read()
	return errs, int(revision) - 1
}

func TestBatchEqualsSeparateTransactions(t *testing.T) {
	var keys []string
	for index := range 2 * meta.MaxTransactionWrites {
		keys = append(keys, fmt.Sprint("key-", index))
	}
	for name, test := range map[string]struct {
		keys                                    []string
		isCombinerRunning                       bool
		expectedConflictCount, maxRevisionCount int
	}{
		"independent":          {keys[:100], true, 0, 1},
		"above the limit":      {keys, true, 0, 2},
		"one failed condition": {slices.Concat(keys[:63], []string{"existing"}), true, 1, 6},
		"one key twice":        {slices.Concat(keys[:63], keys[:1]), true, 1, 7},
		"no combiner":          {keys[:5], false, 0, 5},
	} {
		errs, revisionCount := runBatch(test.keys, test.isCombinerRunning)
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		isOtherError := func(err error) bool { return !errors.Is(err, meta.ErrConflict) }
		if len(errs) != test.expectedConflictCount || slices.ContainsFunc(errs, isOtherError) || revisionCount < 1 || revisionCount > test.maxRevisionCount {
			t.Errorf("%s: the errors are %v after %d revisions, expected %d conflicts and 1 to %d revisions",
				name, errs, revisionCount, test.expectedConflictCount, test.maxRevisionCount)
		}
	}
}
