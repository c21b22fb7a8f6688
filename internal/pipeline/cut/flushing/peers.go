package flushing

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	// candidatesPerRing is the number of a collector's successors in each ring from which its peers are selected.
	candidatesPerRing = 2 * state.StreamsPerCollector
	// A node that is the first, second or third peer of loadStep more collectors than another comes after it.
	loadStep = 2
)

// ringMember is a node that may be a peer.
type ringMember struct {
	*state.Node
	hash uint64
	ringKey
	// ownerCounts holds, by index in state.PeerOffer.Peers, the number of collectors that have selected the node.
	ownerCounts [state.StreamsPerCollector]int
}

// ringKey holds the properties that rank a peer, apart from its host.
type ringKey struct {
	zone                        string
	isCollector, acceptsNewData bool
}

// peerSelector selects the peers of all collectors in linear time. Consistent hashing keeps them stable while other
// nodes join and leave.
type peerSelector struct {
	// rings holds the members of each ringKey, by hash.
	rings [][]*ringMember
}

func newPeerSelector(snapshot *state.Snapshot, isCandidate func(*state.Node) bool) *peerSelector {
	selector, indexes := &peerSelector{}, map[ringKey]int{}
	for _, node := range snapshot.Nodes {
		if !isCandidate(node) {
			continue
		}
		key := ringKey{node.Zone, node.HasRole(state.RoleCollector), snapshot.Coordinator.Disks[node.ID].AcceptsNewData()}
		index, exists := indexes[key]
		if !exists {
			index, indexes[key], selector.rings = len(selector.rings), len(selector.rings), append(selector.rings, nil)
		}
		selector.rings[index] = append(selector.rings[index], &ringMember{Node: node, hash: xxh3.HashString(node.ID), ringKey: key})
	}
	for _, ring := range selector.rings {
		slices.SortFunc(ring, func(left, right *ringMember) int { return cmp.Compare(left.hash, right.hash) })
	}
	return selector
}

func (selector *peerSelector) hasUsableOtherHost(owner *state.Node) bool {
	return slices.ContainsFunc(selector.rings, func(ring []*ringMember) bool {
		return ring[0].acceptsNewData && slices.ContainsFunc(ring, func(member *ringMember) bool { return !member.SharesHost(owner) })
	})
}

// listCandidates returns the first successors of owner in each ring. It omits the host of owner while another host is
// usable, because a hedge can make any standby the active stream.
func (selector *peerSelector) listCandidates(owner *state.Node, ownerHash uint64, hasOtherHost bool) (candidates []*ringMember) {
	for _, ring := range selector.rings {
		start, _ := slices.BinarySearchFunc(ring, ownerHash, func(member *ringMember, hash uint64) int { return cmp.Compare(member.hash, hash) })
		for offset, maxCount := 0, len(candidates)+candidatesPerRing; offset < len(ring) && len(candidates) < maxCount; offset++ {
			if member := ring[(start+offset)%len(ring)]; member.ID != owner.ID && (!hasOtherHost || !member.SharesHost(owner)) {
				candidates = append(candidates, member)
			}
		}
	}
	return candidates
}

// selectPeers prefers disks that accept new data, then other failure domains, then collectors, then domains without an
// earlier peer, so that a standby survives the failure of a zone, then nodes with few replicas, and then the ring's order.
func (selector *peerSelector) selectPeers(owner *state.Node) (offer state.PeerOffer) {
	ownerHash := xxh3.HashString(owner.ID)
	offer.HasOtherHost = selector.hasUsableOtherHost(owner)
	candidates := selector.listCandidates(owner, ownerHash, offer.HasOtherHost)
	type rankedMember struct {
		*ringMember
		penalty, peerDomainCount int
	}
	ranked := make([]rankedMember, len(candidates))
	for index, member := range candidates {
		ranked[index] = rankedMember{ringMember: member, penalty: 2 * member.CountSharedDomains(owner)}
		if !member.acceptsNewData {
			ranked[index].penalty += 8
		}
		if !member.isCollector {
			ranked[index].penalty++
		}
	}
	for peerIndex := range min(state.StreamsPerCollector, len(ranked)) {
		best := slices.MinFunc(ranked, func(left, right rankedMember) int {
			return cmp.Or(cmp.Compare(left.penalty, right.penalty), cmp.Compare(left.peerDomainCount, right.peerDomainCount),
				cmp.Compare(left.ownerCounts[peerIndex]/loadStep, right.ownerCounts[peerIndex]/loadStep),
				cmp.Compare(left.hash-ownerHash, right.hash-ownerHash))
		})
		best.ownerCounts[peerIndex]++
		offer.Peers = append(offer.Peers, state.Peer{
			Process: best.Process, Zone: best.Zone, SharesHost: best.SharesHost(owner), SharedDomainCount: best.CountSharedDomains(owner),
		})
		ranked = slices.DeleteFunc(ranked, func(member rankedMember) bool { return member.ringMember == best.ringMember })
		for index := range ranked {
			ranked[index].peerDomainCount += ranked[index].CountSharedDomains(best.Node)
		}
	}
	return offer
}

// buildPeerOffers returns the offer for each of snapshot.Nodes. It is nil unless the node is a collector that may
// register streams.
func (director *Director) buildPeerOffers(snapshot *state.Snapshot) []*state.PeerOffer {
	offers := make([]*state.PeerOffer, len(snapshot.Nodes))
	if snapshot.Coordinator.Revision == 0 {
		return offers // No floor exists yet.
	}
	isCandidate := func(node *state.Node) bool {
		report := director.previous.LastReports[node.ID]
		return snapshot.IsPeerCandidate(node) && (report == nil || !report.IsStopping || report.Incarnation != node.Incarnation)
	}
	selector := newPeerSelector(snapshot, isCandidate)
	for index, node := range snapshot.Nodes {
		if node.HasRole(state.RoleCollector) && isCandidate(node) {
			offers[index] = new(selector.selectPeers(node))
			offers[index].Cut = snapshot.Coordinator.Latest.Cut
		}
	}
	return offers
}
