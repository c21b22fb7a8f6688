package node

import (
	"context"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/state"
)

const memberRemovalRetryDelay = 5 * time.Second

// removeFormerMember removes the etcd member that a node without the meta role may have from an earlier start, so that
// no recovery waits for it. The node must have registered, which proves that the others have a quorum without it.
// The data directory cannot show whether there is such a member, because it may have been emptied.
func (process *process) removeFormerMember(ctx context.Context, store meta.Store, nodeID string) {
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

func (process *process) requestMemberRemoval(ctx context.Context, store meta.Store, nodeID string) error {
	nodes, err := state.ReadRecords[state.Node](store, state.KindNode.Range())
	if err != nil {
		return err
	}
	var members []string
	for _, other := range nodes {
		if other.MetaAddress == "" {
			continue
		}
		if other.ID == nodeID { // A later process with the meta role has replaced this one.
			return nil
		}
		members = append(members, other.MetaAddress)
	}
	if len(members) == 0 { // An external etcd has no control port.
		return nil
	}
	return member.Remove(ctx, process.identity, process.cluster.ID(), members, nodeID)
}
