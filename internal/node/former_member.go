package node

import (
	"context"
	"time"

	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/state"
)

const memberRemovalRetryDelay = 5 * time.Second

// removeFormerMember removes the etcd member that a node without the meta role may have from an earlier start, so that
// no recovery waits for it. The node must have registered, which proves that the others have a quorum without it.
// The data directory cannot show whether there is such a member, because it may have been emptied.
func (process *process) removeFormerMember(ctx context.Context, store *etcdstore.Store, nodeID string) {
	for ctx.Err() == nil {
		err := process.requestMemberRemoval(ctx, store, nodeID)
		if err == nil || ctx.Err() != nil {
			return
		}
		process.logger.Warn("could not confirm that this node is not a metadata member", "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(memberRemovalRetryDelay):
		}
	}
}

func (process *process) requestMemberRemoval(ctx context.Context, store *etcdstore.Store, nodeID string) error {
	own, err := state.ReadRecords[state.Node](store, state.KindNode.FormatName(nodeID).Range())
	if err != nil || len(own) > 0 && own[0].MetaAddress != "" { // A later process with the meta role has replaced this one.
		return err
	}
	members, err := store.ListEmbeddedMembers(ctx)
	if err != nil || len(members) == 0 { // An external etcd has no control port.
		return err
	}
	return member.Remove(ctx, process.identity, process.cluster.ID(), members, nodeID)
}
