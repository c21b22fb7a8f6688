package member

import (
	"fmt"
	"time"
)

// creationDelay is how long a member that knows no other waits before it creates a cluster. It covers an election
// and the next poll by the members of an existing cluster.
const creationDelay = 6 * time.Second

// recordClaim saves request if its sender's cluster lists this node ID at this address, and this member knows no other.
// The first meta node of a cluster that has grown can have only itself in --join, so after the loss of its disk
// such a request is the only evidence of that cluster.
func (member *Member) recordClaim(request controlRequest) {
	options := member.options
	entry := request.Roster[options.Address]
	isOtherCluster := request.ClusterID != 0 && request.ClusterID != options.Cluster.ID()
	if isOtherCluster && entry.isMember() && entry.NodeID == options.NodeID && len(member.roster.getEntries()) == 1 {
		member.claim.Store(&request)
	}
}

// applyClaim adds the claiming cluster's members to the roster, as --join does, if this member has no state of its own.
// own is nil if the logs are unreadable.
func (member *Member) applyClaim(own *logReport) error {
	claim := member.claim.Load()
	if claim == nil || own == nil {
		return nil
	}
	if own.Index > 0 || own.Damage != "" || own.HasClusterID {
		return member.checkClaim()
	}
	addresses := rosterEntries{}
	for address, entry := range claim.Roster {
		if entry.isMember() {
			addresses[address] = rosterEntry{}
		}
	}
	return member.roster.mergeEntries(addresses)
}

// checkClaim fails if a cluster other than the member's own has claimed it.
func (member *Member) checkClaim() error {
	claim := member.claim.Load()
	if claim == nil || claim.ClusterID == member.options.Cluster.ID() {
		return nil
	}
	return fmt.Errorf("this node has created a cluster, but is a member of another according to %s at %s: restart it "+
		"with an empty data directory to rejoin that one, or run 'spanfold node remove %s' there and restart it",
		claim.NodeID, claim.Address, member.options.NodeID)
}

// checkCreationDelay fails while a member without a log must wait for a claim.
func (member *Member) checkCreationDelay() error {
	if len(member.roster.getEntries()) > 1 {
		return nil
	}
	if time.Since(member.startedAt) < creationDelay || member.claim.Load() != nil {
		return fmt.Errorf("--join lists no other meta node, so this one waits %s for a request "+
			"from an existing cluster before it creates a new one", creationDelay)
	}
	return nil
}
