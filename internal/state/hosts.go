package state

// The nodes of one host may share a disk, so two copies are redundant only on different hosts. The exception is a
// cluster with a single host, which is not expected to survive the loss of that host.

// SharesHost reports whether one disk may hold the data of both nodes. Containers have their own host names, and a
// reboot changes the machine's ID, so either suffices.
func (node *Node) SharesHost(other *Node) bool {
	return node.Host == other.Host || node.MachineID != "" && node.MachineID == other.MachineID
}

// CanHoldReplicas reports whether streams may be replicated to the node.
func (node *Node) CanHoldReplicas() bool {
	return node.HasRole(RoleCollector) || node.HasRole(RoleWorker)
}

// HasSeveralHosts reports whether the nodes that isSelected accepts are on more than one host.
func (snapshot *Snapshot) HasSeveralHosts(isSelected func(*Node) bool) bool {
	var previous *Node
	for _, node := range snapshot.Nodes {
		if !isSelected(node) {
			continue
		}
		if previous != nil && !node.SharesHost(previous) {
			return true
		}
		previous = node
	}
	return false
}

// IsPeerCandidate reports whether a stream may be registered with node as its peer.
func (snapshot *Snapshot) IsPeerCandidate(node *Node) bool {
	return node.CanHoldReplicas() && snapshot.IsReachable(node.ID) && !snapshot.IsDraining(node.ID)
}
