package state

import (
	"cmp"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

// ReducerAssignment names the node that reduces a stream. It affects progress only, because two nodes that reduce one
// stream commit each range once. The zero value names the owner.
type ReducerAssignment struct {
	// NodeID is empty for the stream's owner.
	NodeID string `json:"node,omitempty"`
	// AssignedAt is the coordinator uptime of the latest move.
	AssignedAt time.Duration `json:"assigned_at,omitempty"`
	// SlowMoveCount is the number of live reducers that have lost the stream.
	SlowMoveCount int `json:"slow_moves,omitempty"`
	// Lag is for how long the stream has been behind the median of the other reducers' streams.
	Lag time.Duration `json:"lag,omitempty"`
	// Stall is for how long the stream has had decided input, and its record has stayed at StallRevision.
	Stall         time.Duration `json:"stall,omitempty"`
	StallRevision meta.Revision `json:"stall_revision,omitempty"`
}

// FindReducer returns the ID of the node that reduces stream.
func (snapshot *Snapshot) FindReducer(stream *Stream) string {
	return cmp.Or(snapshot.Coordinator.Reducers[stream.ID].NodeID, stream.Owner.ID)
}

// CountAvailableReplicas returns how many of a stream's two disks are on reachable nodes.
func (snapshot *Snapshot) CountAvailableReplicas(stream *Stream) (replicaCount int) {
	for _, replica := range []Process{stream.Owner, stream.Peer} {
		if snapshot.HasDiskOf(replica) && snapshot.IsReachable(replica.ID) {
			replicaCount++
		}
	}
	return replicaCount
}

// IsReadable reports whether the unreduced records of stream are in objects, or on a reachable replica.
func (snapshot *Snapshot) IsReadable(stream *Stream) bool {
	isInParts := len(stream.Parts) > 0 && stream.Parts[0].Start <= stream.FindRetainedPosition()
	return stream.IsClosed() || isInParts || !stream.Unrecoverable && snapshot.CountAvailableReplicas(stream) > 0
}

// HasBacklog reports whether the latest cut has unreduced records of stream.
func (snapshot *Snapshot) HasBacklog(stream *Stream) bool {
	return stream.ReducedPosition < snapshot.Coordinator.Latest.Positions[stream.ID]
}

// IsReducible reports whether stream's reducer should work on it. Reads of an unreadable stream would only time out,
// and so delay the reducer's other streams. A forgotten reduce may have deleted records, which a salvage or a close detects.
func (snapshot *Snapshot) IsReducible(stream *Stream) bool {
	awaitsClose := !stream.HasFinalPosition() && snapshot.MayLackWritesAfter(stream.Revision)
	return snapshot.HasBacklog(stream) && snapshot.IsReadable(stream) && !awaitsClose && !snapshot.AwaitsStreamSalvage(stream)
}

// ListNodeFlushes returns the element of ListFlushes for the node id.
func (snapshot *Snapshot) ListNodeFlushes(id string) []StreamDirective {
	return snapshot.listFlushes(func(reducerID string) bool { return reducerID == id })[id]
}

// ListFlushes returns, by node ID, the directives of the streams that each node reduces.
func (snapshot *Snapshot) ListFlushes() map[string][]StreamDirective {
	return snapshot.listFlushes(func(string) bool { return true })
}

func (snapshot *Snapshot) listFlushes(isSelected func(reducerID string) bool) map[string][]StreamDirective {
	flushed, released := snapshot.FindFlushCut(), snapshot.FindReleasedCut()
	flushes := map[string][]StreamDirective{}
	for _, stream := range snapshot.Streams {
		if id := snapshot.FindReducer(stream); isSelected(id) && snapshot.IsReducible(stream) {
			flushes[id] = append(flushes[id], stream.BuildDirective(flushed, released))
		}
	}
	return flushes
}
