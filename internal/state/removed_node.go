package state

import "github.com/spanfold/spanfold/internal/meta"

const removedNodePrefix = RootPrefix + "removed-nodes/"

// RemovedNode records the latest removal of a node whose disk the cluster still depended on.
type RemovedNode struct {
	Versioned
	// TrustsRestartedReplicas lets a replica that has restarted end a stream of the node. It is set if a Loss covers
	// the windows of those streams.
	TrustsRestartedReplicas bool `json:"trusts_restarted_replicas,omitempty"`
	// TrustsEarlierRestarts does so only for a process that registered before this record. It is set if the operator
	// has declared that no disk was rolled back, which says nothing about the disk of a later process.
	TrustsEarlierRestarts bool `json:"trusts_earlier_restarts,omitempty"`
	// ReplacementDiskID, unless 0, is the disk with which the node stayed in the cluster. The record does not cover it.
	ReplacementDiskID DiskID `json:"replacement_disk_id,omitempty"`
}

// AllowsStreamEnd reports whether the process restarted may end a stream whose other replica, lost, was on this node.
func (removed RemovedNode) AllowsStreamEnd(lost, restarted Process) bool {
	isReplacement := removed.ReplacementDiskID != 0 && removed.ReplacementDiskID == lost.DiskID
	return removed.Revision <= lost.Incarnation || isReplacement || removed.TrustsRestartedReplicas ||
		(removed.TrustsEarlierRestarts && restarted.Incarnation < removed.Revision)
}

// BuildWrite returns the write that stores the record of the node id.
func (removed RemovedNode) BuildWrite(id string) meta.Write {
	return meta.Write{Key: removedNodePrefix + id, Value: Encode(removed)}
}

// ReadRemovedNode returns the record of the node id. Its Revision is 0 if there is none.
func ReadRemovedNode(store meta.Store, id string) (RemovedNode, error) {
	records, err := ReadRecords[RemovedNode](store, meta.SelectKey(removedNodePrefix+id))
	if len(records) == 0 {
		return RemovedNode{}, err
	}
	return *records[0], nil
}

// HasUnknownEnd reports whether only the union of a stream's two disks shows its length. Both of its processes have
// then ended, and one disk that was rolled back to a snapshot equals one whose stream received no further record.
func (snapshot *Snapshot) HasUnknownEnd(stream *Stream) bool {
	return !stream.HasFinalPosition() && !snapshot.IsCurrent(stream.Owner) && !snapshot.IsCurrent(stream.Peer)
}
