package node

import (
	"context"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/node/nodeid"
)

const successorCheckInterval = 3 * time.Second

// followMovedMembers keeps a node without the meta role in its cluster when all meta nodes change their addresses,
// and so the cluster ID, while its --join still leads to them. It returns when ctx ends.
func (process *process) followMovedMembers(ctx context.Context, store *etcdstore.Store) {
	checkOrigin := func(successor meta.Store) error { return nodeid.CheckMetadata(process.config.DataDirectory, successor) }
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(successorCheckInterval):
		}
		hasChanged, err := store.FollowSuccessor(ctx, checkOrigin)
		if hasChanged {
			process.logger.Warn("the meta nodes have moved, and this node has adopted their new cluster ID")
		} else if err != nil && ctx.Err() == nil {
			process.logger.Warn("a meta node has another cluster ID: if all have moved, list exactly their addresses in --join", "error", err)
		}
	}
}
