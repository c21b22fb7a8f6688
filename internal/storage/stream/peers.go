package stream

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/state"
)

// listPeerCandidates omits the host of self while another host is usable, because a hedge can make any standby
// the active stream.
func listPeerCandidates(snapshot *state.Snapshot, self *state.Node) []*state.Node {
	hasOtherHost := hasUsableOtherHost(snapshot, self)
	return slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return node.ID == self.ID || !snapshot.IsPeerCandidate(node) || (hasOtherHost && node.SharesHost(self))
	})
}

func hasUsableOtherHost(snapshot *state.Snapshot, self *state.Node) bool {
	return slices.ContainsFunc(snapshot.Nodes, func(node *state.Node) bool {
		return !node.SharesHost(self) && snapshot.IsUsablePeer(node)
	})
}

// selectPeers returns the best peers for self. It prefers disks that accept new data, then other failure domains,
// then collectors, then domains without an earlier peer, so that a standby survives the failure of a zone. Among
// equals it takes the successors of self on a hash ring, which gives each node about the same number of replicas.
func selectPeers(snapshot *state.Snapshot, self *state.Node) (peers []*state.Node) {
	candidates := listPeerCandidates(snapshot, self)
	computePenalty := func(node *state.Node) int {
		penalty := 2 * node.CountSharedDomains(self)
		if !snapshot.Coordinator.Disks[node.ID].AcceptsNewData() {
			penalty += 8
		}
		if !node.HasRole(state.RoleCollector) {
			penalty++
		}
		return penalty
	}
	countPeerDomains := func(node *state.Node) (sharedCount int) {
		for _, peer := range peers {
			sharedCount += node.CountSharedDomains(peer)
		}
		return sharedCount
	}
	selfHash := xxh3.HashString(self.ID)
	for len(peers) < streamsPerCollector && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(left, right *state.Node) int {
			return cmp.Or(cmp.Compare(computePenalty(left), computePenalty(right)),
				cmp.Compare(countPeerDomains(left), countPeerDomains(right)),
				cmp.Compare(xxh3.HashString(left.ID)-selfHash, xxh3.HashString(right.ID)-selfHash))
		})
		peers = append(peers, best)
		candidates = slices.DeleteFunc(candidates, func(node *state.Node) bool { return node == best })
	}
	return peers
}

// retireOtherStreams ends each stream whose peer is not among peers, if it is surplus or needlessly on one host.
func (appender *Appender) retireOtherStreams(snapshot *state.Snapshot, peers []*state.Node) {
	self := &appender.environment.Self
	hasOtherHost := hasUsableOtherHost(snapshot, self)
	for _, existing := range slices.Backward(appender.listWriters()) {
		isPeer := func(peer *state.Node) bool { return existing.stream.Peer == peer.Process }
		peer := snapshot.FindNode(existing.stream.Peer.ID)
		isUnsafe := hasOtherHost && peer != nil && peer.SharesHost(self)
		if !slices.ContainsFunc(peers, isPeer) && (isUnsafe || len(appender.listWriters()) > streamsPerCollector) {
			existing.retire()
		}
	}
	appender.awaitsOtherHost = !hasOtherHost
}
