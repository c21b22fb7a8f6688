package object

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// Priority selects how much free space a write must leave. With the headroom H, a disk passes three limits:
//
//	2 H    The disk is full. It gets no new spans, and no objects while two other workers have space.
//	1.5 H  Writes with PriorityNewData stop. The space above lets acknowledged spans reach the workers.
//	H      All writes stop. The space above lets the workers store and merge what has reached them.
//
// The last H bytes are left to the etcd member and whatever else shares the disk. Expiry needs only
// the metadata store, so a cluster at any of these limits can still free space.
type Priority int

const (
	// PriorityNewData is for writes that bring new data to a node and can wait.
	PriorityNewData Priority = iota
	// PriorityCompletion is for writes that restore redundancy or let other data be deleted.
	PriorityCompletion
)

// blockBytes is the usual unit of allocation. A write may use that much more than its size.
const blockBytes = 4 << 10

// A measurement of a disk that is not full admits later writes for measurementLifetime, up to the headroom over
// allowanceDivisor. If another process fills the disk meanwhile, this one uses at most that share of the headroom.
const (
	measurementLifetime = time.Second
	allowanceDivisor    = 32
)

// spaceAllowance is what may be written without measuring the disk again.
type spaceAllowance struct {
	expiresAt      time.Duration // An uptime.
	remainingBytes atomic.Int64
}

// reserveSpace admits a write of size bytes, which must end before release is called. It adds the size
// before it measures the disk, so every other admitted write is in the sum, in the measurement, or in both.
func (holder *Holder) reserveSpace(size int64, priority Priority) (release func(), err error) {
	size += blockBytes
	admittedBytes, now := holder.admittedBytes.Add(size), holder.environment.Scheduler.Uptime()
	release = func() { holder.admittedBytes.Add(-size) }
	allowance := holder.allowance.Load()
	if allowance != nil && now < allowance.expiresAt && allowance.remainingBytes.Add(-size) >= 0 {
		return release, nil
	}
	minFreeBytes := holder.headroomBytes
	if priority != PriorityCompletion {
		minFreeBytes += holder.headroomBytes / 2
	}
	freeBytes, err := holder.disk.MeasureFreeBytes()
	if err := cmp.Or(err, platform.CompareFreeBytes(freeBytes, minFreeBytes+admittedBytes)); err != nil {
		release()
		return nil, err
	}
	allowance = &spaceAllowance{expiresAt: now + measurementLifetime}
	unreservedBytes := freeBytes - admittedBytes - holder.GetReservedBytes()
	allowance.remainingBytes.Store(min(unreservedBytes, holder.headroomBytes/allowanceDivisor))
	holder.allowance.Store(allowance)
	return release, nil
}

// GetReservedBytes returns the free space below which the disk is full.
func (holder *Holder) GetReservedBytes() int64 { return 2 * holder.headroomBytes }

// MeasureUsage measures the disk. StoredBytes is complete once a maintenance pass has run.
func (holder *Holder) MeasureUsage() (usage state.DiskUsage, err error) {
	usage.ReservedBytes, usage.StoredBytes = holder.GetReservedBytes(), holder.copies.getTotalBytes()
	if usage.FreeBytes, err = holder.disk.MeasureFreeBytes(); err != nil {
		return usage, err
	}
	usage.DeviceID, err = holder.disk.ReadDeviceID()
	return usage, err
}

// LimitDirectory gives PriorityNewData to the writes to the files of another directory on the holder's disk.
func (holder *Holder) LimitDirectory(directory platform.Disk) platform.Disk {
	return limitedDirectory{Disk: directory, holder: holder}
}

type limitedDirectory struct {
	platform.Disk
	holder *Holder
}

func (directory limitedDirectory) Create(name string) (platform.File, error) {
	return directory.limitFile(directory.Disk.Create(name))
}

func (directory limitedDirectory) Open(name string) (platform.File, error) {
	return directory.limitFile(directory.Disk.Open(name))
}

func (directory limitedDirectory) limitFile(file platform.File, err error) (platform.File, error) {
	if err != nil {
		return nil, err
	}
	return limitedFile{File: file, holder: directory.holder}, nil
}

type limitedFile struct {
	platform.File
	holder *Holder
}

func (file limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	release, err := file.holder.reserveSpace(int64(len(data)), PriorityNewData)
	if err != nil {
		return 0, err
	}
	defer release()
	return file.File.WriteAt(data, offset)
}
