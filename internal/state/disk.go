package state

// nearlyFullPercent is the share of its capacity above which a worker's copies move to other workers.
const nearlyFullPercent = 80

// DiskState is the coordinator's summary of a node's disk. The zero value is a disk that takes any write.
type DiskState struct {
	// IsFull is true while less than twice the headroom is free.
	IsFull bool `json:"full,omitempty"`
	// IsFailing is true while test writes fail for another reason than space, as on a read-only disk, or do not return.
	IsFailing bool `json:"failing,omitempty"`
	// IsNearlyFull is true for a worker whose copies exceed TargetBytes, which is otherwise 0.
	IsNearlyFull bool  `json:"nearly_full,omitempty"`
	TargetBytes  int64 `json:"target_bytes,omitempty"`
}

// AcceptsNewData reports whether a new copy or stream may be placed on the disk.
func (disk DiskState) AcceptsNewData() bool { return !disk.IsFull && !disk.IsFailing }

// DiskUsage is a node's measurement of its disk.
type DiskUsage struct {
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// ReservedBytes is the free space below which the disk is full.
	ReservedBytes int64 `json:"reserved_bytes,omitempty"`
	// StoredBytes is the size of the node's copies. It includes those that await deletion, so
	// the capacity stays constant while copies move away.
	StoredBytes int64 `json:"stored_bytes,omitempty"`
	// DeviceID is equal for the nodes of one host that share a file system.
	DeviceID uint64 `json:"device_id,omitempty"`
}

// ComputeTargetBytes returns how many bytes of copies the node can store without being nearly full.
func (usage DiskUsage) ComputeTargetBytes() int64 {
	return max(usage.StoredBytes+usage.FreeBytes-usage.ReservedBytes, 0) / 100 * nearlyFullPercent
}

// Growth extrapolates what the cluster has stored in the last PeriodSeconds. Its sizes count both copies.
type Growth struct {
	PeriodSeconds int64 `json:"period_seconds"`
	BytesPerDay   int64 `json:"bytes_per_day"`
	// RequiredBytes is what the workers will store once expiry and uploads remove as much as is added.
	RequiredBytes int64 `json:"required_bytes"`
}
