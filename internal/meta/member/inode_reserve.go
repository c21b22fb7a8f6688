package member

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	inodeReserveName = "reserve-inodes"
	// reservedInodeCount is about twice what a recovery creates.
	reservedInodeCount = 32
	// workingInodeCount stays free for a running member's segments, snapshots and checkpoints.
	workingInodeCount = 4
)

// inodeReserve is a directory of empty files, which holds the inodes of a second etcd directory against other writers.
type inodeReserve struct {
	path            string
	countFreeInodes func() (int, error)
}

func openInodeReserve(memberDirectory string) inodeReserve {
	return inodeReserve{path: filepath.Join(memberDirectory, inodeReserveName), countFreeInodes: func() (int, error) {
		var info unix.Statfs_t
		if err := unix.Statfs(memberDirectory, &info); err != nil || info.Files == 0 { // btrfs has no limit.
			return math.MaxInt32, err
		}
		return int(min(info.Ffree, math.MaxInt32)), nil
	}}
}

// createFiles fills the reserve, as far as that leaves workingInodeCount free.
func (reserve inodeReserve) createFiles() error {
	entries, err := os.ReadDir(reserve.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Mkdir(reserve.path, 0o700)
	}
	if err != nil || len(entries) >= reservedInodeCount {
		return err
	}
	for index := range reservedInodeCount {
		if freeCount, err := reserve.countFreeInodes(); err != nil || freeCount <= workingInodeCount {
			return err
		}
		if err := os.WriteFile(filepath.Join(reserve.path, strconv.Itoa(index)), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// releaseFiles deletes the reserve if a second directory may not fit otherwise.
func (reserve inodeReserve) releaseFiles() error {
	if freeCount, err := reserve.countFreeInodes(); err != nil || freeCount >= reservedInodeCount {
		return err
	}
	return os.RemoveAll(reserve.path)
}
