package api

// DrainResponse is the response of POST /spanfold/v1/nodes/{id}/drain.
type DrainResponse struct {
	// Remaining describes what still depends on the node. The node is drained when it is empty.
	Remaining []string `json:"remaining"`
}

// RemoveRequest is the body of POST /spanfold/v1/nodes/{id}/remove.
type RemoveRequest struct {
	// DiskLost declares that the node's data is gone, which makes the surviving copies authoritative.
	DiskLost bool `json:"disk_lost"`
	// AcceptDataLoss allows the removal even if some data has no surviving copy.
	AcceptDataLoss bool `json:"accept_data_loss"`
	// ReplicasIntact declares that no node that shares a stream with this one has a disk that was rolled back.
	ReplicasIntact bool `json:"replicas_intact,omitempty"`
}
