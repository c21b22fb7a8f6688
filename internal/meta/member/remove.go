package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/security"
)

// removalTimeout is how long Remove waits for etcd's membership to follow the roster.
const removalTimeout = 20 * time.Second

type removeResponse struct {
	// IsPending is the result of isRemovalPending.
	IsPending bool `json:"is_pending,omitempty"`
}

// handleRemove removes a node from the roster. It is idempotent.
func (member *Member) handleRemove(ctx context.Context, request controlRequest) (any, error) {
	removed, clusterID := rosterEntry{NodeID: request.NodeID, IsRemoved: true}, member.options.Cluster.ID()
	if slices.Contains(member.roster.listAwaitedNodes(), request.NodeID) {
		return removeResponse{}, member.roster.replaceEntry(awaitedPrefix+request.NodeID, removed)
	}
	if address := member.roster.getEntries().findAddress(request.NodeID); address != "" {
		if member.isRunningAt(ctx, request.NodeID, address, clusterID) {
			return nil, fmt.Errorf("the meta node %s is running: stop it first", request.NodeID)
		}
		if err := member.roster.replaceEntry(address, removed); err != nil {
			return nil, err
		}
	}
	var removedAddresses []string
	for address, entry := range member.roster.getEntries() {
		if entry.IsRemoved && entry.NodeID == request.NodeID {
			removedAddresses = append(removedAddresses, address)
		}
	}
	if len(removedAddresses) == 0 {
		return removeResponse{}, nil
	}
	poll := member.pollMembers(ctx) // The leader changes etcd's membership once it has the roster.
	poll.statuses = append(poll.statuses, member.buildStatus(clusterID))
	return removeResponse{IsPending: isRemovalPending(poll.statuses, removedAddresses)}, ctx.Err()
}

// isRemovalPending reports whether a member has, or may still add, an etcd member or an absence marker for one of
// removedAddresses. It ignores a member unless a majority of its voters run, because a recovery drops both.
func isRemovalPending(statuses []status, removedAddresses []string) bool {
	isRemoved := func(name string) bool {
		return slices.Contains(removedAddresses, strings.TrimPrefix(name, absentPrefix))
	}
	return slices.ContainsFunc(statuses, func(current status) bool {
		isListed := slices.ContainsFunc(current.Voters, isRemoved) || isRemoved(current.Learner)
		return hasRunningMajority(current.Voters, statuses) && (isListed || current.IsChangingMembership)
	})
}

// hasRunningMajority reports whether statuses show more than half of voters with a running server.
func hasRunningMajority(voters []string, statuses []status) bool {
	runningCount := 0
	for _, other := range statuses {
		if len(other.Voters) > 0 && slices.Contains(voters, other.Address) {
			runningCount++
		}
	}
	return 2*runningCount > len(voters)
}

// HasBeenMember reports whether one of members lists nodeID as a current or a removed member.
func HasBeenMember(
	ctx context.Context, identity *security.Identity, clusterID clusterid.ID, members []string, nodeID string,
) bool {
	for _, address := range members {
		response, _ := callControl[status](ctx, identity, address, statusPath, controlRequest{ClusterID: clusterID})
		for _, entry := range response.Roster {
			if entry.NodeID == nodeID {
				return true
			}
		}
	}
	return false
}

// Remove tells one of members that a stopped node's member is gone for good. It needs no quorum. With one, it returns
// only once no running member has the node's etcd member or absence marker. A clusterID of 0 matches any cluster.
func Remove(
	ctx context.Context, identity *security.Identity, clusterID clusterid.ID, members []string, nodeID string,
) error {
	request := controlRequest{ClusterID: clusterID, NodeID: nodeID}
	failure := fmt.Errorf("no meta node has accepted the removal of %s", nodeID)
	for _, address := range members {
		response, err := callControl[removeResponse](ctx, identity, address, removePath, request)
		switch {
		case err != nil:
			failure = errors.Join(failure, err)
		case response.IsPending:
			return waitForRemoval(ctx, identity, address, request)
		default:
			return nil
		}
	}
	return failure
}

// waitForRemoval repeats request until the member at address reports that it is no longer pending.
func waitForRemoval(ctx context.Context, identity *security.Identity, address string, request controlRequest) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, retryInterval) {
		response, err := callControl[removeResponse](ctx, identity, address, removePath, request)
		if err == nil && !response.IsPending {
			return nil
		}
	}
	return fmt.Errorf("the meta node at %s has recorded the removal of %s, which completes once a majority "+
		"of the remaining meta nodes vote: %w", address, request.NodeID, ctx.Err())
}
