package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

// moveTimeout is how long a member at a new address waits for a response from its old one.
const moveTimeout = 10 * time.Second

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
	if err := member.checkAdmission(candidates); err != nil {
		return err
	}
	entries, hasMoved := source.Roster.selectIdentified(), source.Roster[awaitedPrefix+options.NodeID].IsAwaited
	for address, entry := range source.Roster {
		if entry.NodeID == options.NodeID && !entry.IsRemoved && address != options.Address {
			if err := member.checkStopped(ctx, entry.NodeID, address, source.ClusterID); err != nil {
				return err
			}
			entries[address] = rosterEntry{Version: entry.Version + 1, NodeID: entry.NodeID, IsRemoved: true}
			hasMoved = true
		}
	}
	if hasMoved {
		entries = entries.recordMove(options.NodeID, options.Address)
	}
	if err := member.roster.mergeEntries(entries); err != nil {
		return err
	}
	return errors.Join(options.Cluster.AdoptID(source.ClusterID), errRosterChanged)
}

// recordMove returns entries with nodeID at address. If that was another member's address, that member has moved too,
// and a recovery awaits it.
func (entries rosterEntries) recordMove(nodeID, address string) rosterEntries {
	replaced := entries[address]
	// This outranks the entry with which that member concurrently gives up address.
	changes := rosterEntries{address: {Version: replaced.Version + 2, NodeID: nodeID}}
	if key := awaitedPrefix + replaced.NodeID; replaced.isMember() && replaced.NodeID != nodeID {
		changes[key] = rosterEntry{
			Version: entries[key].Version + 1, NodeID: replaced.NodeID, IsRemoved: true, IsAwaited: true,
		}
	}
	return entries.mergeEntries(changes)
}

// checkAdmission calls Options.CheckAdmission, which needs a quorum, unless the members in statuses may need this one
// to form a quorum.
func (member *Member) checkAdmission(statuses []status) error {
	options := member.options
	var addresses []string
	for _, other := range statuses {
		entry, isListed := other.Roster[options.Address]
		isMember := entry.isMember() || other.Roster.findAddress(options.NodeID) != ""
		isAwaited := other.Roster[awaitedPrefix+options.NodeID].IsAwaited || (isListed && entry.isUnidentified())
		if options.CheckAdmission == nil || isMember || (isAwaited && findLeader(statuses) == nil) {
			return nil
		}
		addresses = append(addresses, other.Address)
	}
	if err := options.CheckAdmission(addresses); err != nil {
		return fmt.Errorf("a new meta node must first compare its settings with the cluster's: %w", err)
	}
	return nil
}

// isRunningAt reports whether nodeID answers at address, as a member of the cluster with the given ID.
func (member *Member) isRunningAt(ctx context.Context, nodeID, address string, id clusterid.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout/3)
	defer cancel()
	isRunning, _ := member.probeNode(ctx, nodeID, address, id)
	return isRunning
}

// checkStopped fails if nodeID runs at address. Taking its place is permanent, so a missing response counts only after
// moveTimeout.
func (member *Member) checkStopped(ctx context.Context, nodeID, address string, id clusterid.ID) error {
	for deadline := time.Now().Add(moveTimeout); ; sleepUnlessDone(ctx, retryInterval) {
		isLastProbe := time.Now().After(deadline)
		isRunning, isConclusive := member.probeNode(ctx, nodeID, address, id)
		if isRunning {
			return fmt.Errorf("node %s is running at %s: a copy of a cluster must list only its own members in --join", nodeID, address)
		}
		if isConclusive || isLastProbe || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// probeNode is conclusive if address responds, or refuses the connection.
func (member *Member) probeNode(ctx context.Context, nodeID, address string, id clusterid.ID) (isRunning, isConclusive bool) {
	request := controlRequest{ClusterID: id, Address: member.options.Address}
	response, err := callControl[status](ctx, member.options.Identity, address, statusPath, request)
	isConclusive = errors.Is(err, syscall.ECONNREFUSED) || !errors.As(err, new(net.Error))
	return err == nil && response.NodeID == nodeID && response.Address == address, isConclusive
}
