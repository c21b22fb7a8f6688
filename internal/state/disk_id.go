package state

// DiskID is random, and changes when a data directory is emptied or replaced, or its DiskEpoch shows a rollback.
// It is 0 in the records of releases up to 0.3.0.
type DiskID uint32

// DiskIDNewBit is set unless a release up to 0.3.0 has used the data directory.
const DiskIDNewBit DiskID = 1 << 31

// HasDiskOf reports whether the node has the data directory that one of its processes used.
func (node *Node) HasDiskOf(process Process) bool {
	if process.DiskID == 0 {
		return node.DiskID&DiskIDNewBit == 0
	}
	return process.DiskID == node.DiskID
}

// HasDiskOf reports whether the node of process is still registered with the data directory that process used.
func (snapshot *Snapshot) HasDiskOf(process Process) bool {
	node := snapshot.FindNode(process.ID)
	return node != nil && node.HasDiskOf(process)
}

// HasReplicaDisk reports whether a registered node has the disk of one of the stream's replicas.
func (snapshot *Snapshot) HasReplicaDisk(stream *Stream) bool {
	return snapshot.HasDiskOf(stream.Owner) || snapshot.HasDiskOf(stream.Peer)
}
