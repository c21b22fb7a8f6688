package platform

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sys/unix"
)

// LockFileName is the file in a data directory that its process locks, and that holds its process ID.
const LockFileName = "lock"

// Disk is one directory. Only Sync and File.Sync count as blocking calls.
type Disk interface {
	// OpenSubdirectory creates the subdirectory durably if it is absent.
	OpenSubdirectory(name string) (Disk, error)
	// Create opens a new empty file. It fails if name exists.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenReadOnly opens an existing file for reading, which also works on a read-only file system.
	OpenReadOnly(name string) (File, error)
	Remove(name string) error
	Rename(oldName, newName string) error
	// List returns the file names in ascending order.
	List() ([]string, error)
	// Sync makes earlier Create, Remove and Rename calls durable.
	Sync() error
	MeasureFreeBytes() (int64, error)
	// ReadDeviceID identifies the directory's file system among those of its host.
	ReadDeviceID() (uint64, error)
}

// File is an open file. It stays usable after its name is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes earlier writes durable. After a failure their state is unknown.
	Sync() error
}

type systemDisk string

type systemFile struct{ *os.File }

// OpenDirectory returns the directory at path, and creates it durably if it is absent.
func OpenDirectory(path string) (Disk, error) {
	return systemDisk(path), createDirectory(path, SyncPath)
}

func (disk systemDisk) resolvePath(name string) string { return filepath.Join(string(disk), name) }

func (disk systemDisk) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(disk.resolvePath(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

func (disk systemDisk) OpenSubdirectory(name string) (Disk, error) {
	return OpenDirectory(disk.resolvePath(name))
}

func (disk systemDisk) Create(name string) (File, error) {
	return disk.openFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (disk systemDisk) Open(name string) (File, error) { return disk.openFile(name, os.O_RDWR) }

func (disk systemDisk) OpenReadOnly(name string) (File, error) {
	return disk.openFile(name, os.O_RDONLY)
}

func (disk systemDisk) Remove(name string) error { return os.Remove(disk.resolvePath(name)) }

func (disk systemDisk) Rename(oldName, newName string) error {
	return os.Rename(disk.resolvePath(oldName), disk.resolvePath(newName))
}

func (disk systemDisk) List() ([]string, error) {
	entries, err := os.ReadDir(string(disk))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (disk systemDisk) Sync() error { return SyncPath(string(disk)) }

func (disk systemDisk) MeasureFreeBytes() (int64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(string(disk), &statistics)
	return countAvailableBytes(&statistics), err
}

func (disk systemDisk) ReadDeviceID() (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(string(disk), &status)
	return uint64(status.Dev), err //nolint:unconvert // The type of Dev depends on the system.
}

func (file systemFile) Sync() error { return fileutil.Fdatasync(file.File) }

// CheckFreeBytes fails unless disk has at least minFreeBytes free.
func CheckFreeBytes(disk Disk, minFreeBytes int64) error {
	freeBytes, err := disk.MeasureFreeBytes()
	if err != nil {
		return err
	}
	return CompareFreeBytes(freeBytes, minFreeBytes)
}

// CompareFreeBytes is CheckFreeBytes for a measurement that has been made.
func CompareFreeBytes(freeBytes, minFreeBytes int64) error {
	if freeBytes < minFreeBytes {
		return fmt.Errorf("disk is full: free_bytes=%d is below %d", freeBytes, minFreeBytes)
	}
	return nil
}
