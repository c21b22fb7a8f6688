package node

import (
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// newFormationCheck returns a function that fails until the cluster has had two workers.
//
// Before that the cluster cannot have stored a trace or a result, so no answer is useful. And each may be wrong:
// a meta node that has lost its disk, and whose --join lists only itself, creates such a cluster in place of its own.
// The nodes of the original cluster never join that one, because its ID differs.
func newFormationCheck(store meta.Store) func() error {
	var isFormed atomic.Bool
	return func() error {
		if isFormed.Load() {
			return nil
		}
		snapshot, err := state.NewReader(store, state.Settings{}).Read(state.KindNode.Range(), state.RemovalRecord.Range())
		if err != nil {
			return err
		}
		workerCount := 0
		for _, node := range snapshot.Nodes {
			if node.HasRole(state.RoleWorker) {
				workerCount++
			}
		}
		if workerCount < 2 && snapshot.RemovalRevision == 0 {
			return fmt.Errorf("this cluster is new and has worker_count=%d, expected 2 or more: start the workers. "+
				"If this node belongs to an existing cluster, restart it with an empty data directory "+
				"and all meta nodes in --join", workerCount)
		}
		isFormed.Store(true)
		return nil
	}
}
