package state

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

const (
	diskEpochPrefix = RootPrefix + "disk-epochs/"
	// maxRecordedDiskCount covers the earlier disks with which an operator may start a node again.
	maxRecordedDiskCount = 4
)

// DiskEpoch is a count that was durable on a disk, and that only a rollback lowers there.
type DiskEpoch struct {
	DiskID DiskID `json:"disk_id"`
	Epoch  int64  `json:"epoch"`
}

// DiskEpochs holds the epochs of one node's latest disks, newest first.
type DiskEpochs []DiskEpoch

// FormatDiskEpochsKey returns the key of the DiskEpochs of the node id.
func FormatDiskEpochsKey(id string) string { return diskEpochPrefix + id }

// ReadDiskEpochs returns the record of the node id, or nil if there is none.
func ReadDiskEpochs(store meta.Store, id string) (DiskEpochs, error) {
	records, err := ReadRecords[DiskEpochs](store, meta.SelectKey(FormatDiskEpochsKey(id)))
	if len(records) == 0 {
		return nil, err
	}
	return *records[0], nil
}

// IsRolledBack reports whether the disk of actual has had a higher epoch.
func (epochs DiskEpochs) IsRolledBack(actual DiskEpoch) bool {
	return slices.ContainsFunc(epochs, func(recorded DiskEpoch) bool {
		return recorded.DiskID == actual.DiskID && recorded.Epoch > actual.Epoch
	})
}

// BuildWrite returns the write that stores epochs for the node id, with latest in place of its disk's entry.
func (epochs DiskEpochs) BuildWrite(id string, latest DiskEpoch) meta.Write {
	updated := DiskEpochs{latest}
	for _, recorded := range epochs {
		if recorded.DiskID != latest.DiskID && len(updated) < maxRecordedDiskCount {
			updated = append(updated, recorded)
		}
	}
	return meta.Write{Key: FormatDiskEpochsKey(id), Value: Encode(updated)}
}
