package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

// checkSender refuses a control request from another cluster. A member without a cluster ID answers
// only the members that it lists, because any other may have known its address's previous user.
func (member *Member) checkSender(request controlRequest) error {
	id := member.options.Cluster.ID()
	if id == 0 && request.Address != "" && !slices.Contains(member.roster.listMembers(), request.Address) {
		return fmt.Errorf("this member has not joined a cluster, and its --join lacks %s", request.Address)
	}
	return id.CheckPeer(request.ClusterID)
}

// adoptClusterID gives a new, emptied or moved member the ID and roster of the cluster that statuses describe, if any.
func (member *Member) adoptClusterID(ctx context.Context, statuses []status) error {
	options := member.options
	candidates := slices.DeleteFunc(slices.Clone(statuses), func(other status) bool { return other.ClusterID == 0 })
	listsMember := func(other status) bool { return other.Roster[options.Address].NodeID == options.NodeID }
	if slices.ContainsFunc(candidates, listsMember) {
		candidates = slices.DeleteFunc(candidates, func(other status) bool { return !listsMember(other) })
	}
	if len(candidates) == 0 {
		return nil
	}
	source, previousID := candidates[0], options.Cluster.PreviousID()
	isRelated := previousID == 0
	for _, other := range candidates {
		if other.ClusterID != source.ClusterID {
			return fmt.Errorf("--join leads to members of different clusters: %s and %s", source.Address, other.Address)
		}
		isRelated = isRelated || other.ClusterID == previousID || other.PreviousClusterID == previousID
	}
	if !isRelated { // This member's log could win a recovery, and replace that cluster's metadata.
		return fmt.Errorf("the data directory belongs to cluster %x, and %s to cluster %x: join it with an empty directory", previousID, source.Address, source.ClusterID)
	}
	awaited := member.roster.listAwaitedNodes()
	if _, hasSameNodeID := member.roster.getEntries()[awaitedPrefix+options.NodeID]; previousID != 0 && len(awaited) > 0 && !hasSameNodeID && !listsMember(source) {
		return fmt.Errorf("the data directory belongs to one of the nodes %q, not to %s: a copy of a cluster must list only its own members in --join", awaited, options.NodeID)
	}
	for address, entry := range source.Roster {
		if entry.NodeID == options.NodeID && !entry.IsRemoved && address != options.Address {
			if member.isRunningAt(ctx, address, source.ClusterID) {
				return fmt.Errorf("node %s is running at %s: a copy of a cluster must list only its own members in --join", entry.NodeID, address)
			}
			source.Roster[address] = rosterEntry{Version: entry.Version + 1, NodeID: entry.NodeID, IsRemoved: true}
		}
	}
	if err := member.roster.mergeEntries(source.Roster); err != nil {
		return err
	}
	return errors.Join(options.Cluster.AdoptID(source.ClusterID), errRosterChanged)
}

// isRunningAt reports whether a member of the cluster with the given ID answers at address.
func (member *Member) isRunningAt(ctx context.Context, address string, id clusterid.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout/3)
	defer cancel()
	_, err := callControl[status](ctx, member.options.Identity, address, statusPath, controlRequest{ClusterID: id, Address: member.options.Address})
	return err == nil
}
