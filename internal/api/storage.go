package api

// Storage is the use of the workers' disks, and its forecast. Its sizes count both copies of an object.
type Storage struct {
	StoredBytes int64 `json:"stored_bytes"`
	// CapacityBytes is how much the workers can store before collectors refuse spans.
	CapacityBytes     int64 `json:"capacity_bytes"`
	GrowthBytesPerDay int64 `json:"growth_bytes_per_day"`
	// RequiredBytes is what the retention needs on the workers at that growth.
	RequiredBytes int64 `json:"required_bytes"`
	// FullAt is the estimated Unix time at which the disks are full, or 0 unless Status.Problems warns of it.
	FullAt int64 `json:"full_at,omitempty"`
}

// States of a node's disk.
const (
	DiskFull    = "full"
	DiskFailing = "failing"
)
