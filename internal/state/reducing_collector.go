package state

// FindReducingCollector returns the ID of the collector that reduces a finalized stream from its own replica, or "" if
// a worker must. It affects progress only, because two nodes that reduce one stream commit each range once.
func (snapshot *Snapshot) FindReducingCollector(stream *Stream) string {
	id := stream.Reducer.ID
	isAvailable := id != "" && snapshot.IsCurrent(stream.Reducer) && snapshot.IsReachable(id) &&
		!snapshot.IsDraining(id)
	if !isAvailable || stream.Closed || snapshot.Coordinator.LateStreams[stream.ID] >= 2*MissingTimeout {
		return ""
	}
	return id
}

// CanWorkerReduce reports whether a stream is left to the workers, and has a reachable copy. Reads of any other would
// only time out, and so delay the worker's other streams.
func (snapshot *Snapshot) CanWorkerReduce(stream *Stream) bool {
	if !stream.HasFinalPosition() || snapshot.FindReducingCollector(stream) != "" {
		return false
	}
	isInParts := len(stream.Parts) > 0 && stream.Parts[0].Start <= stream.ReducedPosition
	return isInParts || snapshot.IsReachable(stream.Owner.ID) || snapshot.IsReachable(stream.Peer.ID)
}
