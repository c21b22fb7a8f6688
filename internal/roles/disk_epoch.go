package roles

import (
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// A snapshot of a disk keeps its ID, and a stream on it looks like one that received no further record. So each node
// increments an epoch on its disk, and then in the metadata. A disk that is behind gets a new ID, and like an emptied
// one ends no stream by itself. See journal/bug-rolled-back-disk-counts-as-replica.md.
const (
	// DiskEpochFilePrefix starts the name of an empty file, which needs no free block and has no contents to be damaged.
	DiskEpochFilePrefix = "disk-epoch-v1-"
	diskEpochFileFormat = DiskEpochFilePrefix + "%016x"
	// diskEpochInterval is the age from which a snapshot is detected. 600 nodes commit 20 epochs per second.
	diskEpochInterval = 30 * time.Second
)

// readDiskEpoch returns the highest epoch on disk, or 0 if it has none, and the names of all epoch files.
func readDiskEpoch(disk platform.Disk) (highest int64, epochFileNames []string, err error) {
	fileNames, err := disk.List()
	for _, fileName := range fileNames {
		var epoch int64
		if _, err := fmt.Sscanf(fileName, diskEpochFileFormat, &epoch); err == nil {
			highest, epochFileNames = max(highest, epoch), append(epochFileNames, fileName)
		}
	}
	return highest, epochFileNames, err
}

// incrementDiskEpoch returns the new epoch. It deletes the earlier ones only once that is durable.
func incrementDiskEpoch(disk platform.Disk) (int64, error) {
	epoch, oldNames, err := readDiskEpoch(disk)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(createEmptyFile(disk, fmt.Sprintf(diskEpochFileFormat, epoch+1)), disk.Sync()); err != nil {
		return 0, err
	}
	for _, name := range oldNames {
		err = errors.Join(err, disk.Remove(name))
	}
	return epoch + 1, err
}

// replaceRolledBackDiskID gives the node's disk a new ID if its epoch is behind the metadata. It precedes registration.
func (node *Node) replaceRolledBackDiskID() (err error) {
	environment, self := node.environment, &node.environment.Self
	if node.diskEpochs, err = state.ReadDiskEpochs(environment.Meta, self.ID); err != nil {
		return err
	}
	epoch, _, err := readDiskEpoch(node.disk)
	if err != nil || !node.diskEpochs.IsRolledBack(state.DiskEpoch{DiskID: self.DiskID, Epoch: epoch}) {
		return err
	}
	environment.Logger.Warn("the data directory was rolled back, so it may lack acknowledged spans", "epoch", epoch)
	self.DiskID, err = replaceDiskID(node.disk, environment.Scheduler.GenerateRandom(), self.DiskID)
	return err
}

// advanceDiskEpoch only logs a failure, because other loops report an unusable disk or metadata store sooner.
func (node *Node) advanceDiskEpoch() error {
	self := &node.environment.Self
	epoch, err := incrementDiskEpoch(node.disk)
	if err == nil {
		write := node.diskEpochs.BuildWrite(self.ID, state.DiskEpoch{DiskID: self.DiskID, Epoch: epoch})
		_, err = node.environment.Meta.Commit([]meta.Condition{self.Guard().Condition()}, []meta.Write{write})
	}
	if err != nil {
		node.environment.Logger.Warn("could not record the disk's epoch", "error", err)
	}
	return nil
}
