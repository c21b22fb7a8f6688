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
