package simulation

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const stallPollInterval = 100 * time.Millisecond

// directory is a platform.Disk: one directory of a Disk, as one process sees it.
type directory struct {
	disk    *Disk
	process *Process
	prefix  string
}

// Mount returns the disk's root directory for process.
func (disk *Disk) Mount(process *Process) platform.Disk {
	return directory{disk: disk, process: process}
}

func (directory directory) resolvePath(name string) string {
	directory.process.checkAlive()
	return directory.prefix + name
}

func (directory directory) OpenSubdirectory(name string) (platform.Disk, error) {
	directory.prefix += name + "/"
	return directory, nil
}

func (directory directory) Create(name string) (platform.File, error) {
	if directory.disk.IsReadOnly {
		return nil, syscall.EROFS
	}
	if directory.disk.names[directory.resolvePath(name)] != nil {
		return nil, fs.ErrExist
	}
	directory.disk.names[directory.resolvePath(name)] = &inode{}
	return directory.Open(name)
}

func (directory directory) Open(name string) (platform.File, error) {
	if directory.disk.IsReadOnly {
		return nil, syscall.EROFS
	}
	return directory.OpenReadOnly(name)
}

func (directory directory) OpenReadOnly(name string) (platform.File, error) {
	if contents := directory.disk.names[directory.resolvePath(name)]; contents != nil {
		return &file{directory: directory, inode: contents}, nil
	}
	return nil, fs.ErrNotExist
}

func (directory directory) Remove(name string) error {
	if directory.disk.IsReadOnly {
		return syscall.EROFS
	}
	_, err := directory.Open(name)
	delete(directory.disk.names, directory.resolvePath(name))
	return err
}

func (directory directory) Rename(oldName, newName string) error {
	if directory.disk.IsReadOnly {
		return syscall.EROFS
	}
	if contents := directory.disk.names[directory.resolvePath(oldName)]; contents != nil {
		directory.disk.names[directory.resolvePath(newName)] = contents
	}
	return directory.Remove(oldName)
}

func (directory directory) List() ([]string, error) {
	var names []string
	for _, path := range directory.disk.ListPaths() {
		if name, isInside := strings.CutPrefix(path, directory.resolvePath("")); isInside {
			names = append(names, name)
		}
	}
	return names, nil
}

func (directory directory) waitForSync() error {
	directory.process.checkAlive()
	directory.process.countOperation()
	defer directory.process.countOperation()
	platform.Sleep(directory.process, directory.disk.world.DrawDuration(maxSyncLatency))
	for directory.disk.StallCount > 0 {
		platform.Sleep(directory.process, stallPollInterval)
	}
	if directory.disk.FailingCount > 0 {
		return syscall.EIO
	}
	return nil
}

func (directory directory) Sync() error {
	if err := directory.waitForSync(); err != nil {
		return err
	}
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(directory.disk.names)), maps.Keys(directory.disk.durableNames)) {
		if strings.HasPrefix(path, directory.prefix) {
			directory.disk.syncName(path)
		}
	}
	return nil
}

func (directory directory) MeasureFreeBytes() (int64, error) {
	return directory.disk.ComputeFreeBytes(), nil
}

// ReadDeviceID returns a constant, because each simulated host has one disk.
func (directory directory) ReadDeviceID() (uint64, error) { return 1, nil }

type file struct {
	directory directory
	inode     *inode
	isClosed  bool
}

func (file *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if file.isClosed {
		return 0, fs.ErrClosed
	}
	count, err := bytes.NewReader(file.inode.cached).ReadAt(buffer, offset)
	file.directory.process.chargeFileRead(count)
	return count, err
}

func (file *file) WriteAt(data []byte, offset int64) (count int, err error) {
	file.directory.process.checkAlive()
	if file.isClosed {
		return 0, fs.ErrClosed
	}
	switch disk := file.directory.disk; {
	case disk.IsReadOnly:
		return 0, syscall.EROFS
	case disk.FullCount > 0:
		data, err = data[:len(data)/2], syscall.ENOSPC
	case offset+int64(len(data)-len(file.inode.cached)) > disk.ComputeFreeBytes():
		return 0, syscall.ENOSPC
	}
	file.directory.process.chargeFileWrite(len(data))
	file.inode.cached = writeBytes(file.inode.cached, offset, data)
	file.inode.pending = append(file.inode.pending, pendingWrite{offset: offset, data: bytes.Clone(data)})
	return len(data), err
}

// Sync behaves like Linux: after a failure the pages count as clean, so a later fsync does not write them.
func (file *file) Sync() error {
	err := file.directory.waitForSync()
	for _, write := range file.inode.pending {
		if err == nil {
			file.inode.durable = writeBytes(file.inode.durable, write.offset, write.data)
		}
	}
	file.inode.pending = nil
	return err
}

func (file *file) Close() error {
	file.isClosed = true
	return nil
}
