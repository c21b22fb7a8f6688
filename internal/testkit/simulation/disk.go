package simulation

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

const (
	// DiskCapacityBytes is the initial size of a simulated disk.
	DiskCapacityBytes = 1 << 30
	maxSyncLatency    = 3 * time.Millisecond
)

type pendingWrite struct {
	offset int64
	data   []byte
}

// inode is a file's contents. A power loss leaves durable, plus any part of the pending writes.
type inode struct {
	cached, durable []byte
	pending         []pendingWrite
}

func writeBytes(contents []byte, offset int64, data []byte) []byte {
	contents = append(contents, make([]byte, max(int(offset)+len(data)-len(contents), 0))...)
	copy(contents[offset:], data)
	return contents
}

// Disk is the storage of one machine. It outlives processes.
type Disk struct {
	// The counts are those of the faults that currently make writes fail, fsyncs fail, and fsyncs hang.
	FullCount, FailingCount, StallCount int
	// IsReadOnly makes every change fail, and every open for writing.
	IsReadOnly bool
	// CapacityBytes limits the total size of the files.
	CapacityBytes int64

	world *World
	// The maps are keyed by path.
	names, durableNames map[string]*inode
}

// NewDisk returns an empty disk.
func NewDisk(world *World) *Disk {
	return &Disk{
		CapacityBytes: DiskCapacityBytes, world: world, names: map[string]*inode{}, durableNames: map[string]*inode{},
	}
}

// ComputeFreeBytes returns the part of CapacityBytes that no file uses.
func (disk *Disk) ComputeFreeBytes() int64 {
	if disk.FullCount > 0 {
		return 0
	}
	freeBytes := disk.CapacityBytes
	for _, file := range disk.names {
		freeBytes -= int64(len(file.cached))
	}
	return max(freeBytes, 0)
}

// LosePower discards a random subset of the unsynced directory entries and writes, and tears some writes.
func (disk *Disk) LosePower() {
	paths := slices.Sorted(maps.Keys(disk.names))
	for _, path := range append(paths, slices.Sorted(maps.Keys(disk.durableNames))...) {
		if disk.world.DrawChance(0.3) {
			disk.syncName(path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(disk.durableNames)) {
		file := disk.durableNames[path]
		for _, write := range file.pending {
			sizes := []int{0, disk.world.Random.IntN(len(write.data) + 1), len(write.data)}
			if size := sizes[disk.world.Random.IntN(len(sizes))]; size > 0 {
				file.durable = writeBytes(file.durable, write.offset, write.data[:size])
			}
		}
	}
	disk.Restore(disk.CaptureImage())
}

func (disk *Disk) syncName(path string) {
	if disk.durableNames[path] = disk.names[path]; disk.names[path] == nil {
		delete(disk.durableNames, path)
	}
}

// Image is the durable contents of a disk, by path.
type Image map[string][]byte

// CaptureImage returns the disk's durable contents.
func (disk *Disk) CaptureImage() Image {
	image := Image{}
	for path, file := range disk.durableNames {
		image[path] = bytes.Clone(file.durable)
	}
	return image
}

// Restore replaces the disk's contents. A nil image empties it.
func (disk *Disk) Restore(image Image) {
	disk.names = map[string]*inode{}
	for path, data := range image {
		disk.names[path] = &inode{cached: bytes.Clone(data), durable: bytes.Clone(data)}
	}
	disk.durableNames = maps.Clone(disk.names)
}

// FlipBits flips one bit in each file with the given probability.
func (disk *Disk) FlipBits(probability float64) {
	for _, path := range disk.ListPaths() {
		if file := disk.names[path]; len(file.durable) > 0 && disk.world.DrawChance(probability) {
			index, mask := disk.world.Random.IntN(len(file.durable)), byte(1)<<disk.world.Random.IntN(8)
			file.durable[index] ^= mask
			file.cached[index] ^= mask
		}
	}
}

// ListPaths returns the paths of all files in ascending order.
func (disk *Disk) ListPaths() []string { return slices.Sorted(maps.Keys(disk.names)) }
